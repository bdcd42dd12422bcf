package front

import (
	"bytes"
	"context"
	"crypto/sha1"
	"fmt"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/stats"
)

type fakeTickets struct {
	atomic.Pointer[datagram.Keyring]
}

func (k *fakeTickets) Keyring() *datagram.Keyring                             { return k.Load() }
func (k *fakeTickets) MakeKeyring(context.Context) (*datagram.Keyring, error) { return k.Load(), nil }

// rotate makes the secret with that number the current one.
func (k *fakeTickets) rotate(t testing.TB, current byte) {
	keyring, err := datagram.NewKeyring(datagram.Secret{current}, datagram.Secret{current + 1}, datagram.Secret{current - 1})
	must(t, err)
	k.Store(keyring)
}

type datagramRig struct {
	*rig
	keys *fakeTickets
	udp  *net.UDPAddr
}

// startDatagramRig gives each process an address of its own, since a port that others share could be drawn otherwise.
func startDatagramRig(t testing.TB, config Config) *datagramRig {
	pid := os.Getpid()
	return startDatagramRigAt(t, config, net.IPv4(127, byte(pid>>16)|64, byte(pid>>8), byte(pid)))
}

func startDatagramRigAt(t testing.TB, config Config, ip net.IP) *datagramRig {
	r := &datagramRig{keys: new(fakeTickets), udp: &net.UDPAddr{IP: ip}}
	r.keys.rotate(t, 1)
	config.Tickets = r.keys
	r.rig = startRig(t, config)
	r.paused(func() {
		r.server.clock = func(time.Time) time.Duration { return time.Minute } // No pause makes a stamp stale.
	})
	must(t, r.server.ListenDatagrams(r.udp))
	return r
}

type datagramClient struct {
	*net.UDPConn
	r      *datagramRig
	ticket *datagram.Ticket
	size   int
	note   datagram.Note
}

// sender logs in by the given command, if any. Its socket takes packets only from the address to which it sends.
func (r *datagramRig) sender(auth string) *datagramClient {
	tcp := r.dial()
	defer tcp.Close()
	if auth != "" {
		tcp.converse(auth + " -> OK")
	}
	ticket, err := datagram.ParseTicket(tcp.do("CLIENT TICKET").Bytes)
	must(r.t, err)
	conn, err := net.DialUDP("udp", nil, r.udp)
	must(r.t, err)
	r.t.Cleanup(func() { conn.Close() })
	must(r.t, conn.SetDeadline(time.Now().Add(patience)))
	return &datagramClient{UDPConn: conn, r: r, ticket: ticket, size: datagram.UsualSize}
}

func (r *datagramRig) stamp() datagram.Stamp {
	return r.server.datagrams.Load().filter().Stamp(r.server.clock(time.Now()))
}

func (c *datagramClient) pack(stamp datagram.Stamp, line string) []byte {
	var command []byte
	if line != "" {
		command = []byte(encode(line))
	}
	packet, _ := c.ticket.AppendRequest(nil, stamp, c.note, command, c.size)
	return packet
}

func (c *datagramClient) send(packet []byte) []byte {
	_, err := c.Write(packet)
	must(c.r.t, err)
	return packet
}

// replyTo reads the next packet, which must answer that request.
func (c *datagramClient) replyTo(request []byte) (r datagram.Reply) {
	c.r.t.Helper()
	packet := make([]byte, 2*datagram.MaxSize)
	n, err := c.Read(packet)
	must(c.r.t, err)
	nonce, _ := datagram.RequestNonce(request)
	if to, _ := datagram.ReplyTo(packet[:n]); to != *nonce || n > len(request) || !c.ticket.OpenReply(packet[:n], &r) {
		c.r.t.Fatalf("a request of %d bytes got %q", len(request), packet[:n])
	}
	return r
}

func (c *datagramClient) do(line string) datagram.Reply {
	c.r.t.Helper()
	return c.replyTo(c.send(c.pack(c.r.stamp(), line)))
}

var statusNames = map[datagram.Status]string{
	datagram.TooLong: "TooLong", datagram.NeedsTCP: "NeedsTCP", datagram.LoggedOut: "LoggedOut", datagram.Restamp: "Restamp", datagram.BadTicket: "BadTicket",
}

// converse is that of a testClient, but with one command at a time. A reply may be the name of a status.
func (c *datagramClient) converse(script string) {
	c.r.t.Helper()
	for line := range strings.Lines(strings.TrimSpace(script)) {
		command, want, _ := strings.Cut(line, "->")
		r := c.do(command)
		got := statusNames[r.Status]
		if r.Status == datagram.Answered {
			value, err := resp.NewReader(bytes.NewReader(r.Body)).Read()
			must(c.r.t, err)
			got = value.String()
		}
		if prefix, ok := strings.CutSuffix(strings.TrimSpace(want), "..."); got != prefix && (!ok || !strings.HasPrefix(got, prefix)) {
			c.r.t.Fatalf("%s got %s", line, got)
		}
	}
}

const someID = "lane:1799152840123456"

func TestOnlyCommandsThatNeedNoConnectionTravelAsDatagrams(t *testing.T) {
	startDatagramRig(t, Config{}).sender("").converse(`
		GET a                         -> "a"
		ONCE ` + someID + ` INCR b    -> "b"
		REG.RESOLVE c ` + someID + `  -> "c"
		MGET {d}1 {d}2                -> "{d}1"
		GET                           -> -ERR wrong number ...
		INCR b                        -> NeedsTCP
		MGET a b                      -> NeedsTCP
		REG.WAIT a 1 1000             -> NeedsTCP
		ONCE ` + someID + ` EXEC      -> NeedsTCP
		ONCE ` + someID + ` FLUSHALL  -> NeedsTCP
		SCAN 0                        -> NeedsTCP
		CLIENT TICKET                 -> NeedsTCP
		SUBSCRIBE a                   -> NeedsTCP`)
}

func TestADatagramGetsRESP3OnlyIfItAsks(t *testing.T) {
	c := startDatagramRig(t, Config{}).sender("")
	c.r.answerWith(func(req *engine.Request) { req.Reply = op.AppendNil(req.Reply) })
	for _, version := range []string{datagram.InRESP3, "", datagram.InRESP3, ""} {
		packet, _ := c.ticket.AppendRequest(nil, c.r.stamp(), c.note, []byte(version+encode("GET a")), c.size)
		if got, want := c.replyTo(c.send(packet)).Body, resp.AppendNull(nil, version != ""); !bytes.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestRightsRatesAndPasswordsApplyToEachDatagram(t *testing.T) {
	config := withUsers(t, promo)
	r := startDatagramRig(t, config)
	r.dial().converse("CLIENT TICKET -> -NOAUTH ...")
	reader, user := r.sender("AUTH r"), r.sender("AUTH promo p")
	reader.converse(`
		GET a                      -> "a"
		ONCE ` + someID + ` INCR a -> -NOPERM ...`)
	user.converse(`
		GET promo:1 -> "promo:1"
		GET a       -> -NOPERM ...`)
	for rules, script := range map[string]string{
		"user promo on >p ~a +@all":                "GET a -> \"a\"\nGET promo:1 -> -NOPERM ...",
		"user promo on >q ~* +@all":                "GET a -> LoggedOut",
		"user promo off >p ~* +@all":               "GET a -> LoggedOut",
		"user other on >p ~* +@all":                "GET a -> LoggedOut",
		"user promo on >p ~* +@all -client|ticket": "GET a -> LoggedOut",
	} {
		config.Users.Replace(usersOf(t, rules))
		user.converse(script)
	}
	config.Users.Replace(usersOf(t, "user promo on >p ~* +@all rate=1"))
	user.do("MGET {a}1" + strings.Repeat(" {a}2", 100))
	user.converse("GET a -> -TRYAGAIN this user is over its rate...")
}

func TestADatagramThatIsRefusedStoresNoScript(t *testing.T) {
	r := startDatagramRig(t, withUsers(t, "user guest on >g ~* +@connection", "user slow on >s ~* +@all rate=1"))
	guest, slow := r.sender("AUTH guest g"), r.sender("AUTH slow s")
	guest.converse("EVAL_RO return 1 k -> -NOPERM ...\nONCE " + someID + " EVAL return 1 k -> -NOPERM ...")
	slow.do("GET k")
	slow.converse("EVAL_RO return 1 k -> -TRYAGAIN this user is over its rate...")
	for _, user := range []string{"guest", "slow"} {
		if r.server.scripts.Of(user).Exists(fmt.Appendf(nil, "%x", sha1.Sum([]byte("return")))) {
			t.Errorf("the script of %s is stored", user)
		}
	}
}

func TestANoteOfSheddingThatNobodyAskedForCountsForNothing(t *testing.T) {
	r := startDatagramRig(t, withUsers(t, promo))
	c := r.sender("AUTH promo p")
	c.note.Shed = 255
	c.converse("GET a -> -NOPERM ...\nGET promo:1 -> \"promo:1\"")
	if count := r.server.Stats().Overloaded; count != 0 {
		t.Errorf("%d calls count as refused for load", count)
	}
}

func TestCopiesOfStalePacketsGetFewReplies(t *testing.T) {
	const copies = 300
	r := startDatagramRig(t, Config{})
	c, other := r.sender(""), r.sender("")
	packet := c.pack(datagram.Stamp{}, "GET a")
	for sent := range uint64(copies) {
		c.send(packet)
		r.await("the copy", func(s stats.Stats) bool { return s.Datagrams.Received == sent+1 })
	}
	if replies := r.server.Stats().Datagrams.Restamped; replies == 0 || replies == copies {
		t.Errorf("%d copies got %d replies", copies, replies)
	}
	other.converse(`GET a -> "a"`)
}

func TestAWriteByDatagramBearsItsUserAsOverTCP(t *testing.T) {
	r := startDatagramRig(t, withUsers(t, promo))
	var ops []string
	r.answerWith(func(req *engine.Request) {
		ops = append(ops, string(req.Op))
		answerWithKey(req)
	})
	write := "ONCE " + someID + " INCR promo:1 -> \"promo:1\""
	r.dial().converse("AUTH promo p -> OK\n" + write)
	r.sender("AUTH promo p").converse(write)
	r.locked(func() {
		if len(ops) != 2 || ops[0] != ops[1] {
			t.Errorf("the owner got %q", ops)
		}
	})
}

// A client takes a refusal as proof that its attempt did not run. So no copy may run later, and no copy of one that ran may be refused.
func TestACopyOfADatagramIsNeitherRunNorRefused(t *testing.T) {
	config := withUsers(t, promo)
	r := startDatagramRig(t, config)
	c := r.sender("AUTH promo p")
	var runs atomic.Int32
	r.answerWith(func(req *engine.Request) {
		runs.Add(1)
		answerWithKey(req)
	})
	refused, ran := c.pack(r.stamp(), "ONCE "+someID+" INCR a"), c.pack(r.stamp(), "ONCE "+someID+" INCR promo:1")
	for _, packet := range [][]byte{refused, ran} {
		c.replyTo(c.send(packet))
	}
	config.Users.Replace(usersOf(t, "user promo on >p ~a +@all"))
	c.send(refused)
	c.send(ran)
	r.await("the copies", func(s stats.Stats) bool { return s.Datagrams.Repeated+s.Datagrams.Restamped == 2 })
	if s := r.server.Stats(); runs.Load() != 1 || s.Errors["NOPERM"] != 1 {
		t.Errorf("%d runs and the errors %v", runs.Load(), s.Errors)
	}
}

func TestADatagramRunsOnlyWithARecentStampOfThisRun(t *testing.T) {
	r := startDatagramRig(t, Config{})
	c, now := r.sender(""), r.stamp()
	for _, stamp := range []datagram.Stamp{{}, {Run: now.Run + 2, Millis: now.Millis}, {Run: now.Run, Millis: now.Millis - 2000}} {
		if reply := c.replyTo(c.send(c.pack(stamp, "GET a"))); reply.Status != datagram.Restamp || reply.Stamp.Run != now.Run || reply.Stamp.Millis < now.Millis {
			t.Errorf("%+v got %+v", stamp, reply)
		}
	}
	if s := r.server.Stats(); s.Reads.Count != 0 {
		t.Errorf("%d have run", s.Reads.Count)
	}
}

func TestALongReplyAsksForALongerRequest(t *testing.T) {
	r := startDatagramRig(t, Config{})
	c := r.sender("")
	for _, size := range []int{1000, op.MaxValue} {
		r.answerWith(func(req *engine.Request) { req.Reply = op.AppendText(req.Reply, op.Bulk, make([]byte, size)) })
		c.size = datagram.UsualSize
		reply := c.do("GET a")
		if reply.Status != datagram.TooLong || reply.Needs < size {
			t.Fatalf("%d bytes: %+v", size, reply)
		}
		if c.size = reply.Needs; c.size <= datagram.MaxSize && len(c.do("GET a").Body) < size {
			t.Errorf("%d bytes do not fit into %d", size, c.size)
		}
	}
}

func TestTicketsAreToldOfTheirEndAndThenGetOnlyANotice(t *testing.T) {
	r := startDatagramRig(t, Config{})
	c := r.sender("")
	for i, renew := range []bool{false, true} {
		r.keys.rotate(t, byte(1+i))
		if reply := c.do("GET a"); reply.Status != datagram.Answered || reply.Hints.Renew != renew {
			t.Errorf("after %d rotations: %+v", i, reply)
		}
	}
	r.keys.rotate(t, 3)
	c.converse("GET a -> BadTicket")
}

func TestPacketsThatDoNotOpenGetNoAnswer(t *testing.T) {
	r := startDatagramRig(t, Config{})
	c := r.sender("")
	altered := c.pack(r.stamp(), "GET a")
	altered[150]++
	bad := [][]byte{{}, []byte("GET a\r\n"), altered, altered[:100], append(c.pack(r.stamp(), "GET a"), make([]byte, datagram.MaxSize)...)}
	for _, packet := range bad {
		c.send(packet)
	}
	r.await("them to be dropped", func(s stats.Stats) bool { return s.Datagrams.Unreadable == uint64(len(bad)) })
	c.converse(`GET b -> "b"`)
}

func TestANodeOnAllAddressesAnswersFromTheOneThatWasAsked(t *testing.T) {
	r := startDatagramRigAt(t, Config{}, net.IPv4zero)
	r.udp = &net.UDPAddr{IP: net.IPv4(127, 9, 8, 7), Port: r.udp.Port}
	c := r.sender("")
	c.size = datagram.MaxSize
	if reply := c.do(""); reply.Status != datagram.Probed || len(reply.Body) < 1000 {
		t.Errorf("a probe got %+v", reply)
	}
}

func TestManyDatagramsEachGetTheirOwnReply(t *testing.T) {
	const count = 100 // which the smallest usual buffers hold
	r := startDatagramRig(t, Config{})
	r.hold()
	clients, requests := make([]*datagramClient, count), make([][]byte, count)
	for i := range clients {
		clients[i] = r.sender("")
		requests[i] = clients[i].send(clients[i].pack(r.stamp(), fmt.Sprint("GET k", i)))
	}
	r.awaitHeld(count)
	r.locked(func() {
		r.complete(r.held)
		r.held = nil
	})
	for i, c := range clients {
		if body := c.replyTo(requests[i]).Body; string(body) != string(resp.AppendBulk(nil, fmt.Sprint("k", i))) {
			t.Errorf("client %d got %q", i, body)
		}
	}
}

// fillWindow has the backend hold the user's requests, and sends reads until some wait for room. It returns how many it has sent.
func (c *datagramClient) fillWindow() (sent int) {
	const limit = 256 << 10
	c.r.hold()
	c.r.server.admission.SetLimit(limit)
	for ; sent == c.r.heldCount(); sent++ {
		c.send(c.pack(c.r.stamp(), "GET promo:1"))
		c.r.await("the packet", func(s stats.Stats) bool { return s.Datagrams.Received == uint64(sent+1) })
	}
	return sent
}

func TestADatagramWaitsForRoomBehindItsOwnUsersAlone(t *testing.T) {
	r := startDatagramRig(t, withUsers(t, promo, "user other on >o ~* +@all"))
	busy, other := r.sender("AUTH promo p"), r.sender("AUTH other o")
	sent := busy.fillWindow()
	request := other.send(other.pack(r.stamp(), "GET a"))
	r.awaitHeld(sent)
	r.release()
	if reply := other.replyTo(request); string(reply.Body) != "$1\r\na\r\n" {
		t.Errorf("the other user got %+v", reply)
	}
	r.await("all to be answered", func(s stats.Stats) bool {
		return r.server.datagrams.Load().countOpen() == 0 && s.Errors["TRYAGAIN"] == 0
	})
}

func TestADatagramThatFindsNoRoomInTimeIsRefusedThoughNothingElseHappens(t *testing.T) {
	r := startDatagramRig(t, Config{})
	c := r.sender("")
	c.fillWindow()
	r.paused(func() { r.server.clock = func(time.Time) time.Duration { return time.Minute + 2*patience } })
	r.await("its refusal", func(s stats.Stats) bool { return s.Errors["TRYAGAIN"] == 1 })
}

func TestAShutdownAnswersTheDatagramsThatHaveStarted(t *testing.T) {
	r := startDatagramRig(t, Config{})
	c := r.sender("")
	r.hold()
	request := c.send(c.pack(r.stamp(), "GET a"))
	r.awaitHeld(1)
	ended := make(chan error)
	go func() { ended <- r.server.Shutdown(context.Background()) }()
	r.await("the shutdown to begin", func(stats.Stats) bool { return r.server.phase() != serving })
	c.converse("GET b -> -CLUSTERDOWN this node is stopping...")
	r.release()
	if reply := c.replyTo(request); string(reply.Body) != "$1\r\na\r\n" {
		t.Errorf("got %+v", reply)
	}
	must(t, <-ended)
}

func TestANodeWithoutTheUDPPortGivesNoTicket(t *testing.T) {
	startRig(t, Config{}).dial().converse("CLIENT TICKET -> -ERR no ticket for datagrams: this node has no UDP port")
}
