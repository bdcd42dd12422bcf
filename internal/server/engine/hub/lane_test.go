package hub

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/link/lane"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// pair is two linked hubs of one shard each. The first sends.
type pair struct {
	*testing.T
	hubs [2]*Hub
	now  time.Duration
	// lost, unless nil, picks frames of the first that do not arrive.
	lost func(frame []byte) bool
	// got has the messages of each input of the second, and delay the longest Delay among those.
	got   [][][]byte
	delay time.Duration
}

func newPair(t *testing.T) *pair {
	p, limits := &pair{T: t}, limit.Default()
	limits.BurstBytes = 8 << 10
	for i := range p.hubs {
		p.hubs[i] = New(Config{ID: quorum.NodeID(i + 1), Incarnation: 1, Run: 1, Layout: Layout{Shards: 1}, Limits: &limits})
		p.hubs[i].Up(quorum.NodeID(2-i), 1, 1)
	}
	return p
}

// step has a hub's shard take its inputs, and send some messages.
func (p *pair) step(i int, mail ...[]byte) {
	port := p.hubs[i].Port(0)
	inputs, messages := port.Begin(p.now, time.Time{})
	for _, in := range inputs {
		if port.Open(&in); in.Count > 0 {
			var copies [][]byte
			for _, m := range messages[:in.Count] {
				copies = append(copies, bytes.Clone(m))
			}
			p.got, p.delay, messages = append(p.got, copies), max(p.delay, in.Delay), messages[in.Count:]
		}
	}
	port.LetGo()
	for _, m := range mail {
		port.SendEncoded(port.Peer(quorum.NodeID(2-i)), m)
	}
	port.End(0, false)
}

// exchange makes so many round trips, of a millisecond each.
func (p *pair) exchange(trips int) {
	for range trips {
		p.now += time.Millisecond
		for _, h := range p.hubs {
			h.Advance(p.now, time.Time{}, 0)
		}
		for i, h := range p.hubs {
			for _, f := range h.Flush().Frames {
				if i == 0 && p.lost != nil && p.lost(f.Data) {
					continue
				}
				if err := p.hubs[1-i].Receive(h.cfg.ID, bytes.Clone(f.Data), nil); err != nil {
					p.Fatal(err)
				}
			}
		}
		p.step(1)
	}
}

func forwardOf(slot uint16, ticket, size int) []byte {
	return msg.Append(nil, slot, 1, &msg.Forward{Ticket: uint64(ticket), Op: bytes.Repeat([]byte{byte(ticket)}, size)})
}

func bySlot(inputs [][][]byte) map[uint16][][]byte {
	slots := map[uint16][][]byte{}
	for _, m := range slices.Concat(inputs...) {
		_, slot, _ := msg.Peek(m)
		slots[slot] = append(slots[slot], m)
	}
	return slots
}

func TestALaneKeepsEachSlotsOrder(t *testing.T) {
	for seed := range uint64(20) {
		p, rng := newPair(t), rand.New(rand.NewPCG(seed, 0))
		var sent [][][]byte
		for step := range 50 {
			mail := make([][]byte, rng.IntN(5))
			for i := range mail {
				mail[i] = forwardOf(uint16(rng.IntN(6)), 5*step+i, rng.IntN(1<<rng.IntN(18)))
			}
			sent = append(sent, mail)
			p.step(0, mail...)
			p.exchange(rng.IntN(3))
		}
		p.exchange(500)
		got := bySlot(p.got)
		for slot, want := range bySlot(sent) {
			if !slices.EqualFunc(got[slot], want, bytes.Equal) {
				t.Fatalf("seed %d: slot %d has %d of %d messages, or not in order", seed, slot, len(got[slot]), len(want))
			}
		}
	}
}

func TestSmallerMessagesPassAParcelWhichArrivesInOne(t *testing.T) {
	p := newPair(t)
	warning := msg.Append(nil, 1, 1, &msg.Warning{Key: []byte("k")})
	large, middling, small := forwardOf(1, 1, 1<<20), forwardOf(2, 2, 20<<10), forwardOf(3, 3, 10)
	p.step(0, warning, large)
	p.exchange(10)
	p.step(0, middling, small)
	p.exchange(200)
	want := [][][]byte{{small}, {middling}, {warning, large}}
	if !slices.EqualFunc(p.got, want, func(a, b [][]byte) bool { return slices.EqualFunc(a, b, bytes.Equal) }) {
		t.Errorf("%d inputs came, or not in that order", len(p.got))
	}
	if p.delay < 128*time.Millisecond {
		t.Errorf("128 bursts count as a delay of only %v", p.delay)
	}
}

// The parcels are of one size, and as many bytes are lost, so the next piece has the offset that the first parcel awaits.
func TestAParcelThatLacksAPieceIsLost(t *testing.T) {
	const pieces, burst = 8, 4 << 10
	p, count := newPair(t), 0
	p.hubs[0].cfg.Limits.BurstBytes = burst
	p.lost = func(frame []byte) bool {
		if len(frame) > burst {
			count++
		}
		return len(frame) > burst && count > 2 && count <= 2+pieces
	}
	const framing = 3
	size := pieces*burst - framing - (len(forwardOf(1, 0, 1<<15)) - 1<<15)
	for ticket := range 3 {
		p.step(0, forwardOf(1, ticket, size))
	}
	p.exchange(100)
	if got := bySlot(p.got)[1]; len(got) != 1 || !bytes.Equal(got[0], forwardOf(1, 2, size)) {
		t.Errorf("%d messages came, or not the last", len(got))
	}
}

func TestALaneThatIsNotReadJamsAndThenEndsItsLink(t *testing.T) {
	p := newPair(t)
	h, port := p.hubs[0], p.hubs[0].Port(0)
	h.LimitBacklogs(3 << 20)
	for i := range 5 {
		p.step(0, forwardOf(uint16(i), i, 1<<20))
		refused := h.Flush().Refused
		if ends := len(refused) == 1 && errors.Is(refused[0].Cause, lane.ErrBacklog); ends != (i == 4) || port.Jammed(port.Peer(2)) != (i > 0) {
			t.Fatalf("after value %d it refuses %v, and jammed is %v", i, refused, port.AnyJammed())
		}
	}
	h.Down(2)
	h.Up(2, 1, 1)
	p.step(0)
	if p.exchange(10); port.AnyJammed() || len(p.got) > 0 {
		t.Errorf("the next link has the parcels of the last")
	}
}

// The sender has fewer shards, so its batch spans two here.
func TestABatchIsAnsweredThoughAShardHasOnlyAStubOfIt(t *testing.T) {
	r := newRig(t)
	r.theirs.Send(r.self, 1, 0, &msg.Withheld{})
	r.theirs.Send(r.self, 0, 0, &msg.Withheld{})
	r.theirs.Send(r.self, 0, 0, &msg.EndBatch{Accepts: 2})
	r.receive()
	r.step(1, 0)
	r.step(2, 0)
	if frames := r.Flush().Frames; len(frames) != 1 || !bytes.Contains(frames[0].Data[frame.PrefixSize:], msg.Envelope{Kind: msg.KindBatchStored}.Append(nil)) {
		t.Errorf("it sends %v", frames)
	}
}
