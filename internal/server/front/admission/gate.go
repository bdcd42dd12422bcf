package admission

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/spin"
)

// Interval is the time between the samples by which a Gate judges.
const Interval = 20 * time.Millisecond

// Host is what a Gate needs of its node. No method blocks.
type Host interface {
	// Distance is how much of a request's time is the path to a majority.
	Distance() time.Duration
	// Busy is the time for which its average worker has had work, since the start.
	Busy() time.Duration
	// Wake has the connections of those owners visited.
	Wake(owners []any)
	// Remind has every Worker report after Interval, and one of them call ReleaseLone.
	Remind()
}

// Gate is a node's admission. It is safe for concurrent use.
type Gate struct {
	// MaxWait is how long a command may be held back and still run.
	MaxWait time.Duration
	host    Host
	// guest stands for clients that have not logged in.
	guest *User
	// senders is made when a user is first overloaded.
	senders func() *senders

	// Workers read these for each command, and they seldom change.
	limit, window    atomic.Int64
	crowded, hasLine atomic.Bool
	// rivals counts the users who have asked for something in the last sample, and one who may be about to. delay is pacer.delay, and best the users' sum.
	rivals, delay, best atomic.Int64
	_                   [64]byte

	// inFlight includes what has been granted to connections in line.
	inFlight atomic.Int64
	_        [64]byte
	lone     loneLine

	// mu guards the rest, and what is not atomic in users.
	mu        spin.Mutex
	users     []*User
	byName    map[string]*User
	inLine    []*User
	pacer     pacer
	sampledAt time.Duration
	// busy is the Host's, as of then.
	busy time.Duration
}

// New returns the Gate of a node with so many workers. It has no limit on memory.
func New(host Host, maxWait time.Duration, workers int) *Gate {
	g := &Gate{MaxWait: maxWait, host: host, byName: map[string]*User{}}
	g.guest = g.user("")
	g.senders = sync.OnceValue(func() *senders { return new(senders) })
	g.limit.Store(math.MaxInt)
	g.rivals.Store(2)
	g.pacer = pacer{calm: calmWindow, maxWait: maxWait}
	if workers <= 1 {
		g.pacer.calm /= 2
	}
	g.window.Store(int64(g.pacer.calm))
	return g
}

// NewWorker returns a Worker of the Gate.
func (g *Gate) NewWorker() Worker { return Worker{gate: g} }

// SetLimit bounds InFlight. The window is at most half of that.
func (g *Gate) SetLimit(bytes int64) { g.limit.Store(bytes) }

// InFlight is the bytes of the requests that workers have reported, and of the lone calls that wait.
func (g *Gate) InFlight() int64 { return max(g.inFlight.Load(), 0) + g.lone.bytes.Load() }

// Crowded reports whether work has queued for a while.
func (g *Gate) Crowded() bool { return g.crowded.Load() }

// Users returns those who have logged in since the start.
func (g *Gate) Users() []*User {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Clone(g.users[g.guest.Index+1:])
}

func (g *Gate) usableWindow() int { return int(min(g.window.Load(), g.limit.Load()/2)) }

func (g *Gate) lastChance() time.Duration { return g.MaxWait - 4*Interval }

func (g *Gate) user(name string) *User {
	g.mu.Lock()
	defer g.mu.Unlock()
	u := g.byName[name]
	if u == nil {
		u = newUser(name, len(g.users))
		g.byName[name], g.users = u, append(g.users, u)
	}
	return u
}

// advance takes a sample if one is due, and returns those whose wait in line is over.
func (g *Gate) advance(now time.Duration) (called []any) {
	if elapsed := now - g.sampledAt; elapsed >= Interval {
		g.sampledAt = now
		g.sample(elapsed)
		for _, u := range g.inLine {
			called = g.callOverdue(u, now, called)
		}
	}
	if len(g.inLine) == 0 {
		return nil
	}
	called = g.callNext(called)
	if len(g.inLine) == 0 {
		g.hasLine.Store(false)
	} else {
		g.host.Remind()
	}
	return called
}

func (g *Gate) sample(elapsed time.Duration) {
	var all load
	var others rivals
	p, overloaded := &g.pacer, false
	p.distance = g.host.Distance()
	for _, u := range g.users {
		all.add(&u.load)
		// While clients hold calls back the queues may empty, but a wider window would fill at once.
		overloaded = u.measure(elapsed, p) || u.lone.throttle.on || overloaded
		others.add(u)
	}
	busy := g.host.Busy()
	p.update(&all, elapsed, busy-g.busy, overloaded)
	g.busy = busy
	g.window.Store(int64(p.window()))
	g.crowded.Store(p.crowded)
	g.rivals.Store(int64(max(others.active, 1) + 1))
	g.best.Store(int64(others.best))
	g.delay.Store(int64(p.delay))
	for _, u := range g.users {
		u.setTerms(p, others, g.sampledAt)
	}
}
