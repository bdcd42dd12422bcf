package explore

import (
	"errors"
	"fmt"
	"strings"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// Bounds say how large the world is, and how often each thing may happen on one path through it.
// The search starts with the slot founded, and served by node 1.
type Bounds struct {
	Members int  `default:"3" help:"The slot's members."`
	Spares  int  `help:"Further nodes, to which it can move."`
	Full    int  `help:"Nodes, from the first on, that say that their disks are full."`
	AtBrim  int  `help:"Nodes, from the last back, whose disks take no growth."`
	Reserve bool `help:"Those still take growth while the slot has no majority with room."`
	Crowded int  `help:"Nodes, from the last back, that cannot hold the register twice. Each state then takes two pages."`
	AtOnce  bool `help:"Crowded nodes can store a whole state in one record, and so need not shed."`

	AnyOrder    bool   `help:"Try every order of events."`
	Preemptions int    `default:"1" help:"Otherwise, how many events may come out of turn."`
	SlowDisks   bool   `help:"Make each sync an event, so that a crash can lose what was not synced."`
	Assume      int    `default:"2" help:"The hidden old disks that a takeover allows for: 2 as by default, 1 as with four of five, 0 as with automatic resuming."`
	AnySize     bool   `help:"Let a move change the number of members, down to one."`
	Doubts      bool   `help:"Have an old disk that is revealed be only in doubt."`
	NoPasts     bool   `help:"Have each disk's earlier incarnations erased, as an earlier release does."`
	Pairs       string `help:"The writes that change a second register too, as letters from a on. Pages then hold one register."`
	Inline      bool   `help:"Let the undos of those writes lie beside their heads."`
	Staged      bool   `help:"Take any snapshot first, then cut, write and tidy in turn, and only then allow the rest."`
	LongCopies  bool   `help:"Let no voter's catch-up send a page, as if the slot were huge."`

	Standing string `help:"The only nodes that may campaign, as digits. With five members, most others are alike."`
	Noting   string `help:"The only nodes that may note absences, as digits."`
	Frail    string `help:"The only nodes whose processes, machines and disks may fail, as digits."`
	Leaving  string `help:"The only nodes that a move may drop, as digits."`
	Remote   string `help:"The only nodes that may lose their ends of links, as digits."`
	Noted    string `enum:",all,one" default:"" help:"Start with nodes 4 and 5 noted as away, and all of the others tied, or only node 3."`

	Writes        int `default:"1" help:"Writes, by any node that believes that it serves."`
	Reads         int `help:"Reads by an owner that no other has replaced. With any, owners poll, and the first is sworn from the start."`
	Tidyings      int `help:"Steps toward removing the register: cover it, propose its tombstone, and sweep."`
	Campaigns     int `default:"2" help:"Takeovers that get beyond their pre-vote."`
	Vouchings     int `help:"Times that an owner begins to count answers for single registers."`
	HandOvers     int `help:"Resignations in favour of another member."`
	Reconnections int `help:"Links that an owner regains. Campaigns and moves make their own."`
	Moves         int `help:"Changes of the members."`
	Resizes       int `help:"Changes of the replicas, from three to five or back."`
	Vacatings     int `help:"Times at which the map notes which nodes are no members."`
	Notes         int `help:"Headers that note an absence, prove it or end it. They need four or five members."`
	Rescues       int `help:"Permits, from a member's own survey, from resume or from recover."`

	Cuts         int `help:"Links that break."`
	Strays       int `help:"Frames that are lost, repeated or overtaken on a link that goes on."`
	Crashes      int `help:"Processes that restart and keep their incarnation."`
	Reboots      int `help:"Machines that restart."`
	EmptyDisks   int `help:"Nodes that restart with no data."`
	LostNodes    int `help:"Nodes that are gone for good, and declared lost."`
	Replacements int `help:"Nodes whose names a spare takes. They may go on running."`
	OldDisks     int `help:"Nodes that restart on a snapshot, revealed or not."`
	OldVolumes   int `help:"Nodes that restart on a hidden snapshot from the first change of the replicas."`
	Copies       int `help:"Copies of a disk that start beside the original, revealed or not."`
	Faults       int `help:"A bound on the sum of those faults, unless zero."`
}

const (
	// maxMachines bounds the nodes and their copies together.
	maxMachines = 7
	// maxBound leaves each write a letter that is a hexadecimal digit.
	maxBound = 6
)

// Validate reports bounds that describe no world.
func (b *Bounds) Validate() error {
	if b.Members < 1 || b.Spares < 0 || b.Copies < 0 || b.nodes()+b.Copies > maxMachines {
		return fmt.Errorf("there must be a member, and at most %d members, spares and copies", maxMachines)
	}
	if b.Doubts && b.Crashes+b.Reboots+b.Copies > 0 {
		return errors.New("doubts do not last through crashes, reboots or copies here")
	}
	if b.AtBrim < 0 || b.AtBrim > b.nodes() {
		return errors.New("only nodes that exist can be at their brim")
	}
	if b.Crowded > 0 && b.Pairs != "" {
		return errors.New("states of two pages have no undos here")
	}
	if (b.Notes > 0 || b.Noted != "") && b.Members != quorum.AbsenceVoters && b.Members != quorum.AbsenceVoters-1 {
		return errors.New("only four or five members note absences")
	}
	for _, limit := range b.limits() {
		if limit < 0 || limit > maxBound {
			return fmt.Errorf("each bound must be from 0 to %d", maxBound)
		}
	}
	return nil
}

func (b *Bounds) nodes() int { return b.Members + b.Spares }

// among reports whether a list such as Standing allows a node.
func among(digits string, id quorum.NodeID) bool {
	return digits == "" || strings.ContainsRune(digits, '0'+rune(id))
}

func (b *Bounds) allowsMove(from, to nodeSet) bool {
	for _, id := range (from &^ to).ids() {
		if !among(b.Leaving, id) {
			return false
		}
	}
	return to != from && (to.size() == b.Members || b.AnySize && to.size() < b.Members)
}

// budget is something that is bounded.
type budget byte

const (
	// free events need no bound. Each can happen only so often between two others.
	free budget = iota
	preemptions
	reconnections
	writes
	reads
	tidyings
	campaigns
	vouchings
	handOvers
	moves
	resizes
	vacatings
	notes
	rescues
	snapshots
	// The rest are faults.
	cuts
	strays
	crashes
	reboots
	emptyDisks
	lostNodes
	replacements
	oldDisks
	oldVolumes
	copies
	budgets
)

func (b *Bounds) limits() [budgets]int {
	return [budgets]int{
		preemptions: b.Preemptions, reconnections: b.Reconnections, tidyings: b.Tidyings, strays: b.Strays, vouchings: b.Vouchings,
		writes: b.Writes, reads: b.Reads, campaigns: b.Campaigns, handOvers: b.HandOvers, moves: b.Moves,
		rescues: b.Rescues, snapshots: b.OldDisks, cuts: b.Cuts, crashes: b.Crashes, reboots: b.Reboots,
		emptyDisks: b.EmptyDisks, lostNodes: b.LostNodes, oldDisks: b.OldDisks, copies: b.Copies,
		notes: b.Notes, resizes: b.Resizes, vacatings: b.Vacatings, oldVolumes: b.OldVolumes, replacements: b.Replacements,
	}
}
