package admission

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/spin"
)

// This file admits lone calls: those that come as datagrams. All users' packets share a socket, which therefore must never hold
// a backlog. A call that finds no room waits here instead, behind those of its own user.

// Lone is a call that has just been read.
type Lone struct {
	Size int
	// Unread is how long it has waited for a worker.
	Unread time.Duration
	// Shed is the share of such calls, in 256ths, that its sender claims to hold back.
	Shed uint8
	// From is a hash of that sender's address.
	From uint32
}

// heldCall is one that waits for room.
type heldCall struct {
	call  any
	bytes int
	since time.Duration
}

// loneUser is the part of a User that is about its lone calls.
type loneUser struct {
	// inFlight is as workers have reported it.
	inFlight atomic.Int64
	// waiting is the length of held, and waited is how long the last to leave that has waited, or zero if it is empty.
	waiting, waited atomic.Int64
	// refusals is how many more of its calls may be told that they are shed, in this sample.
	refusals atomic.Int64
	// shed is the throttle's share, and typical its typical.
	shed, typical atomic.Uint32
	// asked is the highest share that its clients may still be acting on, and askedForLoad the same without its rate's.
	asked, askedForLoad peak
	// held is guarded by the loneLine's lock, and throttle by the Gate's.
	held     fifo.Queue[heldCall]
	throttle throttle
}

// loneLine is the calls that wait, of all users. They take up to half of the Gate's limit, and MaxWait each.
type loneLine struct {
	bytes atomic.Int64
	mu    spin.Mutex
	// users have calls in it, and take turns.
	users []*User
	turn  int
}

// User returns one who may run so many commands a second. Zero sets no limit.
func (g *Gate) User(name string, rate int, now time.Duration) *User {
	u := g.user(name)
	u.allowance.setRate(now, rate)
	return u
}

// BeginLone stands in for Begin, before some lone calls start or finish. They need no End.
func (w *Worker) BeginLone(now time.Duration) { w.visit = visit{now: now} }

// IsHasty reports whether a repeat is to be dropped, given how long its sender has awaited the first attempt. If this node's own
// calls take half as long, that attempt is probably only slow too. The repeat would then lengthen the wait that has caused it.
func (w *Worker) IsHasty(u *User, awaited, unread time.Duration) bool {
	if awaited == 0 || awaited > w.gate.MaxWait {
		return false
	}
	delay := time.Duration(w.gate.delay.Load())
	if used := int64(w.used()); used > lightLoad/2 { // A stall shows in no request's wait until it is over.
		delay = max(delay, time.Duration(used*int64(time.Second)/(w.gate.best.Load()+1)))
	}
	return awaited < 2*(unread+time.Duration(u.lone.waited.Load())+delay)
}

// AdmitLone returns Run, Refuse or OverRate. A call that is to run must still pass HoldLone.
func (w *Worker) AdmitLone(u *User, call Lone) Verdict {
	l, asked := w.loadOf(u), call.Size+Overhead
	l.asked += asked
	l.unread += float64(asked) * float64(call.Unread)
	wanted := 256 / float64(256-int(u.lone.asked.cap(call.Shed)))
	l.lone.wanted += wanted
	if u.overloaded.Load() || u.lone.shed.Load() > 0 {
		l.lone.bySenders += wanted * w.gate.senders().add(call.From, wanted, w.now)
	}
	held, limit := w.gate.lone.bytes.Load(), w.gate.limit.Load()
	switch {
	case held >= limit/2 && u.lone.waiting.Load() > 0:
		l.lone.overflowed = true
		return Refuse
	case int64(w.used())+held >= limit:
		return Refuse
	case !u.allowance.spend(w.now, false):
		l.lone.overRate++
		return OverRate
	}
	return Run
}

// HeldBackForLoad returns as much of a sender's claim as this node's load has asked for.
func (u *User) HeldBackForLoad(claimed uint8) uint8 { return u.lone.askedForLoad.cap(claimed) }

// HoldLone keeps a call for ReleaseLone, unless there is room for it. If it returns false, the call counts as started.
func (w *Worker) HoldLone(u *User, call any, bytes int) bool {
	if u.lone.waiting.Load() == 0 && w.hasRoomForLone(u) {
		w.add(u, bytes).lone.inFlight += bytes
		return false
	}
	w.loadOf(u).denied++
	w.addHeld(u, bytes)
	line := &w.gate.lone
	line.mu.Lock()
	defer line.mu.Unlock()
	if line.bytes.Add(int64(bytes)) == int64(bytes) {
		w.gate.host.Remind()
	}
	if u.lone.waiting.Add(1) == 1 {
		line.users = append(line.users, u)
	}
	u.lone.held.Push(heldCall{call, bytes, w.now})
	return true
}

func (w *Worker) addHeld(u *User, bytes int) {
	w.loadOf(u).held += bytes
	w.held += bytes
}

// hasRoomForLone lets each user have an even part of the window, whatever others have taken of it.
func (w *Worker) hasRoomForLone(u *User) bool {
	window := w.gate.usableWindow()
	return w.used() < window || int(u.lone.inFlight.Load())+w.loadOf(u).lone.inFlight < window/int(w.gate.rivals.Load())
}

// Released is a call whose wait is over. With Run it counts as started. Otherwise the verdict is Shed, Drop or Refuse.
type Released struct {
	Call    any
	Verdict Verdict
}

// ReleaseLone returns as many as fit into room. It is to be called after lone calls have come or finished, and when the Host reminds.
// All workers share the line, and a node has one just when it has no time to pass it between them for each call.
func (w *Worker) ReleaseLone(room []Released) []Released {
	line, count := &w.gate.lone, 0
	if line.bytes.Load() == 0 {
		return nil
	}
	line.mu.Lock()
	defer line.mu.Unlock()
	for waiting := 0; count < len(room) && waiting < len(line.users); {
		line.turn = (line.turn + 1) % len(line.users)
		u := line.users[line.turn]
		if verdict := w.judgeHeld(u, w.now-u.lone.held.Nth(0).since); verdict == Wait {
			waiting++
		} else {
			room[count] = Released{w.release(u, verdict), verdict}
			count, waiting = count+1, 0
		}
	}
	return room[:count]
}

func (w *Worker) judgeHeld(u *User, waited time.Duration) Verdict {
	switch {
	case waited > patience && u.overloaded.Load():
		if u.lone.refusals.Add(-1) < 0 {
			return Drop
		}
		return Shed
	case waited > w.gate.MaxWait:
		w.loadOf(u).lone.overflowed = true
		return Refuse
	case w.hasRoomForLone(u):
		return Run
	}
	return Wait
}

// release takes the first call of the user whose turn it is out of the line.
func (w *Worker) release(u *User, verdict Verdict) any {
	line, first := &w.gate.lone, u.lone.held.Pop()
	line.bytes.Add(-int64(first.bytes))
	w.addHeld(u, -first.bytes)
	u.lone.waited.Store(int64(w.now - first.since))
	if u.lone.waiting.Add(-1) == 0 {
		u.lone.waited.Store(0)
		u.lone.held = fifo.Queue[heldCall]{} // A flood's may be megabytes.
		line.users = slices.Delete(line.users, line.turn, line.turn+1)
	}
	if verdict == Run {
		w.add(u, first.bytes).lone.inFlight += first.bytes
	}
	return first.call
}

// FinishLone takes off a call that has started, as Finish does.
func (w *Worker) FinishLone(u *User, bytes int, took, queued time.Duration) {
	l := w.finish(u, bytes, took, queued)
	l.lone.inFlight -= bytes
	l.lone.finished++
}
