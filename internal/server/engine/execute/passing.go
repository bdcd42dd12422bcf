package execute

import (
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/register"
)

// This file lets short scripts and transactions pass a jam or a full window, as other small commands do.
// Only running one shows what it adds to those queues. So they pass until one has turned out large,
// and from then on all wait until the queues have cleared. A jam thus grows by one batch of each shard at most.

func openEnded(o *forward.Operation) bool {
	return !o.IsRun && sideOf(o) == onKeys && register.OpenEnded(op.CodeOf(o.Op))
}

func (x *Executor) mayPass(t *tenure, o *forward.Operation) bool {
	return !x.backlog.turnedLarge && openEnded(o) && !x.lacksMemory(x.rounds.waitingBytes+x.Others.WaitingBytes) &&
		x.open(t, o.Key, o.Hash).register.Small(o.Op)
}

// noteMade takes the size of a reply or a change that an open-ended operation has made.
func (b *backlog) noteMade(bytes int) { b.turnedLarge = b.turnedLarge || bytes >= register.CostlyBytes }

// reviewPassing is for the start of each batch.
func (x *Executor) reviewPassing() {
	b := &x.backlog
	b.turnedLarge = b.turnedLarge && (x.Links.AnyJammed() || x.windowFull())
}
