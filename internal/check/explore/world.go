package explore

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/wire"
)

// nodeSet has bit i for the node with id i+1.
type nodeSet uint8

func allNodes(b *Bounds) nodeSet            { return 1<<b.nodes() - 1 }
func (s nodeSet) has(id quorum.NodeID) bool { return s&(1<<(id-1)) != 0 }
func (s *nodeSet) add(id quorum.NodeID)     { *s |= 1 << (id - 1) }
func (s nodeSet) size() int                 { return bits.OnesCount8(uint8(s)) }

func (s nodeSet) ids() (ids []quorum.NodeID) {
	for id := quorum.NodeID(1); id <= maxMachines; id++ {
		if s.has(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// machine is an index of world.machines. Node i+1 starts on machine i, and copies come after all nodes.
type machine uint8

// end is one end of a link: none, broken, or open and the other end's machine.
type end uint8

const (
	noLink end = iota
	// broken says that the other end is gone, which this one has yet to notice. Frames that were
	// on their way may still come.
	broken
	open
)

// flight is a frame on its way.
type flight struct {
	to    machine
	from  uint8
	frame *frame
}

func (f flight) link() int { return int(f.to)<<8 | int(f.from) }

// world is a state of the search. It is copied for each event.
type world struct {
	// machines has nil for one that is gone, or a copy that has not started.
	machines [maxMachines]*local
	// ends is indexed by a machine, and then by its peer's id.
	ends [maxMachines][maxMachines + 1]end
	// flights are sorted by link, and in each link oldest first.
	flights []flight
	stray   stray
	used    [budgets]uint8

	// placement is where the slot should be, and involved the nodes that it has ever named.
	placement, involved, lost nodeSet
	// vacated are the nodes that the map knows to be no members.
	vacated    nodeSet
	successors successors
	snapshot   snapshot
	// plan has the permits that were last given out.
	plan *plan
	resizing
	harms
	history

	// futile marks a state that leads nowhere new, and fault one that breaks an invariant.
	futile bool
	fault  error
	lib    *library
}

// stray is a frame that has left its link's queue. It may arrive whenever the same two runs have a link.
type stray struct {
	flight
	sender machine
}

type snapshot struct {
	id    quorum.NodeID
	disk  *disk
	ranAs past
}

// copyFrom reuses the world's memory.
func (w *world) copyFrom(other *world) {
	flights := w.flights[:0]
	*w = *other
	w.flights = append(flights, other.flights...)
}

// encode appends what tells the state from all others.
func (w *world) encode(dst []byte) []byte {
	number := binary.LittleEndian.AppendUint32
	for m, l := range w.machines {
		if l != nil {
			dst = number(append(dst, byte(m)), l.number)
			for _, e := range w.ends[m] {
				dst = append(dst, byte(e))
			}
		}
	}
	dst = append(dst, maxMachines, byte(len(w.flights)))
	for _, f := range w.flights {
		dst = number(append(dst, byte(f.to), f.from), f.frame.number)
	}
	if dst = append(dst, w.stray.from); w.stray.from != 0 {
		dst = number(append(dst, byte(w.stray.to), byte(w.stray.sender)), w.stray.frame.number)
	}
	dst = w.resizing.encode(append(dst, w.used[:]...))
	dst = append(dst, w.successors[:]...)
	dst = append(dst, byte(w.placement), byte(w.involved), byte(w.lost), byte(w.vacated), byte(w.hidden), byte(w.evident), byte(w.snapshot.id))
	if w.snapshot.id != 0 {
		dst = wire.AppendBytes(number(dst, w.snapshot.disk.number), []byte(w.snapshot.ranAs))
	}
	var plan uint32
	if w.plan != nil {
		plan = w.plan.number
	}
	return w.history.encode(number(dst, plan))
}

// tell gives a machine an input, and sends off what comes of it.
func (w *world) tell(m machine, in input) {
	s := w.lib.step(w.machines[m], in)
	w.machines[m] = s.to
	for _, out := range s.sent {
		if e := w.ends[m][out.to]; e >= open {
			f := flight{machine(e - open), uint8(s.to.id), out.frame}
			i := len(w.flights)
			for i > 0 && w.flights[i-1].link() > f.link() {
				i--
			}
			w.flights = slices.Insert(w.flights, i, f)
		}
	}
	w.futile = w.futile || s.futile
	if w.fault == nil {
		w.fault = w.check(s)
	}
}

func (w *world) deliver(m machine, from quorum.NodeID) {
	i := w.nextFlight(m, from)
	f := w.flights[i]
	w.flights = slices.Delete(w.flights, i, i+1)
	w.tell(m, input{kind: inFrame, peer: from, frame: f.frame})
}

// setAside makes a link's next frame a stray, or a copy of it.
func (w *world) setAside(m machine, from quorum.NodeID, copied bool) {
	i := w.nextFlight(m, from)
	w.stray = stray{w.flights[i], machine(w.ends[m][from] - open)}
	if !copied {
		w.flights = slices.Delete(w.flights, i, i+1)
	}
}

func (w *world) deliverStray() {
	f := w.stray
	w.stray = stray{}
	w.tell(f.to, input{kind: inFrame, peer: quorum.NodeID(f.from), frame: f.frame})
}

func (w *world) nextFlight(to machine, from quorum.NodeID) int {
	return slices.IndexFunc(w.flights, func(f flight) bool { return f.to == to && f.from == uint8(from) })
}

// closeEnd drops one end of a link, with the frames that were on their way to it.
func (w *world) closeEnd(m machine, peer quorum.NodeID) {
	if e := w.ends[m][peer]; e >= open {
		w.ends[e-open][w.machines[m].id] = broken
	}
	w.ends[m][peer] = noLink
	w.flights = slices.DeleteFunc(w.flights, func(f flight) bool { return f.to == m && f.from == uint8(peer) })
}

func (w *world) disconnect(m machine, peer quorum.NodeID) {
	if w.ends[m][peer] != noLink {
		w.closeEnd(m, peer)
		w.tell(m, input{kind: inDisconnect, peer: peer})
	}
}

func (w *world) linked(a, b machine) bool { return w.ends[a][w.machines[b].id] == open+end(b) }

// connect makes a new link, in place of any that either machine has with the other's id.
func (w *world) connect(a, b machine) {
	first, second := w.machines[a], w.machines[b]
	w.disconnect(a, second.id)
	w.disconnect(b, first.id)
	w.ends[a][second.id], w.ends[b][first.id] = open+end(b), open+end(a)
	w.tell(a, input{kind: inConnect, peer: second.id, number: second.incarnation})
	w.tell(b, input{kind: inConnect, peer: first.id, number: first.incarnation})
}

// stop ends a machine's process. Being down for a while is the same as having no links.
func (w *world) stop(m machine) {
	for peer := range w.ends[m] {
		w.closeEnd(m, quorum.NodeID(peer))
	}
	if w.stray.to == m || w.stray.sender == m {
		w.stray = stray{}
	}
	w.machines[m] = nil
}

func (w *world) restart(m machine, b boot) {
	w.stop(m)
	w.machines[m] = w.lib.start(b)
}

// reboot draws a new incarnation: each machine counts up in a range of its own.
func (w *world) reboot(m machine, d *disk, ranAs past, old bool) {
	w.restart(m, boot{w.machines[m].id, w.machines[m].incarnation + 1, ranAs, d, old})
}

func firstIncarnation(m machine) uint64 { return 100 * (uint64(m) + 1) }
