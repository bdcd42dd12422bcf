package register

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
	"github.com/regrid/regrid/internal/server/script"
)

// This file runs an operation whose scripts take too long for one step. No register stays open from step to step. So the whole
// operation is applied anew in each, and undone unless it ends, while its script goes on from where it was paused. Before that
// script's next command, its earlier writes are made again from a log.
//
// It takes effect in its last step. Its earlier reads still hold then, because it starts over if one of its keys has changed.

const (
	// longWork bounds one command of such a script, and also all of its writes, since those share a step.
	longWork = 3 * script.MostWork
	// longAnswer bounds the reply of a command on a collection.
	longAnswer = 4 << 20
)

var errLongWrites = fmt.Errorf("ERR script exceeded its time limit of %d steps for commands that write", 3*script.MaxSteps)

// Long is what such an operation keeps between its steps. The zero value is ready, and must be stopped.
type Long struct {
	engine *script.Long
	// seed decides what is popped at random. start has the time of day for all of the operation, and began that by the tenure's clock.
	seed  uint64
	start Env
	began time.Duration
	// named has the states of the operation's own keys.
	named     []keyState
	scripts   []*longScript
	writeWork time.Duration

	// The rest is for one step. next counts the scripts that it has come to.
	host  *host
	next  int
	stale bool
}

// keyState differs after any change of a key.
type keyState struct {
	stamp   uint64
	present bool
}

func (r *Register) state() keyState { return keyState{r.stamp(), r.present} }

// longScript is one script of the operation, and its script.Host.
type longScript struct {
	*Long
	log []logged
	// replayed says that this step has had the log.
	replayed bool
	// answer is that of the last command, and reply the script's own, or nil.
	answer, reply []byte
	refused       bool
}

// logged is a write with its reply, or else a key that the script has found, with its state.
type logged struct {
	args       [][]byte
	reply, key []byte
	state      keyState
}

// Outgrown reports whether the last operation is Unfinished because it needs a Long.
func (r *Register) Outgrown() bool { return r.unfinished && r.outgrown }

// Resume has the operations that the register leads go on with l, until it is called with nil. It must be for one and the same.
func (r *Register) Resume(l *Long) { r.long = l }

// Stop forgets all that has run.
func (l *Long) Stop() {
	if l.engine != nil {
		l.engine.Stop()
	}
	*l = Long{}
}

// outgrow ends an operation that has used up what it may in one step.
func (r *Register) outgrow() { r.outgrown = true }

// begin precedes all that the operation does in a step.
func (l *Long) begin(h *host) {
	r := h.register
	named := []keyState{r.state()}
	for i := 1; r.group != nil && i < len(r.group.members); i++ {
		named = append(named, r.group.members[i].state())
	}
	if l.engine == nil || l.stale || !slices.Equal(named, l.named) {
		l.Stop()
		*l = Long{engine: script.NewLong(), seed: r.env.Random.Uint64(), began: r.env.Now.Reading, named: named}
		l.start = Env{Wall: r.env.Wall, MayLead: r.env.MayLead, MayLag: r.env.MayLag}
	}
	l.host, l.next = h, 0
}

// run takes the operation's next script one slice further, unless that has ended. The reply is nil if it has not.
func (l *Long) run(job script.Job) (reply []byte, refused bool) {
	if l.next == len(l.scripts) {
		l.scripts, job.Keys = append(l.scripts, &longScript{Long: l}), cloneAll(job.Keys)
		l.engine.Start(job, l.scripts[l.next])
	}
	s := l.scripts[l.next]
	l.next, s.replayed = l.next+1, false
	if s.reply == nil {
		var work time.Duration
		s.reply, work = l.engine.Continue()
		s.refused = l.engine.Refused()
		l.host.register.assembly += work
	}
	if s.reply == nil || !s.replay() {
		return nil, false
	}
	return s.reply, s.refused
}

func cloneAll(words [][]byte) [][]byte {
	cloned := make([][]byte, len(words))
	for i, word := range words {
		cloned[i] = bytes.Clone(word)
	}
	return cloned
}

// replay brings the keys to where the script has left them, and reports whether all went as before.
func (s *longScript) replay() bool {
	for i := 0; !s.replayed && !s.stale && i < len(s.log); i++ {
		s.stale = !s.repeats(&s.log[i])
	}
	s.replayed = true
	return !s.stale
}

func (s *longScript) repeats(entry *logged) (same bool) {
	h := s.host
	if entry.args == nil {
		h.register.uncharged(func() {
			found, err := h.find(entry.key)
			same = err == nil && found.state == entry.state
		})
		return same
	}
	reply, work, err := h.Call(entry.args)
	h.register.assembly += commandWork + work
	return err == nil && bytes.Equal(reply, entry.reply)
}

// Call implements script.Host.
func (s *longScript) Call(args [][]byte) (reply []byte, work time.Duration, err error) {
	if !s.replay() {
		return nil, 0, errNotYet
	}
	h := s.host
	known := len(h.keys.found)
	reply, work, err = h.Call(args)
	for _, found := range h.keys.found[known:] {
		s.log = append(s.log, logged{key: bytes.Clone(found.key), state: found.state})
	}
	if err != nil {
		return nil, 0, err
	}
	if h.wrote {
		s.log = append(s.log, logged{args: cloneAll(args), reply: bytes.Clone(reply)})
		if s.writeWork += commandWork + work + copyWork(len(h.op)+len(reply)); s.writeWork > longWork {
			return nil, 0, errLongWrites
		}
		h.register.assembly, work = h.register.assembly+work, 0 // To pause for it would only mean to do it again.
	}
	s.answer = append(s.answer[:0], reply...) // The host's own buffer does not outlast a pause.
	return s.answer, work, nil
}

// turnBack has a command run at the time of the operation's start, until it is undone.
func (l *Long) turnBack(target *Register) (undo func()) {
	outer := target.within
	target.within = l
	return func() { target.within = outer }
}

// backdate has an expiry that a command has just asked for count from the operation's start. If it is over by now,
// the key still stays to the operation's end.
func (r *Register) backdate() {
	if l, e := r.within, &r.expiry; l != nil {
		e.backdated = min((r.env.Now.Reading - l.began).Microseconds(), e.left-1)
		e.left -= e.backdated
	}
}

// millisLeft returns the time to live as the running command sees it.
func (r *Register) millisLeft() int64 {
	e := r.expiry
	if l := r.within; l != nil && e.sameEnd {
		e.left += (r.env.Now.Reading - l.began).Microseconds()
	} else if l != nil {
		e.left += e.backdated
	}
	return e.millisLeft()
}

// timeOfDay returns that of the command which is running on the register.
func (r *Register) timeOfDay() *Env {
	if r.within != nil {
		return &r.within.start
	}
	return &r.env
}

// allowance returns that of a transaction's or a script's command on a collection.
func (r *Register) allowance(o *op.Op, target *Register) collection.Allowance {
	if r.long == nil {
		return collection.Allowance{Work: script.MostWork}
	}
	a := collection.Allowance{Work: longWork, ExtraReply: longAnswer - op.MaxReply}
	if c := collection.CommandOf(o); c != nil && c.Traits&collection.Writes != 0 { // Each step must pop the same members.
		a.Random = rand.New(rand.NewPCG(r.long.seed, target.stamp()))
	}
	return a
}
