package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/server/transport"
	"github.com/regrid/regrid/internal/x"
)

// links passes frames between the transport and the core's hub. One worker at a time does that, for all shards.
type links struct {
	core *shard.Set
	// distance is that of the last hub.Ready.
	distance atomic.Int64

	// mu guards the hub's own methods, and the rest.
	mu   sync.Mutex
	port *transport.Port
	// more says that frames were left in the port, and now is the time of the last listen.
	more       bool
	now, spoke time.Time
}

// listen gives the hub what has arrived. It reads the clocks only after taking that, so that
// nothing seems to have arrived earlier than it did. A lease counts on that.
func (l *links) listen() (mono time.Duration) {
	defer x.Since(11, time.Now())
	l.more = l.port.Take()
	l.now, mono = time.Now(), kernelClock()
	hub := l.core.Links
	l.core.Listen(mono, l.now)
	hub.SetJams(l.port.Jams())
	l.port.Deliver(hub)
	if hub.TickDue() {
		for id, ahead := range l.port.Arriving {
			hub.Arriving(id, ahead)
		}
		hub.Tick()
	}
	return mono
}

// speak queues the hub's frames. It returns when the links must next be tended, or the zero time for at once.
func (l *links) speak(out *results) (due time.Time) {
	ready := l.core.Links.Flush()
	for _, frame := range ready.Frames {
		x.Add(7, time.Duration(len(frame.Data))*1000)
		l.port.Send(frame.To, frame.Channel, frame.Data)
	}
	l.port.Post()
	for _, refusal := range ready.Refused {
		l.port.Refuse(refusal.ID, refusal.Cause)
	}
	for _, id := range ready.HangUp {
		l.port.HangUp(id)
	}
	out.dial = append(out.dial, ready.Dial...)
	if int64(ready.Distance) != l.distance.Load() {
		l.distance.Store(int64(ready.Distance))
	}
	if l.more || ready.Wake <= 0 {
		return time.Time{}
	}
	return l.now.Add(ready.Wake)
}

// tryListen is listen, unless another worker is at the links.
func (l *links) tryListen() {
	if l.mu.TryLock() {
		l.listen()
		l.mu.Unlock()
	}
}

// trySpeak is speak, likewise. It reports whether the caller should soon try again.
func (l *links) trySpeak(out *results) (more bool) {
	if !l.mu.TryLock() {
		return true
	}
	defer l.mu.Unlock()
	if x.On(1024) {
		if time.Since(l.spoke) < 500*time.Microsecond {
			return false
		}
		l.spoke = time.Now()
	}
	return l.speak(out).IsZero()
}

// Distance returns the round trip that the node needs to reach a majority.
func (d *driver) Distance() time.Duration { return time.Duration(d.links.distance.Load()) }
