package explore

import (
	"slices"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// event is one thing that happens in a world.
type event struct {
	kind eventKind
	at   machine
	// with is a peer's id, or else a machine, a machineSet or a nodeSet, as the kind says.
	with uint8
	// variant says that a campaign has its permit, that an old disk is revealed, that a stray is a copy,
	// or that an owner which vouches also settles the register.
	variant bool
}

type eventKind byte

const (
	delivery eventKind = iota
	strayDelivery
	diskSync
	notice
	reconnection
	ownerCheck
	staleRead
	read
	write
	tidying
	vouching
	campaign
	handOver
	move
	resize
	growthEnd
	vacating
	noting
	confirm
	resume
	recovery
	diskSnapshot
	cut
	straying
	crash
	reboot
	emptyDisk
	lostNode
	replacement
	oldDisk
	oldVolume
	diskCopy
)

var costs = [...]budget{
	reconnection: reconnections, write: writes, read: reads, campaign: campaigns, handOver: handOvers, move: moves, confirm: rescues, resume: rescues, recovery: rescues,
	diskSnapshot: snapshots, cut: cuts, crash: crashes, reboot: reboots, emptyDisk: emptyDisks, lostNode: lostNodes,
	tidying: tidyings, vouching: vouchings, straying: strays, oldDisk: oldDisks, diskCopy: copies,
	noting: notes, resize: resizes, vacating: vacatings, oldVolume: oldVolumes, replacement: replacements,
}

// machineSet has bit i for machine i.
type machineSet uint8

func (s machineSet) all(yield func(machine) bool) {
	for m := range machine(maxMachines) {
		if s&(1<<m) != 0 && !yield(m) {
			return
		}
	}
}

// due returns the event that comes next unless another preempts it.
func (w *world) due() (e event, found bool) {
	for m, l := range w.machines {
		if l != nil && l.unsynced {
			return event{kind: diskSync, at: machine(m)}, true
		}
	}
	for _, f := range w.flights {
		if w.ends[f.to][f.from] >= open {
			return event{kind: delivery, at: f.to, with: f.from}, true
		}
	}
	return event{}, false
}

// forced returns the event that comes next if no other may. A pre-vote changes nothing, so
// preemptions are saved for what follows it.
func (w *world) forced() (e event, found bool) {
	b := w.lib.bounds
	preVoting := func(l *local) bool { return l != nil && l.preVoting }
	if b.Staged && int(w.used[tidyings]) < b.Tidyings {
		return w.due()
	}
	if b.AnyOrder || int(w.used[preemptions]) < b.Preemptions && !slices.ContainsFunc(w.machines[:], preVoting) {
		return event{}, false
	}
	return w.due()
}

// stage returns the only budget that may be used now, if there is one. That makes a deep world small enough to search.
func (w *world) stage(limits *[budgets]int) (kind budget, staged bool) {
	for _, kind := range [...]budget{snapshots, cuts, writes, tidyings} {
		if w.lib.bounds.Staged && int(w.used[kind]) < limits[kind] {
			return kind, true
		}
	}
	return free, false
}

// lister gathers the events that can happen in a world.
type lister struct {
	*world
	// may says which budgets have something left.
	may    [budgets]bool
	events []event
}

// possible appends all that can happen next.
func (w *world) possible(limits *[budgets]int, events []event) []event {
	b := w.lib.bounds
	x, faults := lister{world: w, events: events}, 0
	for _, count := range w.used[cuts:] {
		faults += int(count)
	}
	for kind := range budgets {
		x.may[kind] = kind == free || int(w.used[kind]) < limits[kind] && (kind < snapshots || b.Faults == 0 || faults < b.Faults)
	}
	if stage, staged := w.stage(limits); staged {
		for kind := free + 1; kind < budgets; kind++ {
			x.may[kind] = kind == stage
		}
	}
	for m, l := range w.machines {
		if l != nil {
			x.listLinks(machine(m))
			x.listOwner(machine(m))
			x.listCampaigns(machine(m))
			x.listFaults(machine(m))
			x.listResizes(machine(m))
		}
	}
	if s := w.stray; s.from != 0 && w.linked(s.to, s.sender) {
		x.add(strayDelivery, s.to, s.from, false)
	}
	x.listRescues()
	return x.events
}

func (x *lister) add(kind eventKind, at machine, with uint8, variant bool) {
	if x.may[costs[kind]] {
		x.events = append(x.events, event{kind, at, with, variant})
	}
}

// listLinks leaves out what a mere acceptor does with its links. That matters only to the next
// campaign, which sets them itself.
func (x *lister) listLinks(m machine) {
	l := x.machines[m]
	if l.unsynced {
		x.add(diskSync, m, 0, false)
	}
	for id, e := range x.ends[m] {
		peer := quorum.NodeID(id)
		if e != noLink && x.nextFlight(m, peer) >= 0 {
			x.add(delivery, m, uint8(peer), false)
			if e >= open && x.stray.from == 0 {
				x.add(straying, m, uint8(peer), false)
				x.add(straying, m, uint8(peer), true)
			}
		}
		switch {
		case e == broken && (l.campaigning || l.active() && x.lib.bounds.AnyOrder):
			x.add(notice, m, uint8(peer), false)
		case e >= open && (l.active() || x.machines[e-open].active()) && among(x.lib.bounds.Remote, l.id):
			x.add(cut, m, uint8(peer), false)
		}
	}
	for other, peer := range x.machines {
		switch other := machine(other); {
		case peer == nil || peer.id == l.id || l.epoch == 0:
		case l.members.has(peer.id):
			if x.ends[m][peer.id] < open && x.ends[other][l.id] < open {
				x.add(reconnection, m, uint8(other), false)
			}
		case peer.holding.Held && peer.owner == l.id && x.linked(m, other) && x.nextFlight(m, peer.id) < 0 && x.nextFlight(other, l.id) < 0:
			x.add(ownerCheck, other, 0, false)
		}
	}
}

func (x *lister) listOwner(m machine) {
	l, b := x.machines[m], x.lib.bounds
	if l.epoch != 0 {
		x.add(vouching, m, 0, false)
		x.add(vouching, m, 0, true)
	}
	if !l.holding.Serving {
		return
	}
	x.add(write, m, 0, false)
	x.listNotes(m)
	if others := allNodes(b) &^ (l.members | x.placement); l.mayMove && others&^x.vacated != 0 {
		x.add(vacating, m, uint8(others), false)
	}
	if l.value != "" {
		x.add(tidying, m, 0, false)
	}
	if l.epoch < x.saved.epoch && !l.reading {
		x.add(staleRead, m, 0, false)
	} else if !l.reading {
		x.add(read, m, 0, false)
	}
	for peer, e := range x.ends[m] {
		if e >= open && l.members.has(quorum.NodeID(peer)) {
			x.add(handOver, m, uint8(peer), false)
		}
	}
	for target := allNodes(b); target > 0 && l.mayMove && x.may[moves]; target-- {
		if b.allowsMove(l.members, target) && target&x.lost == 0 {
			x.add(move, m, uint8(target), false)
		}
	}
}

func (x *lister) listCampaigns(m machine) {
	l := x.machines[m]
	if !l.holding.Held || !x.may[campaigns] || !among(x.lib.bounds.Standing, l.id) {
		return
	}
	others := x.involved
	others &^= 1 << (l.id - 1)
	for heard := range x.machineSets(others) {
		x.add(campaign, m, uint8(heard), false)
		if x.plan.permitFor(l.id) != nil {
			x.add(campaign, m, uint8(heard), true)
		}
	}
}

// machineSets yields each set of machines that run different ones of some nodes.
func (w *world) machineSets(nodes nodeSet) func(yield func(machineSet) bool) {
	return func(yield func(machineSet) bool) {
		var whole machineSet
		for m, l := range w.machines {
			if l != nil && nodes.has(l.id) {
				whole |= 1 << m
			}
		}
		for set := whole; ; set = (set - 1) & whole {
			var ids nodeSet
			for m := range set.all {
				ids.add(w.machines[m].id)
			}
			if ids.size() == nodeSet(set).size() && !yield(set) || set == 0 {
				return
			}
		}
	}
}

func (x *lister) listFaults(m machine) {
	l := x.machines[m]
	if !x.involved.has(l.id) || !among(x.lib.bounds.Frail, l.id) {
		return
	}
	x.add(crash, m, 0, false)
	x.add(reboot, m, 0, false)
	x.add(emptyDisk, m, 0, false)
	if x.used[copies] == 0 {
		x.add(lostNode, m, 0, false)
	}
	x.listReplacements(m)
	if x.snapshot.id == 0 {
		x.add(diskSnapshot, m, 0, false)
	}
	for _, revealed := range [...]bool{false, true} {
		if x.snapshot.id == l.id {
			x.add(oldDisk, m, 0, revealed)
		}
		x.add(diskCopy, m, 0, revealed)
	}
}

func (x *lister) listRescues() {
	if !x.may[rescues] {
		return
	}
	for answering := range x.machineSets(allNodes(x.lib.bounds)) {
		serving := false
		for m := range answering.all {
			serving = serving || x.machines[m].holding.Serving
		}
		if serving || answering == 0 {
			continue
		}
		x.add(confirm, 0, uint8(answering), false)
		x.add(recovery, 0, uint8(answering), false)
		if x.hidden == 0 { // The operator's word must be true.
			x.add(resume, 0, uint8(answering), false)
		}
	}
}
