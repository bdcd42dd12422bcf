package explore

import (
	"github.com/regrid/regrid/internal/server/cluster/rescue"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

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
	case straying:
		w.setAside(m, peer, e.variant)
	case strayDelivery:
		w.deliverStray()
	case tidying:
		w.tell(m, input{kind: inTidy})
	case vouching:
		w.vouch(m, e.variant)
	case diskSync:
		w.tell(m, input{kind: inSync})
	case notice, cut:
		w.disconnect(m, peer)
	case reconnection:
		w.connect(m, machine(e.with))
	case ownerCheck:
		w.tell(m, input{kind: inAskOwner})
	case staleRead:
		w.tell(m, input{kind: inStaleRead})
	case read:
		w.tell(m, input{kind: inRead})
	case write:
		w.writtenIn[w.used[writes]-1] = w.machines[m].epoch
		w.tell(m, input{kind: inWrite, number: uint64('a' + w.used[writes] - 1)})
	case campaign:
		w.campaign(m, machineSet(e.with), e.variant)
	case handOver:
		w.tell(m, input{kind: inHandOver, peer: peer})
	case move:
		w.move(m, nodeSet(e.with))
	case resize:
		w.resize(m, nodeSet(e.with))
	case growthEnd:
		w.grown, w.evident = true, w.evident&w.placement
	case vacating:
		w.vacated |= nodeSet(e.with)
	case noting:
		w.tell(m, input{kind: inNote, number: uint64(e.with)})
	case confirm:
		w.rescue(rescue.Survey.Confirm, machineSet(e.with))
	case resume:
		w.rescue(rescue.Survey.Resume, machineSet(e.with))
	case recovery:
		w.rescue(recoverOrDiscard, machineSet(e.with))
	default:
		w.strike(e)
	}
	keepsPairs := w.lib.bounds.Pairs != "" // That much is promised of any recovery.
	if w.mostInDoubt() && (e.kind == confirm || e.kind == recovery && !keepsPairs || w.allMayElect()) {
		w.futile = true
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
		w.tell(m, input{kind: inCampaign, number: uint64(w.lost), successors: w.successors})
	}
}

func (w *world) vouch(m machine, settle bool) {
	if w.tell(m, input{kind: inVouch}); settle {
		w.tell(m, input{kind: inSettle})
	}
}

func (w *world) move(m machine, target nodeSet) {
	w.placement, w.involved, w.vacated = target, w.involved|target, w.vacated&^target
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
		w.snapshot = snapshot{l.id, l.disk, l.ranAs()}
	case crash:
		w.restart(m, boot{id: l.id, incarnation: l.incarnation, past: l.past, disk: l.disk})
	case reboot:
		w.reboot(m, l.disk, l.ranAs(), false)
	case emptyDisk:
		w.harm(m, false)
		w.reboot(m, w.lib.diskOf(nil), "", true)
	case lostNode:
		w.harm(m, false)
		w.stop(m)
		w.lost.add(l.id)
	case replacement:
		w.successors[l.id-1] = e.with
	case oldDisk:
		w.harm(m, !e.variant)
		w.reboot(m, w.snapshot.disk, w.snapshot.ranAs, e.variant)
		w.snapshot = snapshot{}
	case oldVolume:
		w.harm(m, true)
		w.reboot(m, w.volumes[m].disk, w.volumes[m].ranAs(), false)
	case diskCopy:
		w.harm(m, !e.variant) // Until a copy is trusted, it is an old disk beside its original.
		spare := machine(w.lib.bounds.nodes() + int(w.used[copies]) - 1)
		w.machines[spare] = w.lib.start(boot{l.id, firstIncarnation(spare), l.ranAs(), l.disk, e.variant})
	}
}
