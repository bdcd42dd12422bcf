package cluster

import (
	"context"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/growth"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/wait"
)

// endGrowth has the steward end a rise of the replicas, if package growth says that it may. It reports whether it has asked the nodes.
func (a *Agent) endGrowth(ctx context.Context) (asked bool) {
	r := a.file.Record()
	if r.Map == nil || !growth.Due(r.Map, r.Lost) || !a.isSteward(ctx, r.Map) {
		return false
	}
	survey := growth.Survey{
		Slots: slotset.Set{}.Complement(), Nodes: everyNode(r.Map), GivenUp: growth.GivenUp(r.Map, r.Lost), Vouched: r.Map.Growth.Vouched,
		Answers: growthCall.broadcast(ctx, a, inspectTimeout, r.Map.Base()),
	}
	if survey.MayEnd() {
		err := a.edit(ctx, func(d *clustermap.Editor) error {
			if d.Base() != r.Map.Base() {
				return errMapChanged
			}
			d.Growth = clustermap.Growth{}
			return nil
		})
		a.config.Log.Info("every slot has its new members", "replicas", r.Map.Replicas, "on_the_operators_word", survey.Vouched, "error", err)
	}
	return true
}

// answerGrowth answers only once the map with that base, and all that it says of its slots, are on the disk.
func (a *Agent) answerGrowth(ctx context.Context, base uint64) (answer growth.Answer, err error) {
	m := a.currentMap()
	if m.Base() != base {
		return answer, errMapChanged
	}
	a.node.Report(false, answer.Counter(m.Replicas))
	if err := a.awaitCommits(ctx); err != nil {
		return answer, err
	}
	return answer, a.file.Flush()
}

// awaitCommits returns once all that the core holds now is durable: at the latest after the commit under way, and the next.
func (a *Agent) awaitCommits(ctx context.Context) error {
	var enough uint64
	a.node.Do(func(core *shard.Set) { enough = core.File.Durable() + 2 })
	for {
		durable := false
		a.node.Do(func(core *shard.Set) { durable = core.Durable() || core.File.Durable() >= enough })
		if durable {
			return nil
		}
		if !wait.For(ctx, firstRetry) {
			return ctx.Err()
		}
	}
}
