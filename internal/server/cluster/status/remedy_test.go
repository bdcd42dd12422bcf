package status

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/rescue"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

// standing is what has become of a node's copy of a slot.
type standing string

const (
	isTrusted   standing = "trusted"
	isRestarted standing = "restarted"
	isDoubted   standing = "doubted"
	isMoved     standing = "moved"
	isOld       standing = "old"
	isEmpty     standing = "empty"
	isSilent    standing = "silent"
	isLost      standing = "lost"
)

// rescueOf is what the nodes that gave the reports would tell a rescue.
func rescueOf(s Survey, slots slotset.Set) rescue.Survey {
	r := rescue.Survey{Slots: slots, Answers: map[engine.NodeID]rescue.Answer{}, Replicas: s.Map.Replicas, Placement: s.Map.Members}
	for _, n := range s.Map.Nodes {
		report := s.Reports[n.ID]
		if slices.Contains(s.Lost, n.ID) {
			continue
		} else if report == nil {
			r.Silent = append(r.Silent, n.ID)
			continue
		}
		answer := rescue.Answer{Incarnation: 1, Lacks: report.Disk.Old != "" && !report.Disk.Moved}
		for slot := range report.Held.Without(slots.Complement()).All() {
			counts := !report.Disowned.Has(slot)
			answer.Holdings = append(answer.Holdings, engine.Holding{
				Slot: slot, Voters: [][]engine.NodeID{s.Map.Members(slot)}, Held: true, Whole: true,
				OnceTrusted: counts, Trusted: counts && !report.Restarted.Has(slot), InDoubt: report.Disk.Doubt != "",
			})
		}
		r.Answers[n.ID] = answer
	}
	return r
}

// outage describes slot 0 as both the status and a rescue would find it.
func outage(m *clustermap.Map, standings map[engine.NodeID]standing) (Survey, rescue.Survey) {
	s := Survey{Map: m, Reports: map[engine.NodeID]*Report{}}
	for id, standing := range standings {
		tally := NewTally(m, id)
		switch standing {
		case isLost:
			s.Lost = append(s.Lost, id)
			continue
		case isSilent:
			continue
		case isTrusted, isRestarted, isDoubted, isMoved, isOld:
			tally.Add(&engine.SlotReport{Stuck: true, Trusted: standing == isTrusted, OnceTrusted: standing != isOld && standing != isMoved})
		case isEmpty:
		}
		s.Reports[id] = tally.Report(nil)
		s.Reports[id].Disk = map[string]Disk{"doubted": {Doubt: "?"}, "moved": {Old: "copied", Moved: true}, "old": {Old: "damaged"}}[string(standing)]
	}
	r := rescueOf(s, slotset.Of(0))
	s.Cases = r.Cases()
	return s, r
}

func isAbsent(s standing) bool { return s != isTrusted && s != isRestarted && s != isDoubted }

// selections lists the ways to choose n standings, in no order.
func selections(from []standing, n int) (all [][]standing) {
	if n == 0 {
		return [][]standing{nil}
	}
	for i, first := range from {
		for _, rest := range selections(from[i:], n-1) {
			all = append(all, append(rest, first))
		}
	}
	return all
}

func TestTheCommandThatIsAdvisedFreesTheSlot(t *testing.T) {
	m := founded(t, 6)
	members := m.Members(0)
	outsider := m.Nodes[slices.IndexFunc(m.Nodes, func(n clustermap.Node) bool { return !slices.Contains(members, n.ID) })].ID
	var nodes []Node
	for _, n := range m.Nodes {
		nodes = append(nodes, Node{id: n.ID, Name: n.Name})
	}
	frees := func(p rescue.Plan) bool { return len(p.Permits) > 0 }
	for _, selection := range selections([]standing{isTrusted, isRestarted, isDoubted, isMoved, isOld, isEmpty, isSilent, isLost}, len(members)) {
		for _, other := range []standing{isEmpty, isSilent, isLost} {
			standings := map[engine.NodeID]standing{outsider: other}
			for i, id := range members {
				standings[id] = selection[i]
			}
			s, r := outage(m, standings)
			st := &Status{Nodes: nodes}
			st.Slots.Ownerless = slotset.Of(0)
			advice := fmt.Sprint(s.stalls(st))
			says := func(command string) bool { return strings.Contains(advice, command) }
			switch {
			case says("regrid resume --accept-data-loss") && (frees(r.Resume()) || !frees(r.ResumeAtRisk())),
				says("regrid resume") && !says("regrid resume --accept-data-loss") && !frees(r.Resume()),
				says("--accept-data-loss") && !says("may lack saved writes") && !says("start them empty"),
				says("regrid recover") && !frees(r.Recover()),
				says("--lost") && len(r.Silent) == 0,
				!says("regrid") && !frees(r.Resume()) && !frees(r.Confirm()) && slices.ContainsFunc(selection, isAbsent):
				t.Errorf("members %v, and another node %s: %s", selection, other, advice)
			}
		}
	}
}
