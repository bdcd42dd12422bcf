package routing

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// Most of what a lone request costs a node is reading it from one socket and writing its reply. So a
// client can relieve an owner that is behind the others by sending through another member, which
// forwards in batches. Nothing is sent twice. See journal/detours.md.

const (
	// A reply is late if it took lateFactor times the client's median wait, and detourCost more.
	lateFactor = 1.25
	detourCost = 500 * time.Microsecond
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

// Observe takes the wait of a call that went straight to the owner.
func (d *Detour) Observe(wait time.Duration, all *Median) {
	late := wait > time.Duration(lateFactor*float64(all.add(wait)))+detourCost
	if share := d.share.Load(); late {
		d.share.Store(min(share+lateStep, mostShare))
	} else if share > 0 {
		d.share.Store(share - 1)
	}
}

// Lost notes that the node has failed or fallen silent. It comes back with much to catch
// up on, so it counts as behind until its own replies are in time.
func (d *Detour) Lost() { d.share.Store(mostShare) }

// Behind reports that the node's replies have been late more than once, so that it should take no other's calls.
func (d *Detour) Behind() bool { return d.share.Load() > lateStep }

// Taken reports whether the next call should go round. Ask only for a call that would travel alone:
// one that joins a batch costs the owner little, and would hold up the other node's batch.
func (d *Detour) Taken() bool { return d.Behind() && rand.Int32N(wholeShare) < d.share.Load() }
