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
	isOld       standing = "old"
	isEmpty     standing = "empty"
	isSilent    standing = "silent"
	isLost      standing = "lost"
)

// outage describes slot 0 as both the status and a rescue would find it.
func outage(m *clustermap.Map, standings map[engine.NodeID]standing) (Survey, rescue.Survey) {
	members := m.Members(0)
	s := Survey{Map: m, Reports: map[engine.NodeID]*Report{}}
	r := rescue.Survey{Slots: slotset.Of(0), Answers: map[engine.NodeID]rescue.Answer{}, Placement: m.Members}
	for id, standing := range standings {
		tally, answer := NewTally(m, id), rescue.Answer{Incarnation: 1}
		switch standing {
		case isLost:
			s.Lost = append(s.Lost, id)
			continue
		case isSilent:
			r.Silent = append(r.Silent, id)
			continue
		case isTrusted, isRestarted, isOld:
			report := engine.SlotReport{Stuck: true, Trusted: standing == isTrusted, OnceTrusted: standing != isOld}
			for _, member := range members {
				report.Members = append(report.Members, engine.MemberReport{ID: member, Voter: true})
			}
			tally.Add(&report)
			answer.Holdings = []engine.Holding{{Voters: [][]engine.NodeID{members}, Held: true, Whole: true, OnceTrusted: report.OnceTrusted}}
		case isEmpty:
		}
		s.Reports[id], r.Answers[id] = tally.Report(nil), answer
	}
	return s, r
}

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
	for _, selection := range selections([]standing{isTrusted, isRestarted, isOld, isEmpty, isSilent, isLost}, len(members)) {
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
			case says("regrid resume") && !frees(r.Resume()),
				says("regrid recover") && !frees(r.Recover()),
				says("--lost") && len(r.Silent) == 0,
				!says("regrid") && !frees(r.Resume()):
				t.Errorf("members %v, and another node %s: %s", selection, other, advice)
			}
		}
	}
}
