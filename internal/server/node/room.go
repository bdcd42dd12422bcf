package node

import (
	"context"
	"time"

	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/wait"
)

const (
	// roomLasts is how long after the last wish for room the owners are told that it is there.
	roomLasts = 20 * time.Second
	// roomOutlasts is how much longer it is kept, for what they have proposed by then.
	roomOutlasts = 2 * time.Second
)

// grantRoom secures room in the data file while owners have large writes for it, and tells them so.
func (n *Node) grantRoom(ctx context.Context) {
	disk := n.data.disk
	var wantedAt time.Time
	for told, secured := true, false; ; {
		switch rest := time.Since(wantedAt); {
		case rest < roomLasts && !disk.Ample():
			_ = disk.change(func() error { disk.Secure(); return nil })
			n.driver.committer.noteLimit()
			secured = true
		case secured && rest >= roomLasts+roomOutlasts && (!told || disk.Ample()):
			_ = disk.change(func() error { disk.Relax(); return nil })
			secured = false
		}
		if backed := secured && time.Since(wantedAt) < roomLasts || disk.Ample(); backed != told {
			told = backed
			n.driver.post(func(core *shard.Set) { core.SetBacked(backed) })
		}
		if told && !wait.Beat(ctx, tendEvery) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-n.driver.links.roomWanted:
			wantedAt = time.Now()
		case <-time.After(wait.UntilBeat(time.Second)):
		}
	}
}
