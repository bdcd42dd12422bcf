// Package parttest is a rig for testing one of the engine's parts by itself. It has one node's
// clock, consensus and links, and plays that node's peers, which send nothing but heartbeats.
package parttest

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/hub"
	"github.com/regrid/regrid/internal/server/engine/limit"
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
	Clock  *timing.Clock
	Limits limit.Limits
	Random *rand.Rand
	Node   *paxos.Node
	Links  *hub.Port
	// Dials counts the links that have been asked for.
	Dials int

	// A test connects its part by these. OnStep runs in each step, and OnTick before it when the timers are due.
	OnTick, OnStep func()
	OnEvent        func(*paxos.Event)
	OnLinkEvent    func(liveness.Event)
	// Commits returns the last that the node needs, and the last that is durable. By default no mail awaits any.
	Commits func() (needed, durable uint64)

	hub   *hub.Hub
	now   time.Duration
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

	outbox   *frame.Outbox
	mail     []Message
	parity   uint32
	unechoed bool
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
	r.hub = hub.New(hub.Config{ID: 1, Incarnation: 1, Run: 1, Layout: hub.Layout{Shards: 1}, Limits: &r.Limits})
	r.Links = r.hub.Port(0)
	r.Clock = &r.Links.Clock
	page := delta.Limits{Records: r.Limits.PageRecords, Bytes: r.Limits.PageBytes, Parts: r.Limits.PageParts}
	r.Node = paxos.NewNode(r.Links.Self(), &r.Links.Peers, paxos.Limits{Page: page}, r.Random)
	r.Node.Table.BucketRecords, r.Node.Boot = r.Limits.BucketRecords, 1
	r.Links.Begin(time.Hour, startOfTime)
	r.OnTick, r.OnStep, r.OnEvent, r.OnLinkEvent = func() {}, func() {}, func(*paxos.Event) {}, func(liveness.Event) {}
	r.Commits = func() (needed, durable uint64) { return 0, 0 }
	return r
}

// Connect begins a link to a node, whose incarnation and run are its id.
func (r *Rig) Connect(id quorum.NodeID) *Peer {
	p := &Peer{Peer: r.Links.Peer(id), RoundTrip: 100 * time.Microsecond}
	p.outbox = frame.NewOutbox(p.Peer, uint64(id))
	p.outbox.Open(r.Links.Self(), 1)
	r.fakes = append(r.fakes, p)
	r.hub.Up(id, uint64(id), uint64(id))
	r.takeIn()
	return p
}

// Disconnect ends a peer's link.
func (r *Rig) Disconnect(p *Peer) {
	r.hub.Down(p.ID)
	r.takeIn()
}

// SetJams names the peers whose links are jammed.
func (r *Rig) SetJams(ids []quorum.NodeID) {
	r.hub.SetJams(ids)
	r.takeIn()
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

// Pause keeps the node from running for some time.
func (r *Rig) Pause(period time.Duration) {
	r.now += period
	r.step()
}

// SetRoster names the cluster's nodes.
func (r *Rig) SetRoster(ids ...quorum.NodeID) { r.hub.SetRoster(ids) }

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
	_, durable := r.Commits()
	r.now += Step
	r.hub.Advance(time.Hour+r.now, startOfTime.Add(r.now), durable)
	for _, p := range r.fakes {
		if !p.Silent {
			r.Hear(p)
		}
	}
	r.hub.Tick()
	r.takeIn()
	if r.Clock.Awake >= r.Clock.NextTick {
		r.Clock.PlanIdleTick()
		r.Links.Tick()
		r.OnTick()
	}
	r.Node.EndBatch()
	r.Dispatch()
	r.OnStep()
	r.stepOwn(r.Links.TakeOwn())
	needed, _ := r.Commits()
	r.Links.End(needed, false)
	r.takeIn()
	r.flush()
}

// Hear has a frame come from a peer, with some messages for the hub.
func (r *Rig) Hear(p *Peer, messages ...msg.Body) {
	for _, body := range messages {
		p.outbox.Send(r.Links.Self(), 0, 0, body)
	}
	if p.unechoed { // An echo's shift shows that a frame has been read.
		p.parity, p.unechoed = 1-p.parity, false
	}
	now := uint32((time.Hour + r.now).Microseconds())
	prefix := frame.Prefix{Flags: p.Flags, Timestamp: now, Echo: now - uint32(p.RoundTrip.Microseconds()) - p.parity, Wall: startOfTime.Add(r.now).UnixMicro()}
	if err := r.hub.Receive(p.ID, p.outbox.Pack(r.Links.Self(), prefix, false), nil); err != nil {
		r.Fatal(err)
	}
}

// takeIn handles what the hub has for the shard.
func (r *Rig) takeIn() {
	inputs, own := r.Links.Begin(time.Hour+r.now, startOfTime.Add(r.now))
	for i := range inputs {
		if in := &inputs[i]; r.Links.Open(in) && in.Kind == hub.Link {
			r.onLinkEvent(liveness.Event{Kind: in.Event, Peer: in.From, Incarnation: in.Incarnation})
		}
	}
	r.stepOwn(own)
	r.Links.LetGo()
}

func (r *Rig) onLinkEvent(e liveness.Event) {
	switch e.Kind {
	case liveness.Connected:
		r.Node.PeerConnected(e.Peer, e.Incarnation)
	case liveness.Silenced, liveness.Broken:
		r.Node.PeerDisconnected(e.Peer)
	}
	r.OnLinkEvent(e)
}

// Dispatch passes on the events and the mail that calls have left, as the engine does.
func (r *Rig) Dispatch() {
	out := &r.Node.Output
	for i := 0; i < len(out.Events); i++ {
		e := out.Events[i]
		if e.Kind == paxos.HeaderChanged {
			r.Links.Befriend(e.Slot.Header())
		}
		r.OnEvent(&e)
	}
	out.Events = nil
	for _, m := range out.Send {
		r.Links.SendEncoded(m.To, m.Data)
	}
	for _, m := range out.AfterSync {
		r.Links.SendAfterSync(m.To, m.Data)
	}
	out.ClearMail()
}

func (r *Rig) stepOwn(messages [][]byte) {
	for _, data := range messages {
		m := r.decode(data)
		if err := r.Node.Step(r.Links.Self(), m.Envelope, m.Body); err != nil {
			r.Fatal(err)
		}
	}
	r.Dispatch()
}

func (r *Rig) flush() {
	ready := r.hub.Flush()
	r.Dials += len(ready.Dial)
	for _, f := range ready.Frames {
		for _, p := range r.fakes {
			if p.ID == f.To {
				r.deliver(p, f.Data)
			}
		}
	}
}

func (r *Rig) deliver(to *Peer, data []byte) {
	in, prefix, err := to.outbox.Unpack(r.Links.Self(), data)
	if err != nil {
		r.Fatal(err)
	}
	to.Told, to.unechoed = prefix.Flags, true
	for all := wire.NewReader(in.Messages); all.Len() > 0; {
		to.mail = append(to.mail, r.decode(all.Bytes()))
	}
}

func (r *Rig) decode(message []byte) Message {
	one := wire.NewReader(bytes.Clone(message))
	e := msg.ReadEnvelope(&one)
	body, err := msg.NewDecoder().Body(e.Kind, &one)
	if err != nil {
		r.Fatal(err)
	}
	return Message{e, body}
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
