package explore

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

// A world has billions of states, but they are combinations of far fewer states of single
// processes. So each of those is kept once, with the steps that have been taken from it. To take
// a new step, the process is started again and given the inputs that first led to that state.

// local is a state of one process.
type local struct {
	number uint32
	origin
	steps atomic.Pointer[step]
	disk  *disk
	view
}

// origin is how a state was first reached: by a start, or by an input to the state before.
type origin struct {
	boot   *boot
	before *local
	by     input
}

// view is what the search needs to know of a process.
type view struct {
	id          quorum.NodeID
	incarnation uint64
	past        past
	holding     paxos.Holding
	alwaysThree bool
	// members are those of the header held. doubted are the owner that it follows, and its suspects.
	members, doubted nodeSet
	owner            quorum.NodeID
	// epoch is that of its tenure, if it has one.
	epoch                                              uint32
	campaigning, preVoting, mayMove, reading, unsynced bool
	// states are those of the register and the header.
	states [2]state
	value  string
}

type state struct {
	firstBallot table.Ballot
	head        string
}

// step is an input's outcome. The steps from one state form a list.
type step struct {
	input
	other *step
	to    *local
	sent  []sending
	observations
	broken error
}

type sending struct {
	to    quorum.NodeID
	frame *frame
}

type frame struct {
	number uint32
	data   []byte
}

// disk stands for all lists of records that load to the same state.
type disk struct {
	number  uint32
	records []byte
	loaded  fingerprint
}

// past has a disk's earlier incarnations, oldest first, each as one rune.
type past string

func (p past) incarnations() (list []uint64) {
	for _, incarnation := range p {
		list = append(list, uint64(incarnation))
	}
	return list
}

// ranAs is the past that the disk has at its next reboot.
func (v *view) ranAs() past { return v.past + past(rune(v.incarnation)) }

type boot struct {
	id          quorum.NodeID
	incarnation uint64
	past        past
	disk        *disk
	old         bool
}

// library has all that has been met. It is safe for concurrent use.
type library struct {
	bounds  *Bounds
	numbers atomic.Uint32
	locals  catalogue[fingerprint, local]
	boots   catalogue[boot, local]
	frames  catalogue[string, frame]
	disks   catalogue[fingerprint, disk]
	files   catalogue[string, disk]
	plans   catalogue[string, plan]
}

type catalogue[K comparable, V any] struct {
	entries sync.Map
	size    atomic.Int64
}

// get returns the one value for a key. Create may be called for it more than once.
func (c *catalogue[K, V]) get(key K, create func() *V) *V {
	value, found := c.entries.Load(key)
	if !found {
		if value, found = c.entries.LoadOrStore(key, create()); !found {
			c.size.Add(1)
		}
	}
	return value.(*V)
}

func (lib *library) diskOf(records []byte) *disk {
	return lib.files.get(string(records), func() *disk {
		p := start(lib.bounds, 1, 0, "", records, false)
		loaded := p.fingerprint(p.loadedDraft)
		return lib.disks.get(loaded, func() *disk { return &disk{lib.numbers.Add(1), records, loaded} })
	})
}

func (lib *library) start(b boot) *local {
	return lib.boots.get(b, func() *local { return lib.localOf(b.start(lib.bounds), origin{boot: &b}) })
}

func (b *boot) start(bounds *Bounds) *process {
	return start(bounds, b.id, b.incarnation, b.past, b.disk.records, b.old)
}

func (lib *library) localOf(p *process, from origin) *local {
	d := lib.diskOf(p.disk)
	return lib.locals.get(p.fingerprint(d.loaded[:]), func() *local {
		return &local{number: lib.numbers.Add(1), origin: from, disk: d, view: p.view()}
	})
}

// step returns what an input does to a state.
func (lib *library) step(from *local, in input) *step {
	for s := from.steps.Load(); s != nil; s = s.other {
		if s.input == in {
			return s
		}
	}
	s := lib.run(from, in)
	for {
		if s.other = from.steps.Load(); from.steps.CompareAndSwap(s.other, s) {
			return s
		}
	}
}

func (lib *library) run(from *local, in input) (s *step) {
	s = &step{input: in, to: from}
	defer func() {
		if cause := recover(); cause != nil {
			s.broken = fmt.Errorf("node %d panics: %v", from.id, cause)
		}
	}()
	p := lib.replay(from)
	p.sent, p.observed = nil, observations{}
	p.step(in)
	s.to, s.observations = lib.localOf(p, origin{before: from, by: in}), p.observed
	s.broken = checkStep(&from.view, &s.to.view)
	for _, l := range p.sent {
		f := lib.frames.get(string(l.data), func() *frame { return &frame{lib.numbers.Add(1), l.data} })
		s.sent = append(s.sent, sending{l.to, f})
	}
	return s
}

func (lib *library) replay(to *local) *process {
	if to.before == nil {
		return to.boot.start(lib.bounds)
	}
	p := lib.replay(to.before)
	p.step(to.by)
	p.disk = to.disk.records
	return p
}

func (p *process) view() view {
	v := view{id: p.self.ID, incarnation: p.self.Incarnation, past: p.past, reading: p.read != nil, unsynced: len(p.node.Output.Records) > 0}
	for _, peer := range p.peers {
		if peer.Suspect {
			v.doubted.add(peer.ID)
		}
	}
	s := p.slot()
	if s == nil {
		return v
	}
	v.holding, v.campaigning, v.preVoting = s.Holding(), s.Campaigning(), p.preVoting
	v.value, v.alwaysThree = p.value(), s.Header().AlwaysThree
	for _, m := range s.Header().Members {
		v.members.add(m.Peer.ID)
	}
	if owner := s.Owner(); owner != nil && owner != p.self {
		v.owner = owner.ID
		v.doubted.add(owner.ID)
	}
	if l := s.Leader(); l != nil {
		v.epoch, v.mayMove = l.Epoch(), l.Serves() && l.HeaderChosen() && !s.Header().Joint()
	}
	for i, key := range [][]byte{registerKey, headerKey} {
		r := s.Registers().Get(key)
		v.states[i] = state{r.FirstBallot(), string(r.Head())}
	}
	return v
}

// active reports whether the process asks anything of others.
func (v *view) active() bool { return v.epoch != 0 || v.campaigning }
