package sim

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/growth"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/release"
)

// This file has the operator change the replicas and the retry window, in the midst of a storm or of scenes.

const (
	// One seed in configureEvery does so.
	configureEvery = 23
	longWindow     = time.Hour
)

// configuration is the part of the cluster map that such a run changes. In any other it is zero.
type configuration struct {
	set clustermap.Editor
	// lengthened is when every node has heard of the longWindow, while that is set.
	lengthened time.Duration
}

// allowSettings makes room for five replicas, unless the run keeps its own account of members.
func (p *profile) allowSettings(seed uint64) {
	if p.chapters+p.raids+p.flips == 0 && p.replicas > 1 {
		p.configures, p.nodes = true, max(p.nodes, 5+int(seed%2))
	}
}

func (w *world) beginSettings() {
	w.set.Contents = clustermap.Contents{
		Format: clustermap.FormatOf(release.Current), Replicas: w.profile.replicas, RetryWindow: w.profile.window, Nodes: make([]clustermap.Node, w.profile.nodes),
	}
	w.endGrowth()
}

func (w *world) changeSettings() {
	if !w.stormy || !w.profile.configures {
		return
	}
	w.after(w.between(20*time.Millisecond, 3*time.Second), w.changeSettings)
	switch w.forgive(); {
	case w.chance(0.4):
		w.setWindow(pick(w.rng, w.profile.window, longWindow))
	case w.set.Replicas == 3 || w.chance(0.5):
		w.setReplicas(5, w.chance(0.2))
	case len(w.impaired) <= 1:
		w.setReplicas(3, false)
	}
}

func (w *world) setWindow(window time.Duration) {
	if window == w.set.RetryWindow {
		return
	}
	w.logf("the retry window is %v", window)
	w.set.WindowChanges = engine.WindowChanges{Count: w.set.WindowChanges.Count + 1, Longest: longWindow}
	w.set.RetryWindow, w.lengthened = window, w.now+longestNews
	w.spread()
}

// retryWindow is what nodes are told.
func (w *world) retryWindow() time.Duration { return max(w.profile.window, w.set.RetryWindow) }

// windowOf is what is promised to an operation that was made at some time.
func (w *world) windowOf(made time.Duration) time.Duration {
	if made > w.lengthened {
		return w.retryWindow()
	}
	return w.profile.window
}

func (w *world) setReplicas(count int, vouched bool) {
	if err := w.set.SetReplicas(count, vouched); err != nil {
		w.failf("%w", err)
	}
	w.logf("the replicas are %d, with growth %+v", count, w.set.Growth)
	w.assure()
	if w.size != count {
		w.size, w.placement = count, slices.Clone(w.placement)
		for slot, members := range w.placement {
			w.placement[slot] = w.drawMembers(members)
		}
		w.replace(w.isGone)
	}
}

// assure lets as many disks go bad as the cluster now promises to survive.
func (w *world) assure() {
	w.set.Number++
	if w.profile.replicas = w.set.Assured(); w.profile.automatic == engine.Strict {
		w.profile.hiddenHarms = w.profile.replicas / 2
	}
	w.spread()
}

// believedReplicas is the number in the node's own map. One whose disk has ever gone back may keep the lowest.
func (m *machine) believedReplicas() int {
	if m.set.Replicas != 0 && m.everImpaired[m.id] {
		return 3
	}
	return m.profile.replicas
}

// endGrowth stands in for the steward, and has the real rule decide.
func (w *world) endGrowth() {
	w.after(w.longestCall()+100*time.Millisecond, w.endGrowth)
	if !w.set.Growing() || len(w.running()) == 0 {
		return
	}
	steward, revision := pick(w.rng, w.running()...), w.set.Number
	survey := growth.Survey{
		Slots: slotset.Of(w.allSlots()...), Nodes: w.listed(), Answers: map[engine.NodeID]growth.Answer{}, GivenUp: len(w.gone) > 0, Vouched: w.set.Growth.Vouched,
	}
	for _, id := range survey.Nodes {
		steward.call(id, func(p *process) {
			var answer growth.Answer
			if p.core.Report(answer.Counter(5)); p.revision == revision && p.core.Durable() {
				survey.Answers[id] = answer
			}
		})
	}
	w.after(w.longestCall()+time.Microsecond, func() {
		if revision != w.set.Number || !survey.MayEnd() || survey.Vouched && !w.keepWord() {
			return
		}
		w.logf("the growth has ended")
		w.set.Growth = clustermap.Growth{}
		w.assure()
	})
}

// keepWord deletes all snapshots, unless one is in use already.
func (w *world) keepWord() bool {
	if w.forgive(); len(w.impaired) > 0 {
		return false
	}
	for _, m := range w.machines {
		m.backups = nil
		m.backUp()
	}
	return true
}
