package engine

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/delta"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// add sends writes that leave about 300 bytes of receipts.
func (g *slotRig) add(via int, key string) {
	for i := range int64(11) {
		id := op.ID{Lane: g.random.Uint64(), Time: testEpoch.Add(g.now).UnixMicro() + i}
		add := op.Op{Code: op.Add, Shape: op.VerdictNumber, Number: 1, ID: id}
		g.nodes[via].Submit(&Request{Kind: WriteOnce, Key: []byte(key), Op: add.Append(nil)})
	}
}

// fill adds about one pack of receipts in each step.
func (g *slotRig) fill(key string, steps int) {
	for range steps {
		g.add(g.owner(), key)
		g.step()
	}
}

// contents describes what counts of a node's slot.
func contents(n *host) (records []table.Change) {
	if n.paxos.Slot(0) == nil {
		return nil
	}
	registers := n.paxos.Slot(0).Registers()
	registers.Walk(0, table.End, func(r table.Record) bool {
		if r.Live() {
			records = append(records, table.Change{Key: bytes.Clone(r.Key()), FirstBallot: r.FirstBallot(), Head: bytes.Clone(r.Head()), Sum: registers.Parts(r).Sum()})
		}
		return true
	})
	return records
}

func (g *slotRig) expectAlike(a, b *host) {
	if !slices.EqualFunc(contents(a), contents(b), func(x, y table.Change) bool { return bytes.Equal(x.Append(nil), y.Append(nil)) }) {
		g.Fatalf("node %d holds %v\nnode %d holds %v", a.cfg.ID, contents(a), b.cfg.ID, contents(b))
	}
}

func (g *slotRig) expectOnlyPages() {
	if g.largest > 4*testPage {
		g.Errorf("a frame or commit had %d bytes, with pages of %d", g.largest, testPage)
	}
}

func TestALargeRegisterIsCaughtUpInPagesWhileItIsWritten(t *testing.T) {
	g := newSlotRig(t)
	owner := g.owner()
	away := (owner + 1) % 3
	g.nodes.kill(away)
	g.fill("uhot", 2000)
	g.start(away)
	g.until("the member is caught up", func() bool {
		g.add(owner, "uhot")
		return g.whole()
	})
	g.until("all is chosen", func() bool { return g.nodes[owner].leader().Idle() })
	g.expectAlike(g.nodes[owner], g.load(away))
	g.expectOnlyPages()
}

// lagging returns a rig whose owner has died, and the two that are left: one has just
// come back, and lacks what so many steps have added to two registers.
func lagging(t *testing.T, steps int) (g *slotRig, holder, laggard int) {
	g = newSlotRig(t)
	owner := g.owner()
	holder, laggard = (owner+1)%3, (owner+2)%3
	g.fill("uhot", 2000)
	g.nodes.kill(laggard)
	g.fill("uhot", steps)
	g.fill("uwarm", steps)
	g.nodes.kill(owner)
	g.start(laggard)
	g.step()
	return g, holder, laggard
}

// campaign has one node campaign before any other.
func (g *slotRig) campaign(i int) {
	g.until("the node has its promises", func() bool {
		promised := true
		for k, n := range g.nodes {
			if n == nil {
				continue
			}
			s := n.paxos.Slot(0)
			if k != i && s.Campaigning() {
				s.GiveUp()
			} else if k == i && !s.Campaigning() {
				s.Campaign(nil)
			}
			n.dispatch()
			promised = promised && s.Owner() != nil && s.Owner().ID == NodeID(i+1)
		}
		return promised
	})
}

func TestATakeoverFetchesLargeRegistersInPages(t *testing.T) {
	g, holder, laggard := lagging(t, 1000)
	g.nodes[holder].Drain() // so that it does not keep the slot
	g.until("the holder is known to be unfit", func() bool {
		return !g.nodes[laggard].links.Health.Fit(g.nodes[laggard].links.Peer(NodeID(holder + 1)))
	})
	g.campaign(laggard)
	g.until("the laggard serves", func() bool { return g.owner() == laggard })
	g.expectAlike(g.nodes[holder], g.load(laggard))
	g.expectOnlyPages()
}

func TestACandidateThatLacksMuchLeavesTheSlotToTheHolder(t *testing.T) {
	g, holder, laggard := lagging(t, 1000)
	g.campaign(laggard)
	g.until("the slot is served", func() bool { return g.owner() >= 0 })
	if g.owner() != holder {
		t.Errorf("node %d serves, and node %d has the registers", g.owner(), holder)
	}
}

func TestATakeoverCostsWhatChanged(t *testing.T) {
	g, holder, laggard := lagging(t, 2)
	g.campaign(laggard)
	g.sent = 0
	g.until("the laggard serves", func() bool { return g.owner() == laggard })
	g.expectAlike(g.nodes[holder], g.nodes[laggard])
	if g.sent > testPage {
		t.Errorf("%d bytes were sent for 4 packs out of 2,000", g.sent)
	}
}

// copySource plays an owner that a member copies registers from.
type copySource struct {
	*slotRig
	registers table.Slot
	ballot    table.Ballot
}

func (s *copySource) next() table.Ballot {
	s.ballot.Seq++
	return s.ballot
}

// churn adds and drops a few random parts of a register.
func (s *copySource) churn(key []byte) table.Change {
	c := table.Change{Key: key}
	s.registers.Parts(s.registers.Get(key)).Ascend(table.Ballot{}, func(part table.Part) bool {
		if s.random.IntN(12) == 0 {
			c.Drop = append(c.Drop, part.ID)
		}
		return true
	})
	for range s.random.IntN(3) {
		c.Add = append(c.Add, table.Part{ID: s.next(), Data: make([]byte, 1+s.random.IntN(200))})
	}
	c.FirstBallot = s.next()
	s.registers.Propose(&c, table.When{})
	return c
}

// tell gives the member a message, and returns its answer.
func (s *copySource) tell(body msg.Body) (answer msg.Body) {
	n, decoder := s.nodes[0], msg.NewDecoder()
	decode := func(data []byte) (msg.Envelope, msg.Body) {
		r := wire.NewReader(bytes.Clone(data))
		e := msg.ReadEnvelope(&r)
		body, err := decoder.Body(e.Kind, &r)
		if err != nil {
			s.Fatal(err)
		}
		return e, body
	}
	e, body := decode(msg.Append(nil, 0, 1, body))
	if accept, ok := body.(*msg.Accept); ok {
		accept.Hash = table.HashOf(accept.State.Key)
	}
	if err := n.paxos.Step(n.links.Peer(2), e, body); err != nil {
		s.Fatal(err)
	}
	for _, mail := range slices.Concat(n.paxos.Output.Send, n.paxos.Output.AfterSync) {
		_, answer = decode(mail.Data)
	}
	n.dispatch()
	return answer
}

func (s *copySource) repair(c table.Change, left delta.IDSpan) {
	c.Ballot = s.next()
	s.tell(&msg.Repair{Page: msg.Page{State: msg.State{Change: c}, Left: left}})
}

// sendPage offers the member a register, and answers what it wants of it.
func (s *copySource) sendPage(key []byte, limits delta.Limits) {
	at := table.PositionOf(key)
	page := delta.List(&s.registers, table.Ballot{}, delta.Span{From: at, To: at + 1}, limits)
	for _, w := range s.tell(&msg.Offer{Seq: s.next().Seq, Page: page}).(*msg.Wants).Wants {
		var c table.Change
		left := w.Supply(&s.registers, &c, limits)
		s.repair(c, left)
	}
}

// A node may crash after any commit. Its disk must then give just the states that it
// held, wherever the window of commits and the carry stand in a draft's life.
func TestEveryCommitOfACopyLoadsAsWhatWasHeld(t *testing.T) { loadEveryCommitOfACopy(t, 1, false) }

func TestEveryCommitLoadsAsWhatWasHeldWithSomeDraftsInMemory(t *testing.T) {
	loadEveryCommitOfACopy(t, 2, true)
}

func loadEveryCommitOfACopy(t *testing.T, seed uint64, tight bool) {
	g := &slotRig{nodes: make(mesh, 3), T: t, limits: DefaultLimits(), random: rand.New(rand.NewPCG(seed, 0))}
	g.limits.PageBytes, g.limits.PageParts, g.limits.KeptBytes, g.limits.BlockBytes = 150, 6, 0, 1
	source := &copySource{slotRig: g, registers: g.load(1).paxos.Table.NewSlot(), ballot: table.Ballot{Epoch: 1}}
	g.nodes[0] = g.load(0)
	installs, key := 0, []byte("ua")
	for range 20_000 {
		source.tell(&msg.Confirm{})
		n := g.nodes[0]
		registers := n.paxos.Slot(0).Registers()
		switch draw := g.random.IntN(100); {
		case draw < 1:
			g.nodes[0] = g.load(0)
		case draw < 2: // The register has no record when its next draft begins.
			source.repair(table.Change{Key: key, Removed: true}, delta.IDSpan{})
			source.tell(&msg.Sweep{Seq: source.next().Seq, Digest: registers.Digest()})
		case draw < 5:
			key = []byte{UserSpace, byte('a' + g.random.IntN(3))}
		case draw < 15: // The accept is missed.
			source.churn(key)
		case draw < 30:
			c := source.churn(key)
			c.Ballot = source.next()
			source.tell(&msg.Accept{State: msg.State{Change: c}})
		case draw < 65:
			if tight {
				n.paxos.DiskToFork, n.paxos.DiskAtOnce = g.random.IntN(2)<<30, 1<<30
			}
			drafted := registers.Draft().For(key)
			source.sendPage(key, delta.Limits{Records: 1, Bytes: g.limits.PageBytes, Parts: g.limits.PageParts})
			if drafted && registers.Draft() == nil {
				installs++
			}
		default:
			n.disk.Flush()
			g.store(0, n.nextCommit())
			g.expectAlike(n, g.load(0))
		}
	}
	if installs < 100 {
		t.Errorf("only %d drafts were installed", installs)
	}
}

func TestATakeoverHasTimeForAsLongAsItsMajorityTakesPages(t *testing.T) {
	g, holder, laggard := lagging(t, 1000)
	g.campaign(holder)
	epoch, began := g.nodes[holder].paxos.Slot(0).Promise(), g.now
	g.until("the holder serves", func() bool {
		g.delayed[laggard][holder] = g.now%g.limits.Suspicion != 0
		return g.owner() == holder
	})
	if took, now := g.now-began, g.nodes[holder].leader().Epoch(); took < timing.GiveUpAfter || now != epoch {
		t.Errorf("after %v it serves epoch %d, not %d", took, now, epoch)
	}
}
