// Package parttest is a rig for testing one of the engine's parts by itself. It has one node's
// clock, consensus and links, and plays that node's peers, which send nothing but heartbeats.
package parttest

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/link"
	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/link/liveness"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/delta"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// Step is the time that one step of the rig takes.
const Step = time.Millisecond

// Rig is node 1.
type Rig struct {
	testing.TB
	Clock  timing.Clock
	Limits limit.Limits
	Random *rand.Rand
	Node   *paxos.Node
	Links  *link.Set

	// A test connects its part by these. OnStep runs in each step, and OnTick before it when the timers are due.
	OnTick, OnStep func()
	OnEvent        func(*paxos.Event)
	OnLinkEvent    func(liveness.Event)
	// AfterSync takes the mail that awaits the disk. By default that is sent at once.
	AfterSync func(paxos.Mail)

	peers quorum.Directory
	fakes []*Peer
}

// Peer is a node that the rig plays.
type Peer struct {
	*quorum.Peer
	// Silent stops its heartbeats, which otherwise come in every step. They carry Flags, and show RoundTrip.
	Silent    bool
	Flags     frame.Flags
	RoundTrip time.Duration
	// Told has the flags of the last frame that it was sent.
	Told frame.Flags

	outbox *frame.Outbox
	mail   []Message
}

// Message is one that a peer has been sent.
type Message struct {
	msg.Envelope
	Body msg.Body
}

var startOfTime = time.Unix(1_800_000_000, 0)

// New returns a node with the default limits, and no slots or links.
func New(t testing.TB) *Rig {
	r := &Rig{TB: t, Limits: limit.Default(), Random: rand.New(rand.NewPCG(1, 2))}
	self := r.peers.Peer(1)
	self.Incarnation = 1
	page := delta.Limits{Records: r.Limits.PageRecords, Bytes: r.Limits.PageBytes, Parts: r.Limits.PageParts}
	r.Node = paxos.NewNode(self, &r.peers, paxos.Limits{Page: page}, r.Random)
	r.Node.Table.BucketRecords, r.Node.Boot = r.Limits.BucketRecords, 1
	r.Clock.Advance(time.Hour, startOfTime)
	r.Links = link.New(self, 1, &r.peers, &r.Clock, &r.Limits, r.Random)
	r.OnTick, r.OnStep, r.OnEvent, r.OnLinkEvent = func() {}, func() {}, func(*paxos.Event) {}, func(liveness.Event) {}
	r.AfterSync = func(m paxos.Mail) { r.Links.Outbox.SendEncoded(m.To, m.Data) }
	return r
}

// Connect begins a link to a node, whose incarnation and run are its id.
func (r *Rig) Connect(id quorum.NodeID) *Peer {
	p := &Peer{Peer: r.peers.Peer(id), RoundTrip: 100 * time.Microsecond}
	p.outbox = frame.NewOutbox(p.Peer, uint64(id))
	p.outbox.Open(r.Links.Self(), 1)
	r.fakes = append(r.fakes, p)
	r.Links.Up(id, uint64(id), uint64(id))
	r.Dispatch()
	return p
}

// Disconnect ends a peer's link.
func (r *Rig) Disconnect(p *Peer) {
	r.Links.Down(p.ID)
	r.Dispatch()
}

// Found makes a slot, and takes each member that has a link for the incarnation that its header names.
func (r *Rig) Found(slot uint16, members ...quorum.NodeID) *paxos.Slot {
	r.Node.Found(slot, members)
	s := r.Node.Slot(slot)
	for i := range s.Header().Members {
		if m := &s.Header().Members[i]; len(members) > 1 {
			m.Incarnation = m.Peer.Incarnation
		}
	}
	r.Dispatch()
	return s
}

// ServeAlone founds a slot of which the node is the only member, and has it take that over.
func (r *Rig) ServeAlone(slot uint16) *paxos.Leader {
	s := r.Found(slot, 1)
	s.Campaign(nil)
	r.Until("the node serves", func() bool { return s.Leader().Serves() })
	return s.Leader()
}

// Write proposes a register's next state.
func Write(l *paxos.Leader, key string, head []byte) {
	l.Propose(&table.Change{Key: []byte(key), Head: head}, table.HashOf([]byte(key)))
}

// Pass lets some time go by.
func (r *Rig) Pass(period time.Duration) {
	for range period / Step {
		r.step()
	}
}

// Until lets time go by until something holds, and returns how long that took.
func (r *Rig) Until(what string, holds func() bool) (took time.Duration) {
	r.Helper()
	for ; !holds(); took += Step {
		if took > 10*time.Second {
			r.Fatalf("it never happens that %s", what)
		}
		r.step()
	}
	return took
}

func (r *Rig) step() {
	now := r.Clock.Now + Step
	r.Clock.Advance(now, startOfTime.Add(now-time.Hour))
	r.Links.AgreeOnTime()
	for _, p := range r.fakes {
		if !p.Silent {
			r.heartbeat(p)
		}
	}
	if r.Clock.Awake >= r.Clock.NextTick {
		r.Clock.PlanIdleTick()
		r.Links.Tick()
		r.Dispatch()
		r.OnTick()
	}
	r.Node.EndBatch()
	r.Dispatch()
	r.OnStep()
	r.receiveOwn()
	r.flush()
}

func (r *Rig) heartbeat(p *Peer) {
	now := uint32(r.Clock.Now.Microseconds())
	prefix := frame.Prefix{Flags: p.Flags, Timestamp: now, Echo: now - uint32(p.RoundTrip.Microseconds()), Wall: r.Clock.OwnWall}
	if _, err := r.Links.Receive(p.ID, p.outbox.Pack(r.Links.Self(), prefix, false)); err != nil {
		r.Fatal(err)
	}
}

// Dispatch passes on the events and the mail that calls have left, as the engine does.
func (r *Rig) Dispatch() {
	out, detector := &r.Node.Output, r.Links.Liveness
	for _, e := range detector.Events {
		switch e.Kind {
		case liveness.Connected:
			r.Node.PeerConnected(e.Peer, e.Incarnation)
		case liveness.Silenced, liveness.Broken:
			r.Node.PeerDisconnected(e.Peer)
		}
		r.OnLinkEvent(e)
	}
	for i := 0; i < len(out.Events); i++ {
		e := out.Events[i]
		if e.Kind == paxos.HeaderChanged {
			r.Links.Befriend(e.Slot.Header())
		}
		r.OnEvent(&e)
	}
	detector.Events, out.Events = nil, nil
	for _, m := range out.Send {
		r.Links.Outbox.SendEncoded(m.To, m.Data)
	}
	for _, m := range out.AfterSync {
		r.AfterSync(m)
	}
	out.ClearMail()
}

func (r *Rig) receiveOwn() {
	r.Node.BeginFrame()
	for _, m := range r.decode(r.Links.Outbox.TakeOwn().Messages) {
		if err := r.Node.Step(r.Links.Self(), m.Envelope, m.Body); err != nil {
			r.Fatal(err)
		}
	}
	r.Dispatch()
}

func (r *Rig) flush() {
	r.Links.Flush()
	for _, f := range r.Links.Frames {
		for _, p := range r.fakes {
			if p.ID != f.To {
				continue
			}
			in, prefix, err := p.outbox.Unpack(r.Links.Self(), f.Data)
			if err != nil {
				r.Fatal(err)
			}
			p.Told, p.mail = prefix.Flags, append(p.mail, r.decode(in.Messages)...)
		}
	}
	r.Links.Frames = nil
}

func (r *Rig) decode(messages []byte) (list []Message) {
	for all := wire.NewReader(bytes.Clone(messages)); all.Len() > 0; {
		one := wire.NewReader(all.Bytes())
		e := msg.ReadEnvelope(&one)
		body, err := msg.NewDecoder().Body(e.Kind, &one)
		if err != nil {
			r.Fatal(err)
		}
		list = append(list, Message{e, body})
	}
	return list
}

// Take returns the messages of one kind that the peer has been sent, and forgets them.
func (p *Peer) Take(kind msg.Kind) (taken []Message) {
	var rest []Message
	for _, m := range p.mail {
		if m.Kind == kind {
			taken = append(taken, m)
		} else {
			rest = append(rest, m)
		}
	}
	p.mail = rest
	return taken
}
