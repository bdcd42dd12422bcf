package explore

import (
	"fmt"
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/server/cluster/rescue"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// event is one thing that happens in a world.
type event struct {
	kind eventKind
	at   machine
	// with is a peer's id, or else a machine, a machineSet or a nodeSet, as the kind says.
	with uint8
	// variant says that a campaign has its permit, or that an old disk is revealed.
	variant bool
}

type eventKind byte

const (
	delivery eventKind = iota
	diskSync
	notice
	reconnection
	ownerCheck
	staleRead
	write
	campaign
	handOver
	move
	confirm
	resume
	recovery
	diskSnapshot
	cut
	crash
	reboot
	emptyDisk
	lostNode
	oldDisk
	diskCopy
)

var costs = [...]budget{
	reconnection: reconnections, write: writes, campaign: campaigns, handOver: handOvers, move: moves, confirm: rescues, resume: rescues, recovery: rescues,
	diskSnapshot: snapshots, cut: cuts, crash: crashes, reboot: reboots, emptyDisk: emptyDisks, lostNode: lostNodes,
	oldDisk: oldDisks, diskCopy: copies,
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
	if b.AnyOrder || int(w.used[preemptions]) < b.Preemptions && !slices.ContainsFunc(w.machines[:], preVoting) {
		return event{}, false
	}
	return w.due()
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
	for m, l := range w.machines {
		if l != nil {
			x.listLinks(machine(m))
			x.listOwner(machine(m))
			x.listCampaigns(machine(m))
			x.listFaults(machine(m))
		}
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
		}
		switch {
		case e == broken && (l.campaigning || l.active() && x.lib.bounds.AnyOrder):
			x.add(notice, m, uint8(peer), false)
		case e >= open && (l.active() || x.machines[e-open].active()):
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
	if !l.holding.Serving {
		return
	}
	x.add(write, m, 0, false)
	if l.epoch < x.saved.epoch && !l.reading {
		x.add(staleRead, m, 0, false)
	}
	for peer, e := range x.ends[m] {
		if e >= open && l.members.has(quorum.NodeID(peer)) {
			x.add(handOver, m, uint8(peer), false)
		}
	}
	for target := allNodes(b); target > 0 && l.mayMove && x.may[moves]; target-- {
		if target.size() == b.Members && target != l.members && target&x.lost == 0 {
			x.add(move, m, uint8(target), false)
		}
	}
}

func (x *lister) listCampaigns(m machine) {
	l := x.machines[m]
	if !l.holding.Held || !x.may[campaigns] {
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
	if !x.involved.has(l.id) {
		return
	}
	x.add(crash, m, 0, false)
	x.add(reboot, m, 0, false)
	x.add(emptyDisk, m, 0, false)
	if x.used[copies] == 0 {
		x.add(lostNode, m, 0, false)
	}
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

// apply lets an event happen.
func (w *world) apply(e event) {
	if due, found := w.due(); found && e != due && !w.lib.bounds.AnyOrder {
		w.used[preemptions]++
	}
	if cost := costs[e.kind]; cost != free {
		w.used[cost]++
	}
	switch m, peer := e.at, quorum.NodeID(e.with); e.kind {
	case delivery:
		w.deliver(m, peer)
	case diskSync:
		w.tell(m, input{kind: inSync})
	case notice, cut:
		w.disconnect(m, peer)
	case reconnection:
		w.connect(m, machine(e.with))
	case ownerCheck:
		w.tell(m, input{kind: inAskOwner})
	case staleRead:
		w.tell(m, input{kind: inRead})
	case write:
		w.tell(m, input{kind: inWrite, number: uint64('a' + w.used[writes] - 1)})
	case campaign:
		w.campaign(m, machineSet(e.with), e.variant)
	case handOver:
		w.tell(m, input{kind: inHandOver, peer: peer})
	case move:
		w.move(m, nodeSet(e.with))
	case confirm:
		w.rescue(rescue.Survey.Confirm, machineSet(e.with))
	case resume:
		w.rescue(rescue.Survey.Resume, machineSet(e.with))
	case recovery:
		w.rescue(rescue.Survey.Recover, machineSet(e.with))
	default:
		w.strike(e)
	}
}

// campaign has a machine stand with links to just some others, which have tired of their owner.
func (w *world) campaign(m machine, heard machineSet, permitted bool) {
	id, doubted := w.machines[m].id, w.machines[m].doubted
	for peer, e := range w.ends[m] {
		if peer := quorum.NodeID(peer); e != noLink && (e == broken || heard&(1<<(e-open)) == 0 || doubted.has(peer)) {
			w.disconnect(m, peer)
		}
	}
	w.tell(m, input{kind: inWelcome, peer: id})
	for other := range heard.all {
		w.tell(other, input{kind: inWelcome, peer: id})
		if !w.linked(m, other) {
			w.connect(m, other)
		}
	}
	if permitted {
		w.tell(m, input{kind: inAllow, permit: w.plan.permitFor(id)})
	}
	if w.machines[m].holding.Held { // An owner that has moved the slot away drops it as it resigns.
		w.tell(m, input{kind: inCampaign, number: uint64(w.lost)})
	}
}

func (w *world) move(m machine, target nodeSet) {
	w.placement, w.involved = target, w.involved|target
	for _, id := range (target &^ w.machines[m].members).ids() {
		if newcomer := machine(id - 1); !w.linked(m, newcomer) {
			w.connect(m, newcomer)
		}
	}
	if w.machines[m].mayMove {
		w.tell(m, input{kind: inMove, number: uint64(target)})
	}
}

// strike does something to a machine or its disk.
func (w *world) strike(e event) {
	switch m, l := e.at, w.machines[e.at]; e.kind {
	case diskSnapshot:
		w.snapshot = snapshot{l.id, l.disk}
	case crash:
		w.restart(m, boot{id: l.id, incarnation: l.incarnation, disk: l.disk})
	case reboot:
		w.reboot(m, l.disk, false)
	case emptyDisk:
		w.harm(m, false)
		w.reboot(m, w.lib.diskOf(nil), false)
	case lostNode:
		w.harm(m, false)
		w.stop(m)
		w.lost.add(l.id)
	case oldDisk:
		w.harm(m, !e.variant)
		w.reboot(m, w.snapshot.disk, e.variant)
		w.snapshot = snapshot{}
	case diskCopy:
		w.harm(m, true) // Once the copy is trusted, the original is an old disk that nothing reveals.
		spare := machine(w.lib.bounds.nodes() + int(w.used[copies]) - 1)
		w.machines[spare] = w.lib.start(boot{l.id, firstIncarnation(spare), l.disk, e.variant})
	}
}

// name marks each copy of a node with a prime.
func (w *world) name(m machine) string {
	return fmt.Sprint(w.machines[m].id, strings.Repeat("'", max(int(m)+1-w.lib.bounds.nodes(), 0)))
}

func (w *world) names(set machineSet) (names []string) {
	for m := range set.all {
		names = append(names, w.name(m))
	}
	return names
}

// describe is for an event that is about to happen.
func (w *world) describe(e event) string {
	var variant string
	switch {
	case e.variant && e.kind == campaign:
		variant = ", with its permit"
	case e.variant:
		variant = ", which is revealed"
	}
	switch e.kind {
	case delivery:
		data := w.flights[w.nextFlight(e.at, quorum.NodeID(e.with))].frame.data
		return fmt.Sprintf("    %d>%s%s", e.with, w.name(e.at), strings.ReplaceAll(describeFrame(data), "*msg.", ""))
	case confirm, resume, recovery:
		return fmt.Sprintf("%s, with answers from %v", phrases[e.kind], w.names(machineSet(e.with)))
	case notice, cut, handOver:
		return fmt.Sprintf("%s %s %d", w.name(e.at), phrases[e.kind], e.with)
	case reconnection:
		return fmt.Sprintf("%s %s %s", w.name(e.at), phrases[e.kind], w.name(machine(e.with)))
	case campaign:
		return fmt.Sprintf("%s %s %v%s", w.name(e.at), phrases[e.kind], w.names(machineSet(e.with)), variant)
	case move:
		return fmt.Sprintf("%s %s %v", w.name(e.at), phrases[e.kind], nodeSet(e.with).ids())
	}
	return fmt.Sprintf("%s %s%s", w.name(e.at), phrases[e.kind], variant)
}

var phrases = [...]string{
	diskSync: "syncs", notice: "notices the end of its link to", reconnection: "connects to", ownerCheck: "checks its owner",
	staleRead: "reads", write: "writes", campaign: "campaigns, hearing", handOver: "hands over to", move: "moves the slot to",
	confirm: "a member asks for a permit", resume: "the operator resumes", recovery: "the operator recovers",
	diskSnapshot: "has a snapshot taken", cut: "loses its link to", crash: "crashes", reboot: "reboots",
	emptyDisk: "restarts empty", lostNode: "is lost", oldDisk: "restarts on the snapshot", diskCopy: "gets a copy",
}
