package routing

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// Weights take a second or two to follow a load. Meanwhile, and through shorter lapses, a client
// goes round a node whose replies it finds late. Nothing is sent twice. See journal/detours.md.

const (
	// A reply is late if it took lateFactor times the client's median wait, and detourCost more.
	lateFactor = 1.25
	detourCost = 500 * time.Microsecond
	// A detour spares the owner a client's socket. Passing on a reply of largeReply bytes costs it more.
	largeReply = 16 << 10
	// The median moves by one part in medianSteps toward each wait.
	medianSteps = 64
	// The share of an owner's calls that go round it is in parts of wholeShare, up to mostShare. A late
	// reply raises it by lateStep, and any other lowers it by one.
	wholeShare, mostShare, lateStep = 128, 64, 2
)

// Median follows the median of a client's waits at all owners. The zero value knows of none.
// It is safe for concurrent use, as is Detour, since a lost update does no harm.
type Median struct{ nanos atomic.Int64 }

func (m *Median) add(wait time.Duration) time.Duration {
	median := time.Duration(m.nanos.Load())
	switch step := max(median/medianSteps, 1); {
	case median == 0:
		median = wait
	case wait > median:
		median += step
	default:
		median -= step
	}
	m.nanos.Store(int64(median))
	return median
}

// Detour is the share of one owner's calls that a client sends through other nodes.
type Detour struct{ share atomic.Int32 }

// Observe takes the wait of a call that went straight to the owner, and the size of its reply.
func (d *Detour) Observe(wait time.Duration, size int, all *Median) {
	late := wait > time.Duration(lateFactor*float64(all.add(wait)))+detourCost
	if share := d.share.Load(); late && size < largeReply {
		d.share.Store(min(share+lateStep, mostShare))
	} else if share > 0 {
		d.share.Store(share - 1)
	}
}

// Lost notes that the node has failed or fallen silent. It comes back with much to catch
// up on, so it counts as behind until its own replies are in time.
func (d *Detour) Lost() { d.share.Store(mostShare) }

// behind reports that the node's replies have been late more than once, so that it should take no other's calls.
func (d *Detour) behind() bool { return d.share.Load() > lateStep }

// taken reports whether the next call should go round.
func (d *Detour) taken() bool { return d.behind() && rand.Int32N(wholeShare) < d.share.Load() }

// Member is one of a slot's nodes, as a client knows it. The zero value is one that the client does not use.
type Member interface {
	comparable
	Detour() *Detour
	// Load returns the calls that are open on the connection which the next would take. It reports false if the node cannot take one now.
	Load() (open int, ready bool)
}

// GoRound returns the node for a call whose first choice is first. That is the member which the weights have drawn, if any, or
// at times one that is idle, if first is behind. The function gives any of the slot's members, of which there are so many.
func GoRound[M Member](first, drawn M, members int, member func(int) M) M {
	var none M
	weighed, late := drawn != none && !drawn.Detour().taken(), first.Detour().taken()
	if !weighed && !late || !hasFewer(first, Crowd) {
		return first
	}
	if weighed && hasFewer(drawn, Crowd) {
		return drawn
	}
	for i, start := 0, rand.N(max(members, 1)); late && i < members; i++ {
		if other := member((start + i) % members); other != none && !other.Detour().behind() && hasFewer(other, 1) {
			return other
		}
	}
	return first
}

func hasFewer[M Member](m M, calls int) bool {
	open, ready := m.Load()
	return ready && open < calls
}
