package status

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/release"
)

const (
	upgradeSteps = "Upgrade one node at a time, and wait in between: regrid status --wait 1m"
	finishStep   = "To move to the new protocol and format, for good: regrid upgrade finish"
	fullStop     = "This release runs only beside release 7, and after its upgrade finish. " +
		"Either stop every node, and start all on this release, or take the upgraded ones back, and go through release 7."
)

// outdated reports whether the cluster is at a version that this release does not speak.
func (s *Status) outdated() bool { return s.Cluster != "" && s.Protocol < int(release.Oldest) }

// upgrading reports whether nodes of the previous release can still be in the cluster.
func (s *Status) upgrading() bool { return s.Cluster != "" && s.Protocol < int(release.Current) }

// Absent returns the nodes that gave no report, and are not lost.
func (s *Status) Absent() (ids []engine.NodeID) {
	for _, n := range s.Nodes {
		if !n.Answers && n.State != Lost {
			ids = append(ids, n.id)
		}
	}
	return ids
}

// Suffice reports whether an upgrade may be finished among these nodes alone, since they are a sound majority of every slot.
func (s *Status) Suffice(m *clustermap.Map, ids []engine.NodeID) bool {
	sound := map[engine.NodeID]bool{}
	for _, n := range s.Nodes {
		sound[n.id] = slices.Contains(ids, n.id) && n.Unreachable+n.Untrusted == 0
	}
	for slot := range uint16(engine.Slots) {
		var v voters
		for _, id := range m.Members(slot) {
			v.count(true, sound[id])
		}
		if v.spare() < 0 {
			return false
		}
	}
	return !s.outdated() && s.Slots.Moving == 0 // or the map does not say who votes
}

// NotUpgraded names the nodes that run the previous release, and those that cannot be asked.
func (s *Status) NotUpgraded() (old, silent []string) {
	for _, n := range s.Nodes {
		switch {
		case n.State == Lost || n.State == Joining:
		case !n.Answers:
			silent = append(silent, n.Name)
		case n.NewestProtocol < int(release.Current):
			old = append(old, n.Name)
		}
	}
	return old, silent
}

// NextUpgradeStep says where an unfinished upgrade stands, and whether it may now be finished.
func (s *Status) NextUpgradeStep() (step Problem, mayFinish bool) {
	old, silent := s.NotUpgraded()
	var bound []string
	for _, n := range s.Nodes {
		if n.Finishing {
			bound = append(bound, n.Name)
		}
	}
	state := "The upgrade is not finished"
	if len(bound) > 0 {
		state = fmt.Sprintf("A finish of the upgrade was cut short, and %s cannot go back", list(bound))
	}
	// A finish shuts the silent out, so no slot may need them.
	dispensable := s.Slots.Serving == s.Slots.Total && !slices.ContainsFunc(s.Nodes, func(n Node) bool { return n.State == Slow })
	switch {
	case s.outdated() && len(old) > 0:
		return Problem{fmt.Sprintf("Upgraded nodes serve nothing, since the cluster is from before protocol 7, and an older release still runs on %s.", list(old)), fullStop}, false
	case s.outdated() && len(silent) > 0:
		return Problem{
			fmt.Sprintf("The cluster is from before protocol 7, and serves once every node runs this release. No answer from %s.", list(silent)),
			"Start each on this release. If its disk is gone for good: regrid node remove NAME --lost",
		}, false
	case s.outdated():
		return Problem{"The cluster is moving to protocol 7.", "Nothing, unless this lasts. Then see the nodes' logs."}, true
	case len(old) > 0 && len(bound) > 0:
		return Problem{
			fmt.Sprintf("%s. The previous release still runs on %s.", state, list(old)),
			"Start each on the new release. Then run it again: regrid upgrade finish",
		}, false
	case len(old) > 0:
		return Problem{fmt.Sprintf("The previous release still runs on %s.", list(old)), upgradeSteps}, false
	case len(silent) > 0 && !dispensable:
		return Problem{
			fmt.Sprintf("%s, and the release of %s is not known.", state, list(silent)),
			"Start each on the new release. A finish does without a node only while it is down, and every slot serves.",
		}, false
	case len(bound) > 0:
		return Problem{state + ".", "Run it again: regrid upgrade finish"}, true
	case len(silent) > 0:
		return Problem{
			fmt.Sprintf("Every node that answers runs the new release, and can still go back. After a finish, %s can return only on the new release.", list(silent)),
			finishStep,
		}, true
	}
	return Problem{"Every node runs the new release, and any can still go back.", finishStep}, true
}

func (s *Status) upgradeNotes() []Problem {
	if !s.upgrading() || s.outdated() {
		return nil
	}
	step, _ := s.NextUpgradeStep()
	return []Problem{step}
}

// FromOlderRelease reports whether the node that gave this status runs an older
// release, which knows nothing of this upgrade.
func (s *Status) FromOlderRelease() bool {
	return s.Cluster != "" && s.NewestProtocol < int(release.Current)
}

// NoteOlderRelease adds the step that such a node cannot name.
func (s *Status) NoteOlderRelease() {
	if !s.FromOlderRelease() {
		return
	}
	steps := upgradeSteps
	if s.outdated() {
		steps = fullStop
	}
	s.Notes = append(s.Notes, Problem{"The node that answered runs an older release than this command.", steps})
}

// releaseCell is a cell of the nodes' table, which has the column only while it is of interest.
func (s *Status) releaseCell(text string) string {
	differs := func(n Node) bool { return n.Version != "" && n.Version != s.Nodes[0].Version }
	if !s.upgrading() && !slices.ContainsFunc(s.Nodes, differs) {
		return ""
	}
	return "\t" + text
}

func (n Node) release() string { return cmp.Or(n.Version, "-") }
