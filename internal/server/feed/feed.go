package feed

import (
	"math/rand/v2"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/engine"
)

const (
	// retryPause follows a read that has failed.
	retryPause = 100 * time.Millisecond
	// longHold is that of a watch on an idle register. It ends only as a precaution.
	longHold = time.Minute
	// Where room is short, a feed in its youth has a hold of its age, so that it outlasts a brief wait only briefly.
	youth, briefHold = engine.MaxHold, 10 * time.Millisecond
)

// feed keeps a node's copy of one register up to date, for those who watch it. The hub's lock guards it.
//
// The copy may lag, so a new watcher does not see it until a read that began after the
// watcher joined has been answered. All who join meanwhile share the next such check.
type feed struct {
	hub  *Hub
	name feedName
	copy replica
	audience

	// check is answered at once, and watch when the register changes or after its hold.
	check, watch *read
	// idle says that the last watch brought no news, and standing that one is out which has a long hold and has not been taken back.
	idle, standing bool
	// wanted says that there has been a watcher since the last watch began. A feed thus
	// outlasts the gap between one REG.WAIT of a client and the next, unless room is short.
	wanted bool
	paused bool
	// briefSince is when it began, if that was for a Brief watcher.
	briefSince time.Time
	// failingSince is zero if the last read was answered, and otherwise when the copy was last known to be right.
	failingSince time.Time
}

// feedName keeps a key apart from a channel of that name.
type feedName struct {
	key       string
	isChannel bool
}

// replica is a feed's copy: the state of a key, or the messages of a channel.
type replica interface {
	// known is false until the first answer.
	known() bool
	// ask gives a read its operation and its basis.
	ask(r *read)
	// learn takes the reply to a read. If that is the check, it also readies the watchers that are checking.
	learn(r *read, reply []byte) (isNews bool, _ *Failure)
	// blinds reports whether a watch that is out might not see the copy's next change.
	blinds(watch *read) bool
	// untilCheck says when a check is due though nobody joins.
	untilCheck() time.Duration
}

// read is a request that a feed makes again and again.
type read struct {
	feed    *feed
	request engine.Request
	out     bool
	// basis is what the copy was when the read began, while it is out.
	basis any
	began time.Time
}

func newFeed(h *Hub, name feedName) *feed {
	f := &feed{hub: h, name: name}
	if f.copy = (&keyCopy{feed: f}); name.isChannel {
		f.copy = &channelCopy{feed: f}
	}
	inSpace := append([]byte{engine.UserSpace}, name.key...)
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
	if !f.check.out && (len(f.joining) > 0 || f.served() > 0 && f.needsCheck()) {
		f.joining.moveTo(&f.checking)
		f.check.request.Kind = engine.Read
		f.start(f.check)
	}
	if !f.check.out && f.standing && f.watchers() == 0 { // A watch with no hold ends the one that stands.
		f.standing, f.check.request.Kind = false, engine.Watch
		f.start(f.check)
	}
	if f.served() > 0 && f.watch.out && f.copy.blinds(f.watch) { // The owner lets it go when the next comes.
		f.watch = f.newRead(engine.Watch, f.check.request.Key)
	}
	if !f.watch.out && f.copy.known() && (f.wanted && !f.hub.isCrowded() || f.served() > 0) {
		f.wanted, f.watch.request.Hold = f.served() > 0, f.nextHold()
		f.standing = f.watch.request.Hold > engine.MaxHold
		f.start(f.watch)
	}
	if !f.check.out && !f.watch.out && f.watchers() == 0 {
		f.hub.remove(f)
	}
}

// needsCheck is true after a failure, since a watch that stands says nothing, and so cannot show that all is well.
func (f *feed) needsCheck() bool {
	return f.standing && !f.failingSince.IsZero() || f.copy.untilCheck() <= 0
}

func (f *feed) nextHold() time.Duration {
	switch {
	case !f.failingSince.IsZero(): // A read that may be held takes that much longer to fail.
		return time.Millisecond
	case f.hub.isCrowded() && time.Since(f.briefSince) < youth: // A feed ends only when its reads are back.
		return max(briefHold, time.Since(f.briefSince))
	case f.idle && f.served() > 0:
		return min(longHold+rand.N(longHold), max(f.copy.untilCheck(), engine.MaxHold))
	}
	return engine.MaxHold
}

func (f *feed) start(r *read) {
	f.copy.ask(r)
	r.request.Queued, r.request.Stood, r.began, r.out = 0, 0, time.Now(), true
	f.hub.requests = append(f.hub.requests, &r.request)
}

// finish takes the outcome of a read.
func (r *read) finish() {
	f := r.feed
	if r != f.check && r != f.watch { // It has been replaced.
		return
	}
	reply, isNews := r.request.Reply, false
	r.out, r.request.Reply = false, nil // The copy may keep the buffer.
	var failure *Failure
	if r.request.Status == engine.OK {
		isNews, failure = f.copy.learn(r, reply)
	} else {
		failure = &Failure{Status: r.request.Status, Reply: reply}
	}
	if r.basis = nil; failure != nil {
		f.fail(r, failure)
	} else {
		f.failingSince = time.Time{}
	}
	if r == f.watch {
		f.idle, f.standing = !isNews, false
	}
	f.advance()
}

// admit follows a check, once those who waited for it have been given their start.
func (f *feed) admit() {
	for _, w := range f.checking {
		f.hub.tell(w)
	}
	f.checking.moveTo(&f.current)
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
