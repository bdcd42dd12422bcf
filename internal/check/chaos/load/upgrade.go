package load

import (
	"math"
	"sync/atomic"
	"time"
)

// followTime is for a node's core to follow its map. The command that finishes waits only for the map.
const followTime = time.Second

// upgrade says which ids the rules from before release.V5 may apply to. Under those, every
// lane@micros acknowledges. The zero value is for a cluster that never had them.
type upgrade struct {
	// over is a time.Duration on the clock of the record.
	over      atomic.Int64
	finishing atomic.Bool
}

// AwaitUpgrade says that the cluster runs at an earlier version.
func (l *Load) AwaitUpgrade() { l.upgrade.over.Store(math.MaxInt64) }

// FinishUpgrade calls a function that ends that.
func (l *Load) FinishUpgrade(finish func() error) error {
	l.upgrade.finishing.Store(true)
	err := finish()
	if err == nil {
		l.upgrade.over.Store(int64(l.Now() + followTime))
	}
	return err
}

func (l *Load) upgraded(at time.Duration) bool { return at >= time.Duration(l.upgrade.over.Load()) }

func (l *Load) beforeUpgrade(r *request) bool { return !l.upgraded(r.born) }

// underOldFence reports whether a register may be unable to tell if an id ran before the upgrade. One that
// did run has its receipt, unless it was acknowledged.
func (l *Load) underOldFence(c *call) bool {
	return !c.ran && l.upgrade.finishing.Load() && l.beforeUpgrade(&c.request) && c.onLane() && !c.declares()
}
