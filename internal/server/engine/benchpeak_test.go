package engine

import (
	"context"
	"flag"
	"runtime/pprof"
	"strconv"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/op"
)

var peakRegisters = flag.Int("peak-registers", rigRegisters, "how many BenchmarkPeak has")

const (
	// A survivor's shard takes a third of peakStep calls in a step, and the rig's one shard stands for peakShards.
	peakStep, peakStepTakes = 45, 100 * time.Microsecond
	peakClients, peakHot    = 60_000, 3
	peakShards              = 4
	peakUser                = 77
)

// peakRig is the three nodes that `regrid bench peak` leaves of five, with its operations and the size of its steps.
type peakRig struct {
	*rig
	owners [Slots]uint8
	lanes  [peakClients]uint64
	// encoded has each kind of operation without its id, and frames the last that each node got from each other.
	encoded [len(peakOps)][]byte
	frames  [5][5][]byte
	// received is the time that the nodes took for what had come on their links, which is mostly their work as members.
	received time.Duration
}

// peakOps has a write for each of the four kinds of register, and then the read. A lease's token is 1 until it is released.
var peakOps = [...]op.Op{
	{Code: op.Add, Number: 1, Shape: op.VerdictNumber},
	{Code: op.Add, Number: 1, Max: 1000, Flags: op.HasMax, Shape: op.VerdictNumber},
	{Code: op.Set, Value: []byte("01234567"), Expiry: op.NoExpiry, Shape: op.Verdict},
	{Code: op.Renew, Token: 1, Millis: 300_000, Shape: op.Verdict},
	{Code: op.Acquire, Value: []byte("01234567"), Millis: 300_000, Shape: op.VerdictValue},
	{Code: op.Get, Shape: op.Versioned},
}

const peakRenew, peakAcquire, peakRead = 3, 4, 5

func newPeakRig(b *testing.B) *peakRig {
	g := &peakRig{rig: newEmptyRig(b, false, Slots)}
	for i := range silentNodes {
		g.nodes.kill(i)
	}
	for g.ownedBy(g.nodes[silentNodes:]) < Slots {
		g.rig.step(b)
	}
	g.settle(b)
	for i, n := range g.nodes[silentNodes:] {
		n.executor.SetRetryWindow(2*time.Minute, WindowChanges{})
		for slot := range g.owners {
			if n.paxos.Slot(uint16(slot)).Leader().Serves() {
				g.owners[slot] = uint8(silentNodes + i)
			}
		}
	}
	for i := range g.lanes {
		g.lanes[i] = laneOf(i)
	}
	for i := range peakOps {
		g.encoded[i] = peakOps[i].Append(nil)
	}
	for i := range *peakRegisters {
		kind := writeOf(i)
		if kind == peakRenew {
			kind = peakAcquire
		}
		r := g.request(i, kind)
		if g.batches[g.owners[r.Slot]] = append(g.batches[g.owners[r.Slot]], r); i%2000 == 0 {
			g.step(b, time.Millisecond)
		}
	}
	return g
}

func writeOf(register int) int {
	if register < peakHot {
		return 0
	}
	return register % 4
}

func (g *peakRig) request(register, kind int) *Request {
	if len(g.spare) == 0 {
		r := new(Request)
		r.Key, r.Op, r.Reply = r.Room.Key[:0], r.Room.Op[:0], r.Room.Reply[:0]
		g.spare = append(g.spare, r)
	}
	r := g.spare[len(g.spare)-1]
	g.spare = g.spare[:len(g.spare)-1]
	if r.Kind, r.Op = Read, append(r.Op[:0], g.encoded[kind]...); kind != peakRead {
		g.calls++
		id := op.ID{Lane: g.lanes[g.calls%peakClients], Time: rigEpoch.UnixMicro() + g.now.Microseconds(), Form: op.Acking, User: peakUser}
		r.Kind, r.Op = WriteOnce, op.AppendWithID(r.Op[:0], id, g.encoded[kind])
	}
	r.Key = strconv.AppendInt(append(r.Key[:0], "ubench:promo:"...), int64(register), 10)
	r.Slot = keyslot.Of(r.Key[1:])
	return r
}

func (g *peakRig) step(b *testing.B, takes time.Duration) {
	g.now += takes
	for i := silentNodes; i < len(g.nodes); i++ {
		n, began := g.nodes[i], time.Now()
		n.Advance(g.now, rigEpoch.Add(g.now))
		g.received += time.Since(began)
		n.SubmitAll(g.batches[i])
		g.batches[i] = g.batches[i][:0]
		ready := n.Flush()
		for _, frame := range ready.Frames {
			copied := &g.frames[frame.To-1][i]
			*copied, g.peerBytes = append((*copied)[:0], frame.Data...), g.peerBytes+len(frame.Data)
			if err := g.nodes[frame.To-1].Links.Receive(n.cfg.ID, *copied, nil); err != nil {
				b.Fatal(err)
			}
		}
		for _, r := range ready.Done {
			if r.Status != OK {
				b.Fatalf("status %d", r.Status)
			}
		}
		g.spare, g.done = append(g.spare, ready.Done...), g.done+len(ready.Done)
		if c := n.nextCommit(); c != nil {
			g.store(i, c)
			n.File.Stored()
		}
	}
}

// drive takes so many rounds of steps. Of a hundred calls, so many write, and so many go to the hot registers. Those
// gather for a round, as one shard's do. The first takes five times as many as each other, through any node.
func (g *peakRig) drive(b *testing.B, rounds, writes, hot int) {
	call := func(register int) {
		kind := peakRead
		if g.random.IntN(100) < writes {
			kind = writeOf(register)
		}
		r := g.request(register, kind)
		via := int(g.owners[r.Slot])
		if register == 0 {
			via = silentNodes + g.random.IntN(len(g.nodes)-silentNodes)
		}
		g.batches[via] = append(g.batches[via], r)
	}
	for range rounds {
		for range peakShards * peakStep * hot / 100 {
			call(max(g.random.IntN(peakHot+4)-4, 0))
		}
		for range peakShards {
			for range peakStep * (100 - hot) / 100 {
				call(peakHot + g.random.IntN(*peakRegisters-peakHot))
			}
			g.step(b, peakStepTakes)
		}
	}
}

// BenchmarkPeak times all three survivors' engines. Their samples in a profile have the label "load".
func BenchmarkPeak(b *testing.B) {
	const rounds = 250
	g := newPeakRig(b)
	g.drive(b, *peakRegisters/400, 50, 31)
	for _, load := range []struct {
		name        string
		writes, hot int
	}{{"mix", 50, 31}, {"writes", 100, 0}, {"reads", 0, 0}, {"hot", 50, 100}} {
		b.Run(load.name, func(b *testing.B) {
			pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("load", load.name)))
			g.done, g.diskBytes, g.peerBytes, g.received = 0, 0, 0, 0
			for b.Loop() {
				g.drive(b, rounds, load.writes, load.hot)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(b.Elapsed())/float64(g.done), "ns/request")
			b.ReportMetric(float64(g.received)/float64(g.done), "links-ns/request")
			b.ReportMetric(float64(g.diskBytes)/float64(g.done), "disk-B/request")
			b.ReportMetric(float64(g.peerBytes)/float64(g.done), "peer-B/request")
		})
	}
}
