package front

import (
	"sync"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/bar"
	"github.com/regrid/regrid/internal/server/front/builtin"
	"github.com/regrid/regrid/internal/wire"
)

// This file joins a session to package bar, so that no write of a stock client destroys what a refused read has failed
// to show. regrid's own clients see to that themselves, and their commands have no role here.

const errBarred = "TRYAGAIN an earlier command that reads the key failed, so this command did not take effect"

// unread is a session's part in that.
type unread struct {
	// tellers counts the calls that are telling. Their keys matter only once a write may have to wait, so lines is nil until then.
	tellers bar.Tellers
	lines   *bar.Lines[*call]
	// waitingBytes is what the calls that wait there hold.
	waitingBytes int
	// bars is nil unless there are some. arrived is what the client had sent before replies last left, and quiet says that all of that had been read.
	bars    *bar.Bars
	arrived uint64
	quiet   bool
	// steps is the claim of the last transaction, or nil.
	steps *bar.Claim
	// unwatched is the place of the last command before the present guard's first WATCH.
	unwatched uint64
	// refused is set by each refusal of the current command. usesIDs is set by the first ONCE.
	refused, usesIDs bool
}

var spareLines = sync.Pool{New: func() any { return new(bar.Lines[*call]) }}

func (u *unread) held() int {
	if u.steps == nil {
		return u.waitingBytes + u.bars.Bytes()
	}
	return u.waitingBytes + u.bars.Bytes() + u.steps.Bytes()
}

// mayTell is false for the commands of a client that retries under ids, and so reads their errors.
func (s *session) mayTell() bool { return s.origin != builtin.Own && (!s.native || !s.unread.usesIDs) }

func (s *session) roleOf(parsed *command.Parsed) (role bar.Role) {
	switch {
	case s.origin == builtin.Own:
		return 0
	case parsed.Right != execRight:
		role = bar.RoleOf(parsed)
	case s.unread.steps != nil:
		role = s.unread.steps.Role
	}
	if !s.mayTell() {
		role &^= bar.Tells
	}
	if !parsed.Write || parsed.HasID { // Such a reply can be had again.
		role &^= bar.Returns | bar.Takes
	}
	return role
}

// stepsClaim returns that of the open transaction.
func (s *session) stepsClaim() *bar.Claim {
	if s.unread.steps == nil {
		s.unread.steps = new(bar.Claim)
	}
	return s.unread.steps
}

// newTicket describes it anew.
func (c *call) newTicket() *bar.Ticket[*call] {
	if c.ticket == nil {
		c.ticket = &bar.Ticket[*call]{Owner: c}
	}
	c.describe(&c.ticket.Claim)
	c.ticket.Manner = c.manner()
	return c.ticket
}

func (c *call) manner() bar.Manner {
	switch req := &c.request; {
	case c.state != submitted || req.Joined > 0: // It stands for many keys, or is under way.
		return bar.InTurn
	case c.roams || req.Kind.Writes() && op.CodeOf(req.Op).MayEndLease():
		return bar.Fences
	case req.Kind == engine.Read:
		return bar.Passes
	}
	return bar.InTurn
}

func (c *call) claim() *bar.Claim {
	claim := new(bar.Claim)
	c.describe(claim)
	return claim
}

func (c *call) describe(claim *bar.Claim) {
	claim.Reset()
	switch req := &c.request; {
	case c.partOf != nil && c == c.partOf.end:
		c.partOf.addKeysTo(claim)
	case req.Joined > 0:
		claim.AddKey(req.Key[1:])
	default:
		claim.AddKeys(req.Key[1:], req.Op)
		claim.Like, claim.Roams = c.like, c.roams
	}
	claim.Role, claim.Place = c.role, c.place
}

func (m *manyKeys) addKeysTo(claim *bar.Claim) {
	for keys := wire.NewReader(m.keys); keys.Len() > 0; keys.Bytes() {
		claim.AddKey(keys.Bytes())
	}
}

// isBarred reports whether a write of many keys would find one of them barred. It is then refused as a whole.
func (s *session) isBarred(m *manyKeys) bool {
	if s.unread.bars == nil || !s.roleOf(&m.each).Has(bar.Destroys) {
		return false
	}
	claim := bar.Claim{Place: s.calls.pushed + 1}
	m.addKeysTo(&claim)
	return s.unread.bars.Stops(&claim)
}

// lineUp takes the last call of the line of replies, and reports whether it need not wait for earlier ones.
func (s *session) lineUp(c *call) bool {
	u := &s.unread
	if u.lines == nil && c.role.Has(bar.Destroys) && u.tellers.HoldUp(c.like) {
		u.lines = spareLines.Get().(*bar.Lines[*call])
		for earlier := s.calls.first; earlier != c; earlier = earlier.next {
			if earlier.telling {
				t := earlier.newTicket()
				t.Role &^= bar.Destroys // It is under way.
				u.lines.Join(t)
			}
		}
	}
	if c.telling = c.role.Has(bar.Tells); c.telling {
		u.tellers.Add(c.like)
	}
	if u.lines == nil || c.role&(bar.Tells|bar.Destroys) == 0 && !u.lines.AnyWaits() || u.lines.Join(c.newTicket()) {
		return true
	}
	u.waitingBytes += cap(c.request.Op)
	return false
}

// proceed submits a call that need not wait, or no longer. It reports false if it has refused it instead.
func (s *session) proceed(c *call) bool {
	if c.role.Has(bar.Destroys) {
		if s.secureReplies(); s.unread.bars != nil && s.unread.bars.Stops(c.claim()) {
			s.withhold(c, errBarred)
			return false
		}
	}
	s.start(c)
	return true
}

func (s *session) withhold(c *call, text string) {
	s.countOff(c)
	if w, ok := s.blocker.(*wait); ok && w.call == c {
		s.endWait()
	}
	s.answerError(c, text)
}

// noteOutcome follows each request's answer.
func (s *session) noteOutcome(c *call) {
	if c.role.Has(bar.Tells) || c.watched {
		refused := c.isRefused()
		if refused {
			s.noteRefusal(c)
		}
		s.endTelling(c, !refused)
	}
}

func (c *call) isRefused() bool {
	req := &c.request
	for i := 1; i <= req.Joined; i++ {
		if req.StatusOf(i) != engine.OK {
			return true
		}
	}
	return c.state == encodedReply || len(req.Reply) == 0 || op.IsRefusal(req.Reply) && !isNoScript(req.Reply)
}

// isNoScript reports whether a reply is that error, which Valkey gives after any restart, and libraries answer by themselves.
func isNoScript(reply []byte) bool {
	first, _, _ := op.NextToken(reply)
	return string(first.Text) == command.ErrNoScript.Error()
}

// isOrdinary reports whether a reply is an error that Valkey would give too, though its words do not tell a client so.
// A script's needs the owner's mark, since a client takes it for proof that the owner can tell refusals.
func isOrdinary(req *engine.Request) bool {
	if code := op.CodeOf(req.Op); (code == op.Eval || code == op.Recall || code == op.Multi) && !op.IsMarked(req.Reply) {
		return false
	}
	first, _, _ := op.NextToken(req.Reply)
	return first.Kind == op.Error && !op.IsRefusal(req.Reply) && resp.Withholds(first.Text)
}

// namesScript reports whether a command runs one. Its errors of parsing get no mark, for the same reason.
func namesScript(args [][]byte) bool {
	if len(args) > 2 && command.Is(args[0], "once") {
		args = args[2:]
	}
	return command.Is(args[0][:min(len(args[0]), len("eval"))], "eval")
}

// noteRefusal is for a call that has got an error in place of its reply. It needs no worker.
func (s *session) noteRefusal(c *call) {
	if c.watched && c.place > s.unread.unwatched && s.transaction.Watches() {
		s.transaction.Doom()
	}
	if c.role.Has(bar.Tells) {
		s.raiseBar(c.claim())
	}
}

// endTelling starts the calls that have waited for c, in their order. They are excused that wait if c has succeeded.
func (s *session) endTelling(c *call, succeeded bool) {
	u := &s.unread
	if !c.telling || s.hasReached(closed) {
		return
	}
	freed := u.end(c, nil)
	for i := 0; i < len(freed); i++ {
		if next := freed[i].Owner; !s.resumeCall(next, succeeded) {
			freed = u.end(next, freed)
			s.server.poller.Nudge(s.socket) // Nothing else may bring a visit to what has waited for it.
		}
	}
	if u.lines != nil && u.lines.Empty() {
		spareLines.Put(u.lines)
		u.lines = nil
	}
}

func (u *unread) end(c *call, freed []*bar.Ticket[*call]) []*bar.Ticket[*call] {
	if !c.telling {
		return freed
	}
	c.telling = false
	if u.tellers.Count--; u.lines == nil {
		return freed
	}
	return u.lines.End(c.ticket, freed)
}

// resumeCall is proceed for one that has waited.
func (s *session) resumeCall(c *call, excused bool) bool {
	s.unread.waitingBytes -= cap(c.request.Op)
	if c.state != submitted { // It stands for the joined reply of many keys.
		return true
	}
	if !excused {
		c.heldBack += s.worker.now - c.started
	}
	c.request.Queued, c.started = c.heldBack, s.worker.now
	if w, ok := s.blocker.(*wait); s.hasReached(abandoned) || ok && w.call == c && s.callerHasGone() {
		s.withhold(c, errWaitCutShort)
		return false
	}
	return s.proceed(c)
}

// attempt begins or refuses a command by calling run, and bars its keys if it is refused.
func (s *session) attempt(args [][]byte, run func()) {
	u, wasOpen := &s.unread, s.transaction.IsOpen()
	u.refused = false
	if run(); !u.refused || !s.mayTell() {
		return
	}
	var claim bar.Claim
	switch isOpen, onKeys := s.transaction.IsOpen(), command.Lookup(args[0]) != nil || s.isUnknown(args[0]); {
	case wasOpen && !isOpen:
		s.barCurrent(s.stepsClaim())
	case onKeys && isOpen:
		s.stepsClaim().AddWords(args)
	case onKeys:
		claim.AddWords(args)
		s.barCurrent(&claim)
	}
}

// barAll is for a command that is refused, and of which at most the name is known.
func (s *session) barAll(name []byte) {
	switch {
	case s.origin == builtin.Own || !bar.MayTell(name):
	case s.transaction.IsOpen():
		steps := s.stepsClaim()
		steps.Role, steps.Everything = steps.Role|bar.Tells, true
	default:
		s.barCurrent(&bar.Claim{Role: bar.Tells, Everything: true})
	}
}

// barCurrent is for the current command, which is refused.
func (s *session) barCurrent(claim *bar.Claim) {
	if claim.Place = s.calls.pushed; claim.Role.Has(bar.Tells) {
		s.raiseBar(claim)
	}
}

func (s *session) raiseBar(claim *bar.Claim) {
	if s.unread.bars == nil {
		s.unread.bars = new(bar.Bars)
		s.noteArrived()
	}
	s.unread.bars.Raise(claim)
}

// noteArrived comes before replies leave. What has arrived by then was sent without knowing of them.
func (s *session) noteArrived() {
	u := &s.unread
	if u.arrived, u.quiet = s.arrivals.received+uint64(s.jam.held()), !s.socket.InputPending(); !u.quiet {
		u.arrived += uint64(s.socket.Unread())
	}
}

// lowerBars follows their leaving.
func (s *session) lowerBars() {
	u := &s.unread
	if s.full || s.jam.pending() || s.holdsCommand() || blockedBy[*manyKeys](s) || s.transaction.IsOpen() {
		return // A refusal, or a command that has arrived, may be outside the line of replies.
	}
	idle := u.quiet && s.calls.length == 0 && len(s.input) == 0 && !s.skipper.Active() && !s.subscribing()
	if idle || !u.bars.Advance(bar.Progress{
		Now: s.worker.now, Arrived: u.arrived, Run: s.arrivals.received - uint64(len(s.input)),
		Begun: s.calls.pushed, Sent: s.calls.pushed - uint64(s.calls.length),
	}) {
		u.bars = nil
	}
}
