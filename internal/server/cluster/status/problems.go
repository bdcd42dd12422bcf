package status

import (
	"fmt"
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
)

const (
	// maxNames and maxRangeText keep a sentence readable in a large outage.
	maxNames     = 8
	maxRangeText = 60

	noAction   = "Nothing: this passes by itself."
	onceSolved = "Nothing: this passes once the problems above are solved."
	// keepDisk is for a node that may have the last copies of something.
	keepDisk = "Start it again, and keep its disk."
	// checkDisk does not say to replace it: other disks may be as slow, and each may be needed.
	checkDisk = "If this lasts, check the disk. Before you replace it, move its slots away: regrid node remove NAME"
)

type problems []Problem

// add notes a problem with count things, if there are any.
func (p *problems) add(count int, what, action string) {
	if count > 0 {
		*p = append(*p, Problem{what, action})
	}
}

// about notes a problem with the nodes that match, if any do. The text has a %s
// for their names, and in the action NAME stands for one of them. "Start it" is made to fit several.
func (p *problems) about(nodes []Node, match func(Node) bool, what, action string) {
	matching := slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return !match(n) })
	var names []string
	if len(matching) == 1 {
		action = strings.ReplaceAll(action, "NAME", matching[0].Name)
	} else {
		action = strings.ReplaceAll(action, "Start it ", "Start each ")
	}
	rest := matching
	if len(matching) > maxNames {
		names, rest = wholeDomains(nodes, rest, "zone", func(n Node) string { return n.Zone }, names)
		names, rest = wholeDomains(nodes, rest, "host", func(n Node) string { return n.Host }, names)
	}
	for _, n := range rest {
		names = append(names, n.Name)
	}
	p.add(len(matching), fmt.Sprintf(what, list(names)), action)
}

// wholeDomains names the zones or hosts of which all nodes are among some, since
// that is where to look, and returns the nodes that are left.
func wholeDomains(all, some []Node, kind string, domain func(Node) string, names []string) (_ []string, rest []Node) {
	size, found := map[string]int{}, map[string]int{}
	for _, n := range all {
		size[domain(n)]++
	}
	for _, n := range some {
		found[domain(n)]++
	}
	for _, n := range some {
		switch d := domain(n); {
		case d == "" || size[d] == 1 || found[d] > 0 && found[d] < size[d]:
			rest = append(rest, n)
		case found[d] > 0:
			names, found[d] = append(names, fmt.Sprintf("all %d nodes of %s %s", size[d], kind, d)), 0
		}
	}
	return names, rest
}

func (s Survey) problems(st *Status) []Problem {
	if st.outdated() { // All else that is wrong follows from this.
		step, _ := st.NextUpgradeStep()
		return []Problem{step}
	}
	p, stalls := s.causes(st), s.stalls(st)
	restart, passes := "Start it again; an empty disk will do. To do without it: regrid node remove NAME", noAction
	unexplained := "Nothing, unless this lasts. Then check the network between the peer addresses."
	if len(p) > 0 {
		passes = onceSolved
		unexplained = passes
	}
	switch {
	case len(stalls) > 0:
		restart, passes = keepDisk, "Nothing: this passes once every slot has an owner."
		p = append(p, stalls...)
	case s.LargeOutage():
		restart = "Start them again, and keep their disks."
	case !s.sparesTheSilent():
		restart = keepDisk
	}
	if len(stalls) == 0 {
		p.add(st.Slots.Ownerless.Len(), noOwner(st.Slots.Ownerless)+" just now.", unexplained)
	}
	p = append(p, oldDisks(st)...)
	p.about(st.Nodes, func(n Node) bool { return n.ClocksSplit }, "No majority of the clocks agrees, as seen from %s. Commands that need the time of day are refused.",
		"Check NTP on every machine.")
	mixed := len(s.protocols()) > 1
	otherwiseWell := func(n Node) bool { return n.Answers && !mixed && !n.Disk.Full && !n.Memory.Full() && !n.slowDisk() }
	// Under one name there may be a disk that runs and is needed, and a successor that is down.
	outlived := func(n Node) bool {
		return slices.ContainsFunc(st.Nodes, func(other Node) bool { return other.Name == n.Name && other.Answers && other.Slots > 0 })
	}
	silent := func(n Node) bool { return n.State == Down && !outlived(n) && !s.ShutOut[n.id] }
	// A new disk takes the earlier one's place by a change of the map, which may have to wait for the stalled slots.
	hasNewDisk := func(n Node) bool {
		return len(stalls) > 0 && slices.ContainsFunc(st.Nodes, func(other Node) bool { return other.Name == n.Name && other.State == Joining })
	}
	p.about(st.Nodes, func(n Node) bool { return silent(n) && !hasNewDisk(n) }, "No answer from %s.", restart)
	p.about(st.Nodes, func(n Node) bool { return silent(n) && hasNewDisk(n) }, "Running on an empty directory, so the earlier disk counts as down: %s.",
		"If a volume is not mounted, start the node on it. If that disk is gone for good: regrid node remove NAME --lost")
	p.about(st.Nodes, func(n Node) bool { return n.State == Down && outlived(n) }, "No answer from the disk that replaced %s, whose earlier disk runs.",
		"Keep the disk that runs: it takes its place back by itself.")
	p.about(st.Nodes, func(n Node) bool { return s.Slow[n.id] }, "Running, but no report in time: %s.",
		"Ask again. If this lasts, look for a shortage of processor time or memory, a disk that hangs, or a bad network.")
	p.about(st.Nodes, func(n Node) bool { return n.Benched }, "Given no slots after late answers: %s.",
		"If this lasts, look there for a shortage of processor time, lost packets, or links that are narrow or cut.")
	p.about(st.Nodes, func(n Node) bool { return otherwiseWell(n) && n.Unreachable > 0 },
		"Some owners cannot reach %s, though it is running.",
		"If this lasts, check the network between the peer addresses.")
	lags := func(n Node) bool { return otherwiseWell(n) && n.Untrusted+n.Behind > 0 }
	stuck := func(n Node) bool { return lags(n) && s.stuck(n.id) }
	p.about(st.Nodes, stuck, "Behind, and not catching up: %s.", "Look for lost large packets or a narrow link. To do without it: regrid node remove NAME")
	if slices.ContainsFunc(st.Nodes, stuck) && len(stalls) == 0 {
		passes = onceSolved
	}
	p.about(st.Nodes, func(n Node) bool { return lags(n) && !stuck(n) }, "Catching up, or not trusted yet: %s.", passes)
	p.about(st.Nodes, func(n Node) bool { return s.TooOld[n.id] }, "Cannot join, since the release is older than the cluster's: %s.",
		"Start it on the new release, or stop it.")
	p.about(st.Nodes, func(n Node) bool { return n.State == Joining && !s.TooOld[n.id] }, "Waiting to join: %s.", passes)
	p = append(p, s.noRoom(st)...)
	p.add(st.Slots.Held-st.Slots.NoRoom, count(st.Slots.Held-st.Slots.NoRoom, "slot waits", "slots wait")+" to move.", passes)
	p.add(st.Slots.Moving, count(st.Slots.Moving, "slot is", "slots are")+" moving to other nodes.", passes)
	p.add(st.Slots.HandingOver, count(st.Slots.HandingOver, "slot is", "slots are")+" changing owners.", passes)
	p.add(s.outOfStep(), "A change to the cluster map has not reached every node yet.", noAction)
	if len(p) == 0 {
		p.about(st.Nodes, func(n Node) bool { return n.State == Lost && n.Slots > 0 }, "The slots of %s are about to be rebuilt.", noAction)
		p.add(st.Slots.Degraded, count(st.Slots.Degraded, "slot lacks", "slots lack")+" a working member.", noAction)
	}
	return append(p, s.growing()...)
}

func (s Survey) notes(st *Status) []Problem {
	p := machineNotes(st)
	active := len(s.Map.Layout.Ring)
	p.add(s.Map.Replicas-active,
		fmt.Sprintf("Slots have only %s, not %d.", count(active, "copy", "copies"), s.Map.Replicas),
		"Start more nodes with --join.")
	if s.Map.Replicas == 1 && active > 1 {
		p.add(1, "Each slot has one copy, so the loss of any disk loses data.", "For more, found a new cluster with --replicas 3 or 5, and import an export.")
	}
	p.about(st.Nodes, func(n Node) bool { return n.State == string(clustermap.Out) && n.Answers },
		"Running, but given no slots after it could not store them: %s.",
		"Unless it has just returned, mend its disk or network, and restart it. Or forget it: regrid node remove NAME")
	p.about(st.Nodes, func(n Node) bool { return n.State == string(clustermap.Out) && !n.Answers },
		"Dead for too long, and given no slots: %s.",
		"Start it again to bring it back, or forget it: regrid node remove NAME")
	p.about(st.Nodes, func(n Node) bool { return n.Withheld > 0 && n.Disk.CommitSeconds >= slowCommit }, "Given no slots while the disk is slow: %s.", checkDisk)
	p.about(st.Nodes, func(n Node) bool { return n.Withheld > 0 && !n.Benched && n.Disk.CommitSeconds < slowCommit },
		"Given fewer slots after overload or slow answers, though the latest commit was quick: %s.", "If this lasts, look there for a shortage of processor time, lost packets or a narrow link.")
	if s.Map.PreferredZone != "" {
		p.add(1, fmt.Sprintf("Zone %s is preferred, so its nodes own the slots that they hold.", s.Map.PreferredZone), "To end that: regrid prefer --none")
	} else {
		p.about(st.Nodes, func(n Node) bool { return n.Far }, "Far from a majority, and given no slots while nearer members can own them: %s.",
			"To choose for yourself: regrid prefer ZONE")
	}
	if s.LargeOutage() && active > s.Map.Replicas {
		p.add(1, "Over a fifth of the nodes are silent, so their slots are rebuilt only after six times --repair-after.", "To give a node up now: regrid node remove NAME")
	}
	if s.Map.AutoResume {
		p.add(1, "A bare majority resumes by itself after reboots, so one reverted volume can lose writes.", "To end that: regrid resume --automatic off")
	}
	if s.Map.FourOfFive {
		p.add(1, "Four of five resume by themselves after reboots, so two reverted volumes can lose writes.", "To end that: regrid resume --automatic off")
	}
	hosts, zones := map[string]bool{}, map[string]bool{}
	for _, n := range s.Map.Nodes {
		if n.State == clustermap.Active {
			hosts[n.Host], zones[n.Zone] = true, true
		}
	}
	spread, minority := s.Map.Spread(), max(1, (min(active, s.Map.Replicas)-1)/2)
	if len(hosts) > 1 && spread.PerHost > minority {
		p.add(1, "The loss of one host can stop slots.", "Add nodes on more hosts.")
	}
	if len(zones) > 1 && spread.PerZone > minority {
		p.add(1, "The loss of one zone can stop slots.", "Spread the nodes evenly over at least three zones.")
	}
	return p
}

func count(n int, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return fmt.Sprintf("%d %s", n, many)
}

func list(names []string) string {
	if len(names) > maxNames {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNames], ", "), len(names)-maxNames)
	}
	return strings.Join(names, ", ")
}
