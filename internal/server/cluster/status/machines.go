package status

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

const (
	// fillingShare is how full a disk or a memory may be before it is noted.
	fillingShare = 0.8
	// A commit that takes slowCommit explains why its node lags. One that takes
	// stalledCommit outlasts any request. Both are in seconds.
	slowCommit, stalledCommit = 0.04, 1.0
	// wrongClock is the skew, in seconds, from which a clock is noted.
	wrongClock = 0.5
)

// Disk is what a node says of its disk.
type Disk struct {
	Full bool `json:"full,omitempty"`
	// Bytes is what the data file takes, and FreeBytes what it could still grow by.
	Bytes     int64 `json:"bytes"`
	FreeBytes int64 `json:"freeBytes"`
	// CommitSeconds is how long the latest commit took, or has taken so far.
	CommitSeconds float64 `json:"commitSeconds"`
	// Old says why the data file is known to be out of date, if it is.
	Old string `json:"old,omitempty"`
	// Moved says that this is only because it is a copy, which may lack nothing.
	Moved bool `json:"moved,omitempty"`
	// Doubt says why it may be out of date, though a sound file can show that too.
	Doubt string `json:"doubt,omitempty"`
	// SetAside counts the damaged data files in the directory.
	SetAside int `json:"setAside,omitempty"`
}

// Stalled reports whether a commit outlasts any request.
func (d Disk) Stalled() bool { return d.CommitSeconds >= stalledCommit }

func (d Disk) filling() bool {
	return !d.Full && float64(d.Bytes) > fillingShare*float64(d.Bytes+d.FreeBytes)
}

// slowDisk reports whether a node's disk is slow enough to be what holds it back.
func (n Node) slowDisk() bool {
	lags := n.Unreachable+n.Untrusted+n.Behind > 0 || n.holdsUpSlots
	return !n.Disk.Full && (n.Disk.Stalled() || n.Disk.CommitSeconds >= slowCommit && lags)
}

// slowMajority reports whether the commits of most of a slot's members take that long.
func (s Survey) slowMajority(slot uint16, seconds float64) bool {
	members, slow := s.Map.Members(slot), 0
	for _, id := range members {
		if r := s.Reports[id]; r != nil && r.Disk.CommitSeconds >= seconds {
			slow++
		}
	}
	return 2*slow > len(members)
}

// stalled returns the slots that have an owner, but cannot save a write before its deadline.
// A write waits for the commit that is under way, and then for its own.
func (s Survey) stalled() (slots slotset.Set) {
	for slot := range s.serving().All() {
		if s.slowMajority(slot, stalledCommit/2) {
			slots.Add(slot)
		}
	}
	return slots
}

// slowTogether returns the members of the slots that are in trouble and have mostly slow disks.
// None of them lags, since the others are as slow.
func (s Survey) slowTogether() map[engine.NodeID]bool {
	members, troubled := map[engine.NodeID]bool{}, s.Unserved()
	troubled.AddAll(s.stalled())
	for slot := range troubled.All() {
		if s.slowMajority(slot, slowCommit) {
			for _, id := range s.Map.Members(slot) {
				members[id] = true
			}
		}
	}
	return members
}

func (n Node) skewed() bool { return math.Abs(n.SkewSeconds) >= wrongClock && !n.ClocksSplit }

// protocols lists the versions of the peer protocol that the nodes speak, oldest first.
func (s Survey) protocols() []int {
	seen := map[int]bool{}
	for _, r := range s.Reports {
		seen[r.Protocol] = true
	}
	return slices.Sorted(maps.Keys(seen))
}

// causes finds what nodes say is wrong with themselves. Each looks like a bad
// network from outside, so these come first, and their symptoms are left out.
func (s Survey) causes(st *Status) problems {
	p := problems{}
	if versions := s.protocols(); len(versions) > 1 {
		newest := versions[len(versions)-1]
		var newer []string
		for _, n := range st.Nodes {
			if n.Protocol == newest {
				newer = append(newer, n.Name)
			}
		}
		p.about(st.Nodes, func(n Node) bool { return s.Reports[n.id] != nil && n.Protocol < newest },
			fmt.Sprintf("Mismatch of versions: peer protocol %d on %s, and an older one on %%s. They cannot link.", newest, list(newer)),
			"If this lasts, run the newer release on every node.")
	}
	p.about(st.Nodes, func(n Node) bool { return s.ShutOut[n.id] && n.State != string(clustermap.Out) },
		fmt.Sprintf("Mismatch of versions: peer protocol %d in the cluster, and an older one on %%s. They cannot link.", st.Protocol),
		"Run the newer release on every node.")
	p.about(st.Nodes, func(n Node) bool { return n.Disk.Full }, "The disk is full on %s.",
		"Make room, delete keys or add nodes. Writes that add data are refused where no majority has room.")
	p.aboutMemory(st.Nodes, Memory.Full, "The memory is full on %s. Writes that add data to their slots are refused.")
	p.about(st.Nodes, Node.slowDisk, "The disk is slow or stalled on %s.", checkDisk)
	p.add(st.Slots.Stalled, count(st.Slots.Stalled, "slot has", "slots have")+" too few disks that can save a write in time.",
		"Look for what those disks share, such as a storage network or a quota.")
	return p
}

// oldDisks names the nodes whose data files are known to be out of date.
func oldDisks(st *Status) problems {
	p := problems{}
	p.aboutFiles(st.Nodes, func(d Disk) string { return d.Old }, "It has no vote until the other nodes have brought it up to date.")
	return p
}

// aboutFiles notes a problem for each thing that the nodes say of their data files.
func (p *problems) aboutFiles(nodes []Node, says func(Disk) string, action string) {
	texts := map[string]bool{}
	for _, n := range nodes {
		texts[says(n.Disk)] = true
	}
	delete(texts, "")
	for _, text := range slices.Sorted(maps.Keys(texts)) {
		p.about(nodes, func(n Node) bool { return n.State == Up && says(n.Disk) == text }, "On %s "+strings.ReplaceAll(text, "%", "%%")+".", action)
	}
}

// openDoubt leaves out the doubt about a file that is known to be out of date.
func (d Disk) openDoubt() string {
	if d.Old != "" {
		return ""
	}
	return d.Doubt
}

func machineNotes(st *Status) problems {
	p := problems{}
	p.about(st.Nodes, func(n Node) bool { return n.Disk.filling() },
		fmt.Sprintf("The data file takes over %.0f%%%% of the room that it can get on %%s.", 100*fillingShare), "Make room, or add nodes.")
	p.aboutMemory(st.Nodes, Memory.filling, fmt.Sprintf("The memory is over %.0f%%%% full on %%s.", 100*fillingShare))
	p.aboutCredentials(st.Nodes)
	p.aboutFiles(st.Nodes, Disk.openDoubt, "Nothing: this passes once its slots have owners that have checked it.")
	p.about(st.Nodes, Node.skewed, "The wall clock is wrong on %s, and the others' time is used there.", "Check NTP.")
	p.about(st.Nodes, func(n Node) bool { return n.Disk.SetAside > 0 }, "A damaged data file was set aside on %s.",
		"Check the disk. Once every slot serves and none is degraded, delete data.damaged* from the data directory.")
	return p
}
