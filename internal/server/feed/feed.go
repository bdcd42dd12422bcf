package feed

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/prefix"
)

const (
	// retryPause follows a read that has failed.
	retryPause = 100 * time.Millisecond
	// longHold is that of a watch on an idle register. It ends only as a precaution.
	longHold = time.Minute
	// noVersion is one that no register has.
	noVersion = math.MaxUint64
)

// feed is a node's copy of one register, and those who watch it. The hub's lock guards it.
//
// The copy may lag, so a new watcher does not see it until a read that began after the
// watcher joined has been answered. All who join meanwhile share the next such check.
type feed struct {
	hub *Hub
	key string
	// state is nil until the first answer.
	state *State
	audience

	// check is answered at once, and watch when the register changes or after its hold.
	check, watch *read
	// idle says that the last watch brought no news, and standing that one is out which has a long hold and has not been taken back.
	idle, standing bool
	// wanted says that there has been a watcher since the last watch began. A feed thus
	// outlasts the gap between one REG.WAIT of a client and the next.
	wanted bool
	paused bool
	// failingSince is zero if the last read was answered, and otherwise when the copy was last known to be right.
	failingSince time.Time
}

// read is a request that a feed makes again and again.
type read struct {
	feed    *feed
	request engine.Request
	out     bool
	// after is the feed's state when the read began, while it is out.
	after *State
	began time.Time
}

func newFeed(h *Hub, key []byte) *feed {
	f := &feed{hub: h, key: string(key)}
	inSpace := append([]byte{engine.UserSpace}, key...)
	f.check, f.watch = f.newRead(engine.Read, inSpace), f.newRead(engine.Watch, inSpace)
	return f
}

func (f *feed) newRead(kind engine.Kind, inSpace []byte) *read {
	r := &read{feed: f}
	r.request = engine.Request{Slot: keyslot.Of(inSpace[1:]), Kind: kind, Key: inSpace, Context: r}
	return r
}

// advance starts the reads that are due, and ends a feed that nobody needs.
func (f *feed) advance() {
	if f.paused {
		return
	}
	// A watch that stands says nothing, so after a failure only a check can show that all is well.
	if !f.check.out && (len(f.joining) > 0 || f.standing && len(f.current) > 0 && !f.failingSince.IsZero()) {
		f.joining.moveTo(&f.checking)
		f.check.request.Kind = engine.Read
		f.start(f.check)
	}
	if !f.check.out && f.standing && f.watchers() == 0 { // A watch with no hold ends the one that stands.
		f.standing, f.check.request.Kind = false, engine.Watch
		f.start(f.check)
	}
	if len(f.current) > 0 && f.watchIsBlind() { // The owner lets it go when the next comes.
		f.watch = f.newRead(engine.Watch, f.check.request.Key)
	}
	if !f.watch.out && f.state != nil && (f.wanted || len(f.current) > 0) {
		f.wanted, f.watch.request.Hold = len(f.current) > 0, f.nextHold()
		f.standing = f.watch.request.Hold > engine.MaxHold
		f.start(f.watch)
	}
	if !f.check.out && !f.watch.out && f.watchers() == 0 {
		f.setState(nil)
		f.hub.remove(f)
	}
}

// watchIsBlind reports whether a watch is out that might not see the copy's next change. All absences have version 0,
// so one that began before the key was made takes its deletion for no change, if it reaches the owner after that.
func (f *feed) watchIsBlind() bool {
	return f.watch.out && !f.watch.after.Present && f.state.Present
}

func (f *feed) nextHold() time.Duration {
	switch {
	case !f.failingSince.IsZero(): // A read that may be held takes that much longer to fail.
		return time.Millisecond
	case f.idle && len(f.current) > 0:
		return longHold + rand.N(longHold)
	}
	return engine.MaxHold
}

// start names the version that is here already, so that its value is not sent again.
func (f *feed) start(r *read) {
	o := op.Op{Code: op.Wait, Shape: op.News, Version: noVersion}
	if f.state != nil {
		o.Version = f.state.Version()
	}
	r.request.Op, r.request.Queued, r.out = o.Append(r.request.Op[:0]), 0, true
	r.began, r.request.Stood = time.Now(), 0
	r.after, f.hub.requests = f.state, append(f.hub.requests, &r.request)
}

// finish takes the outcome of a read.
func (r *read) finish() {
	f := r.feed
	if r != f.check && r != f.watch { // It has been replaced.
		return
	}
	status, reply, overtaken := r.request.Status, r.request.Reply, r.after != f.state
	r.out, r.after, r.request.Reply = false, nil, nil // a state may keep the buffer
	before := f.state
	switch state, ok := prefix.ParseNews(reply); {
	case status != engine.OK || !ok:
		f.fail(r, &Failure{Status: status, Reply: reply})
	case !f.hub.mayGrow(&f.audience, sizeOf(state)-sizeOf(f.state)):
		f.fail(r, &Failure{Status: engine.Overloaded})
	default:
		f.failingSince = time.Time{}
		f.learn(state, overtaken)
		if r == f.check {
			f.admit()
		}
	}
	if r == f.watch {
		f.idle, f.standing = f.state == before, false
	}
	f.advance()
}

func sizeOf(s *State) int64 {
	if s == nil {
		return 0
	}
	return int64(len(s.Value))
}

func (f *feed) setState(state *State) {
	f.hub.charge(&f.audience, cost{ofBytes: sizeOf(state) - sizeOf(f.state)}, 1)
	f.state = state
}

// learn ignores an older state from a read that the other has overtaken. Any other read began
// after the copy was made, so it is right even if it is older, as it can be after a recovery.
func (f *feed) learn(state *State, overtaken bool) {
	if state == nil || f.state != nil && (state.Stamp == f.state.Stamp || overtaken && state.Stamp < f.state.Stamp) {
		return
	}
	f.setState(state)
	for _, w := range f.current {
		f.show(w)
	}
}

func (f *feed) admit() {
	for _, w := range f.checking {
		f.show(w)
	}
	f.checking.moveTo(&f.current)
}

func (f *feed) show(w *Watcher) {
	w.state.Store(f.state)
	f.hub.tell(w)
}

// fail drops the watchers whose patience is at an end, and tries again later for the rest.
func (f *feed) fail(r *read, failure *Failure) {
	if f.failingSince.IsZero() {
		f.failingSince = rightUntil(&r.request, r.began)
	}
	if r == f.check {
		f.checking.moveTo(&f.joining)
	}
	f.dismiss(f.hub, failure, impatient(f.failingSince))
	f.wanted = false
	if !f.paused && f.watchers() > 0 {
		f.paused = true
		time.AfterFunc(retryPause, f.resume)
	}
}

func (f *feed) resume() {
	f.hub.mu.Lock()
	defer f.hub.unlock()
	f.paused = false
	f.advance()
}
