package node

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/server/transport"
	"github.com/regrid/regrid/internal/wait"
)

// speakEvery lets the steps of several workers share a frame.
const speakEvery = 300 * time.Microsecond

// links passes frames between the transport and the core's hub. One worker at a time does that, for all shards.
type links struct {
	core *shard.Set
	// clock is the core's monotonic one.
	clock func() time.Duration
	// distance is that of the last hub.Ready.
	distance atomic.Int64
	// roomWanted is signalled while a hub.Ready says so.
	roomWanted chan struct{}
	// fitness is that of the node and its neighbours as of the last speak. It is replaced only when it changes.
	fitness atomic.Pointer[[]engine.Fitness]

	// mu guards the hub's own methods, and the rest.
	mu   sync.Mutex
	port *transport.Port
	// more says that frames were left in the port, and now and mono are the clocks of the last listen.
	more bool
	now  time.Time
	mono time.Duration
	// spokeAt is the time of the last trySpeak that spoke.
	spokeAt    time.Time
	fitnessNow []engine.Fitness
}

// listen gives the hub what has arrived. It reads the clocks only after taking that, so that
// nothing seems to have arrived earlier than it did. A lease counts on that.
func (l *links) listen() (now time.Time) {
	l.more = l.port.Take()
	l.now, l.mono = time.Now(), l.clock()
	hub := l.core.Links
	l.core.Listen(l.mono, l.now)
	hub.SetJams(l.port.Jams())
	l.port.Deliver(hub)
	if hub.TickDue() {
		for id := range l.port.Arriving {
			hub.Arriving(id)
		}
		hub.Tick()
	}
	return l.now
}

// speak queues the hub's frames. It returns when the links must next be tended, or the zero time for at once.
func (l *links) speak(out *results) (due time.Time) {
	l.core.Listen(l.mono, l.now) // for the answers that await a commit which has ended since
	ready := l.core.Links.Flush()
	for _, frame := range ready.Frames {
		l.port.Send(frame.To, frame.Data)
	}
	l.port.Post()
	for _, refusal := range ready.Refused {
		l.port.Refuse(refusal.ID, refusal.Cause)
	}
	for _, id := range ready.HangUp {
		l.port.HangUp(id)
	}
	if ready.RoomWanted {
		wait.Signal(l.roomWanted)
	}
	out.dial = append(out.dial, ready.Dial...)
	if int64(ready.Distance) != l.distance.Load() {
		l.distance.Store(int64(ready.Distance))
	}
	l.noteFitness()
	if l.more || ready.Wake <= 0 {
		return time.Time{}
	}
	return l.now.Add(ready.Wake)
}

func (l *links) noteFitness() {
	l.fitnessNow = l.core.Links.AppendFitness(l.fitnessNow[:0])
	if before := l.fitness.Load(); before == nil || !slices.Equal(*before, l.fitnessNow) {
		l.fitness.Store(new(slices.Clone(l.fitnessNow)))
	}
}

// tryListen is listen, unless another worker is at the links.
func (l *links) tryListen() {
	if l.mu.TryLock() {
		l.listen()
		l.mu.Unlock()
	}
}

// trySpeak is speak, likewise, but no sooner than a gap after the last. It reports whether the caller should soon try again.
func (l *links) trySpeak(out *results, gap time.Duration) (more bool) {
	if !l.mu.TryLock() {
		return false
	}
	defer l.mu.Unlock()
	now := time.Now()
	if now.Sub(l.spokeAt) < gap {
		return l.more
	}
	l.spokeAt = now
	return l.speak(out).IsZero()
}

// Distance returns the round trip that the node needs to reach a majority.
func (d *driver) Distance() time.Duration { return time.Duration(d.links.distance.Load()) }
