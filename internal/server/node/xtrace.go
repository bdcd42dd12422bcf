package node

import (
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/shard"
)

var xQueued, xRequests atomic.Int64

func (d *driver) xtrace() {
	dir := os.Getenv("XTRACE")
	if dir == "" {
		return
	}
	f, _ := os.Create(fmt.Sprint(dir, "/t.", os.Getpid()))
	for {
		time.Sleep(time.Until(time.Now().Truncate(50 * time.Millisecond).Add(50 * time.Millisecond)))
		var s engine.Stats
		d.Do(func(c *shard.Set) { s = c.Stats() })
		var ru syscall.Rusage
		syscall.Getrusage(0, &ru)
		fmt.Fprintln(f, time.Now().UnixMilli(), s.OwnedSlots, xRequests.Load(), xQueued.Load(), s.Forwards, s.CatchUps, d.inRounds.Load(), int64(d.wideFor()), ru.Utime.Nano(), ru.Stime.Nano(), d.steps.Load(), s.Takeovers, s.Pending)
	}
}
