package client

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/moment"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/tenure"
)

// Further answers of a script, for datagrams.
const (
	restamp = "restamp"
	lose    = "lose"
)

// dialLone returns a fake node that takes datagrams too, and a client that sends them.
func dialLone(t *testing.T, config Config, script func(request) string) (*fakes, *Client) {
	for {
		f := startFakes(t, 1, script)
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(f.addrs[0])))
		if err != nil { // Another has the port.
			continue
		}
		t.Cleanup(func() { socket.Close() })
		f.keyring, err = datagram.NewKeyring(datagram.NewSecret(), datagram.NewSecret())
		must(t, err)
		go f.serveDatagrams(socket)
		c := f.dial(t, config)
		eventually(t, "datagrams pass", c.courier.Begun)
		return f, c
	}
}

// overUDP stands in a request for the node.
const overUDP = -1

func (f *fakes) serveDatagrams(socket *net.UDPConn) {
	for packet := make([]byte, datagram.MaxSize); ; {
		size, from, err := socket.ReadFromUDPAddrPort(packet)
		var opened datagram.Request
		if err != nil {
			return
		} else if f.keyring.OpenRequest(packet[:size], &opened) != nil {
			continue
		}
		reply := datagram.Reply{Status: datagram.Probed, Stamp: datagram.Stamp{Run: 1}}
		if command, _, _ := new(resp.Decoder).Decode(opened.Command); command.Elems != nil {
			r := request{node: overUDP}
			for _, arg := range command.Elems {
				r.args = append(r.args, string(arg.Bytes))
			}
			switch answer := f.answer(r); answer {
			case lose:
				continue
			case restamp:
				reply.Status = datagram.Restamp
			default:
				reply.Status, reply.Body = datagram.Answered, []byte(answer+"\r\n")
			}
		}
		sealed := datagram.AppendReply(nil, &opened.Nonce, &reply, size)
		new(datagram.Sealer).Seal([]datagram.Unsealed{{Packet: sealed, Key: *opened.ReplyKey()}})
		_, _ = socket.WriteToUDPAddrPort(sealed, from) // The call then fails.
	}
}

func TestARefusalSettlesOnlyItsOwnDatagram(t *testing.T) {
	const refusal = "-NOPERM no"
	for name, c := range map[string]struct {
		answers []string
		want    error
	}{
		"alone":                   {[]string{refusal}, ErrNotApplied},
		"after a stale stamp":     {[]string{restamp, refusal}, ErrUnknown},
		"after too long a reply":  {[]string{bulk(string(make([]byte, 5000))), refusal}, ErrUnknown},
		"after another's refusal": {[]string{"-CLUSTERDOWN no", refusal}, ErrNotApplied},
	} {
		t.Run(name, func(t *testing.T) {
			f, client := dialLone(t, Config{}, inTurn(c.answers...))
			if _, err := client.Add(t.Context(), "k", 1); !errors.Is(err, c.want) || !errors.Is(err, ErrDenied) {
				t.Errorf("got %v", err)
			}
			sent := f.requests()
			if len(sent) != len(c.answers) || sent[0].node != overUDP || sent[0].id != sent[len(sent)-1].id {
				t.Errorf("the attempts were %v", sent)
			}
		})
	}
}

func TestAWriteInDoubtThatFindsNoRoomIsSettled(t *testing.T) {
	f, c := dialLone(t, Config{}, inTurn(restamp, "-OOM no room", "-NOTAPPLIED closed"))
	if _, err := c.Add(t.Context(), "k", 1); !errors.Is(err, ErrNotApplied) || !errors.Is(err, ErrOverloaded) || f.count("REG.RESOLVE") != 1 {
		t.Errorf("got %v, after %v", err, f.requests())
	}
}

func TestADatagramThatIsAwaitedEndsWithItsContextOrItsClient(t *testing.T) {
	for _, cause := range []error{context.Canceled, ErrClosed} {
		arrived := make(chan struct{})
		signal := sync.OnceFunc(func() { close(arrived) })
		_, c := dialLone(t, Config{}, func(request) string { signal(); return lose })
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			if <-arrived; errors.Is(cause, ErrClosed) {
				c.Close()
			} else {
				cancel()
			}
		}()
		if _, err := c.Add(ctx, "k", 1); !errors.Is(err, cause) || idOf(err) == "" {
			t.Errorf("got %v", err)
		}
	}
}

func TestAWriteWhoseDatagramsAreLostTakesTCPThoughProbesPass(t *testing.T) {
	t.Parallel()
	f, c := dialLone(t, Config{Silence: 250 * time.Millisecond}, func(r request) string {
		if r.node == overUDP {
			return lose
		}
		return added
	})
	_, err := c.Add(t.Context(), "k", 1)
	must(t, err)
	sent := f.requests()
	if sent[0].node != overUDP || sent[0].id != sent[len(sent)-1].id {
		t.Errorf("the attempts were %v", sent)
	}
	if c.courier.Takes(0) {
		t.Error("the next call would wait as long")
	}
}

func TestBatchesAndLargeValuesKeepToTCP(t *testing.T) {
	f, c := dialLone(t, Config{}, inTurn(integers(1, 1)))
	var batch Batch
	batch.Delete("k")
	_, err := c.Run(t.Context(), &batch)
	must(t, err)
	_, err = c.Set(t.Context(), "k", make([]byte, datagram.MaxCommand-30))
	must(t, err)
	if sent := f.requests(); len(sent) != 2 || sent[0].node == overUDP || sent[1].node == overUDP {
		t.Errorf("the attempts were %.200v", sent)
	}
}

func TestOnlyTroubleOpensAConnectionForRoutes(t *testing.T) {
	t.Parallel()
	f, c := dialLone(t, Config{}, inTurn(integers(1, 1)))
	eventually(t, "the connection has closed", func() bool { return c.routes.Load().anyConnected(nil) == nil })
	connections := func() int {
		f.mu.Lock()
		defer f.mu.Unlock()
		return f.conns
	}
	before := c.routes.Load()
	if c.refreshBeside(nil, false); c.routes.Load() != before {
		t.Error("a quiet refresh was made")
	}
	opened := connections()
	c.wantRoutes()
	eventually(t, "the routes are refreshed", func() bool { return c.routes.Load() != before && connections() > opened })
	if limit := c.routes.Load().nodes[0].connect().lingerLimit(); limit != time.Minute {
		t.Errorf("a connection that was opened again lingers for %v", limit)
	}
}

func (c *conn) lingerLimit() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.linger.limit
}

func TestARenewalThatNoDatagramCarriesTakesTCP(t *testing.T) {
	for _, byDatagram := range []string{lose, "-TRYAGAIN the node is overloaded"} {
		f, c := dialLone(t, Config{}, func(r request) string {
			if r.node == overUDP {
				return byDatagram
			}
			return integers(1, 1)
		})
		hold, renewed := tenure.Granted(leaseCalls{client: c, key: "k"}, 1, 3*time.Second, moment.Now()), time.Now().Add(3*time.Second)
		lease := c.newLease("k", hold)
		eventually(t, "it is renewed or lost", func() bool { return lease.Deadline().After(renewed) || lease.Err() != nil })
		err := lease.Err()
		if sent := f.requests(); err != nil || sent[0].node != overUDP {
			t.Errorf("with %q: %v, after %v", byDatagram, err, sent)
		}
	}
}

func TestAWrongClockIsSetByTheNodeThatHasAnswered(t *testing.T) {
	f := startFakes(t, 2, inTurn(integers(0, 0, 0, 1_800_000_000_000)))
	c := f.dial(t, Config{})
	op := c.newOperation(command(once, "INCR", "k"), 0)
	op.useID(c.ids.take())
	op.asked = f.addrs[1]
	if again, sent := op.followClock(t.Context(), nil), f.requests(); !again || len(sent) != 1 || sent[0].node != 1 {
		t.Errorf("it asked %v, and goes on: %v", sent, again)
	}
}
