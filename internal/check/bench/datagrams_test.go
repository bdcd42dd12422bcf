//go:build linux

package bench

import (
	"bytes"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/resp"
)

// fakePort is the UDP side of a fake. The fake's lock guards it.
type fakePort struct {
	// alter, if set, may change a reply. It returns how many copies to send.
	alter func(node int, r *datagram.Reply) (copies int)

	keyring *datagram.Keyring
	began   time.Time
	// keys has the ticket's key of each address from which a command has come, for each node.
	keys [fakeNodes]map[string]datagram.Key
}

// listen opens a node's ports. The kernel picks one that is free for TCP, which may be taken for UDP.
func (f *fake) listen(t *testing.T, node int) net.Listener {
	for {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		if f.port == nil {
			return listener
		}
		if socket, err := net.ListenPacket("udp", listener.Addr().String()); err == nil {
			t.Cleanup(func() { socket.Close() })
			f.port.keys[node] = map[string]datagram.Key{}
			go f.servePackets(node, socket)
			return listener
		}
	}
}

func withDatagrams(t *testing.T, behave behaviour, alter func(int, *datagram.Reply) int) *fake {
	keyring, err := datagram.NewKeyring(datagram.NewSecret(), datagram.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	return (&fake{behave: behave, port: &fakePort{alter: alter, keyring: keyring, began: time.Now()}}).start(t, nil)
}

func (f *fake) servePackets(node int, socket net.PacketConn) {
	filter, buffer := datagram.NewFilter(1<<20), make([]byte, datagram.MaxSize)
	for {
		size, from, err := socket.ReadFrom(buffer)
		if err != nil {
			return
		}
		var r datagram.Request
		if f.port.keyring.OpenRequest(buffer[:size], &r) != nil {
			continue
		}
		reply, copies := f.answerPacket(node, from, filter, &r)
		packet := datagram.AppendReply(nil, &r.Nonce, &reply, size)
		new(datagram.Sealer).Seal([]datagram.Unsealed{{Packet: packet, Key: *r.ReplyKey()}})
		for range copies {
			_, _ = socket.WriteTo(packet, from) // It may be lost.
		}
	}
}

func (f *fake) answerPacket(node int, from net.Addr, filter *datagram.Filter, r *datagram.Request) (reply datagram.Reply, copies int) {
	now := time.Since(f.port.began)
	reply = datagram.Reply{Status: datagram.Restamp, Stamp: filter.Stamp(now)}
	if len(r.Command) == 0 {
		reply.Status = datagram.Probed
	} else if filter.Take(r, now) == datagram.Fresh {
		command, _ := resp.NewReader(bytes.NewReader(r.Command)).Read() // The test fails on a bad one.
		reply.Status, reply.Body = datagram.Answered, f.answer(node, wordsOf(command))
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(r.Command) > 0 {
		f.port.keys[node][from.String()] = *r.ReplyKey()
	}
	// The run's first probe only chooses the transport.
	if f.port.alter == nil || len(f.port.keys[node]) == 0 {
		return reply, 1
	}
	return reply, f.port.alter(node, &reply)
}

func TestDatagramsAreTheDefaultWhereTheyServe(t *testing.T) {
	for _, c := range []struct {
		flags   string
		tickets bool
		want    string
	}{
		{"rush --rate 200", true, udp},
		{"cas", true, udp},
		{"rush --rate 200", false, tcp},
		{"rush --rate 200 --transport tcp", true, tcp},
		{"rush --rate 200 --route fixed", true, tcp},
		{"rush --rate 200 --pipeline 2", true, tcp},
		{"rush --rate 200 --transport udp", false, "gave no ticket"},
		{"rush --rate 200 --transport udp --ids none", true, "need ids"},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			f := withDatagrams(t, honest, nil)
			if !c.tickets {
				f = (&fake{behave: honest}).start(t, nil)
			}
			result, err := try(t, f, "--registers 20 "+c.flags)
			if err != nil {
				if !strings.Contains(err.Error(), c.want) || len(c.want) == len(udp) {
					t.Fatal(err)
				}
				return
			}
			if result.Transport != c.want || result.Err() != nil || result.Steps[0].FellBack > 0 {
				t.Errorf("it went by %s, with %v", result.Transport, result.Err())
			}
		})
	}
}

func TestEachClientHasItsOwnSocketTicketAndKnowledge(t *testing.T) {
	const clients = 60
	f := withDatagrams(t, honest, func(node int, _ *datagram.Reply) int { return min(node, 1) })
	// Node 0 answers nothing, and no hint says so. Each client has about twenty calls for it.
	step := pass(t, f, fmt.Sprint("counters --hot-share 0 --registers 3000 --no-preload --rate 1200 --duration 3s --conns ", clients))
	f.mu.Lock()
	defer f.mu.Unlock()
	tickets := map[datagram.Key]bool{}
	for _, key := range f.port.keys[0] {
		tickets[key] = true
	}
	if step.Probes < int64(len(tickets)) {
		t.Errorf("%d clients sent %d probes", len(tickets), step.Probes)
	}
	if met := len(f.port.keys[0]); met < clients*9/10 || met > clients || len(tickets) != met || step.Resent < int64(met) {
		t.Errorf("the silent node heard from %d sockets with %d tickets, and %d packets were sent again", met, len(tickets), step.Resent)
	}
}

func TestLostRepeatedAndRefusedDatagramsApplyOnce(t *testing.T) {
	replies := 0
	f := withDatagrams(t, func(f *fake, r request) []byte {
		switch f.requests % 50 {
		case 10:
			return resp.AppendError(nil, "TRYAGAIN busy")
		case 20:
			return resp.AppendError(nil, "CLUSTERDOWN no majority")
		case 30:
			honest(f, r)
			return resp.AppendError(nil, "UNKNOWN lost")
		}
		return honest(f, r)
	}, func(_ int, r *datagram.Reply) int {
		if replies++; replies%31 == 0 && r.Status == datagram.Answered { // as when a late copy is answered, after the first has run
			r.Status, r.Body = datagram.Restamp, nil
		}
		return min(replies%23, 2)
	})
	step := pass(t, f, "rush --registers 40 --rate 1000 --duration 2s --conns 200")
	if step.Resent == 0 || step.Errors["TRYAGAIN"] == 0 || step.Errors["CLUSTERDOWN"] == 0 || step.Errors["UNKNOWN"] == 0 {
		t.Errorf("%d packets were sent again, and the errors were %v", step.Resent, step.Errors)
	}
}

func TestARefusalLeavesTheIDOfAnAttemptThatWasLost(t *testing.T) {
	// Each add runs at its first attempt, whose reply is lost. Its second is refused.
	attempts, lose := map[string]int{}, false
	f := withDatagrams(t, func(f *fake, r request) []byte {
		if r.once == nil {
			return honest(f, r)
		}
		attempts[r.once[1]]++
		if attempts[r.once[1]] == 2 {
			return resp.AppendError(nil, "TRYAGAIN busy")
		}
		lose = attempts[r.once[1]] == 1
		return honest(f, r)
	}, func(int, *datagram.Reply) (copies int) {
		if !lose {
			copies = 1
		}
		lose = false
		return copies
	})
	if step := pass(t, f, "single --callers 4"); step.Errors["TRYAGAIN"] == 0 {
		t.Errorf("the errors were %v", step.Errors)
	}
}

func TestLiesInDatagramsAreCaught(t *testing.T) {
	result, err := try(t, withDatagrams(t, lie("REG.ADD", twice), nil), "single --rate 1000")
	if err != nil || result.Transport != udp || !strings.Contains(strings.Join(result.Examples, ""), "above the count of adds") {
		t.Errorf("%v, %+v", err, result)
	}
}

func TestWhatNoDatagramCarriesFallsBackAndIsCounted(t *testing.T) {
	const flags = "rewrite --transport udp --registers 5 --writes 0.5 --rate 200 --value-size "
	if step := pass(t, withDatagrams(t, honest, nil), flags+"3000"); step.FellBack != step.All.Ops {
		t.Errorf("%d of %d calls fell back", step.FellBack, step.All.Ops)
	}
	if step := pass(t, withDatagrams(t, honest, nil), flags+"800"); step.FellBack > 0 || step.Resent == 0 {
		t.Errorf("%d calls fell back, and %d asked again with more room", step.FellBack, step.Resent)
	}
}

func TestACallThatItsClientHoldsBackCountsAsRefused(t *testing.T) {
	f := withDatagrams(t, honest, func(_ int, r *datagram.Reply) int {
		r.Hints.Shed = 64
		return 1
	})
	if step := pass(t, f, "single --rate 500 --impatient 10s"); step.Errors["shed"] == 0 || step.Worst.P99.within(time.Hour) {
		t.Errorf("the errors were %v, and the worst p99 is %v", step.Errors, step.Worst.P99)
	}
}
