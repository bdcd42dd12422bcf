package explore

import (
	"fmt"
	"strings"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file puts the events of a path into words.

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
	case e.variant && e.kind == straying:
		variant = ", as a copy"
	case e.variant && e.kind == vouching:
		variant = ", and settles the register"
	case e.variant:
		variant = ", which is revealed"
	}
	switch e.kind {
	case delivery:
		data := w.flights[w.nextFlight(e.at, quorum.NodeID(e.with))].frame.data
		return fmt.Sprintf("    %d>%s%s", e.with, w.name(e.at), strings.ReplaceAll(describeFrame(data), "*msg.", ""))
	case confirm, resume, recovery, growthEnd:
		return fmt.Sprintf("%s, with answers from %v", phrases[e.kind], w.names(machineSet(e.with)))
	case notice, cut, handOver, straying, strayDelivery, replacement:
		return fmt.Sprintf("%s %s %d%s", w.name(e.at), phrases[e.kind], e.with, variant)
	case noting:
		return fmt.Sprintf("%s takes a step toward the note %+v", w.name(e.at), absences[e.with])
	case reconnection:
		return fmt.Sprintf("%s %s %s", w.name(e.at), phrases[e.kind], w.name(machine(e.with)))
	case campaign:
		return fmt.Sprintf("%s %s %v%s", w.name(e.at), phrases[e.kind], w.names(machineSet(e.with)), variant)
	case move, resize, vacating:
		return fmt.Sprintf("%s %s %v", w.name(e.at), phrases[e.kind], nodeSet(e.with).ids())
	}
	return fmt.Sprintf("%s %s%s", w.name(e.at), phrases[e.kind], variant)
}

var phrases = [...]string{
	diskSync: "syncs", notice: "notices the end of its link to", reconnection: "connects to", ownerCheck: "checks its owner",
	staleRead: "reads", read: "reads", write: "writes", campaign: "campaigns, hearing", handOver: "hands over to", move: "moves the slot to",
	confirm: "a member asks for a permit", resume: "the operator resumes", recovery: "the operator recovers",
	diskSnapshot: "has a snapshot taken", cut: "loses its link to", crash: "crashes", reboot: "reboots",
	vouching: "has members vouch", tidying: "tidies", straying: "will be late to get the next frame from", strayDelivery: "gets the late frame from",
	emptyDisk: "restarts empty", lostNode: "is lost", oldDisk: "restarts on the snapshot", diskCopy: "gets a copy",
	resize: "changes the replicas, and moves the slot to", growthEnd: "the growth ends", vacating: "has the map vacate",
	oldVolume: "restarts on its snapshot from the first change", replacement: "has its name taken by",
}

func describeFrame(data []byte) (text string) {
	for e, body := range messages(data) {
		text += fmt.Sprintf(" %T@%d", body, e.Epoch)
	}
	return text
}
