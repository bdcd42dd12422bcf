package e2e

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/previous"
	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/server/release"
)

// loneCaller makes one call at a time, and checks that each counts once.
type loneCaller struct {
	*client.Client
	t    *testing.T
	grid *local.Cluster
	// watcher reads the nodes' metrics.
	watcher  remote.Target
	password atomic.Value
	logins   atomic.Int64
	calls    int64
}

// loneKeys lie with all owners.
const loneKeys = 16

// dialLone takes a target with the user's login, and one for the metrics.
func dialLone(t *testing.T, grid *local.Cluster, user, watcher remote.Target) *loneCaller {
	l := &loneCaller{t: t, grid: grid, watcher: watcher}
	l.password.Store(user.Password)
	var err error
	l.Client, err = client.Dial(t.Context(), client.Config{
		Addrs: user.Addrs, TLS: user.TLS, Username: user.User, RetryFor: patience,
		PasswordFunc: func(context.Context) (string, error) {
			l.logins.Add(1)
			return l.password.Load().(string), nil
		},
	})
	must(t, err)
	t.Cleanup(l.Close)
	return l
}

// round writes each key once.
func (l *loneCaller) round() {
	l.t.Helper()
	for range loneKeys {
		count, err := l.Add(l.t.Context(), "lone:"+strconv.FormatInt(l.calls%loneKeys, 10), 1)
		must(l.t, err)
		same(l.t, count.Number, l.calls/loneKeys+1)
		l.calls++
	}
}

// sum adds a metric up over the nodes that have it.
func (l *loneCaller) sum(name string, nodes ...*local.Node) (sum int) {
	scheme := "http://"
	if l.watcher.TLS != nil {
		scheme = "https://"
	}
	if nodes == nil {
		nodes = l.grid.Nodes
	}
	for _, node := range nodes {
		_, page := fetch(l.t, scheme+node.HTTPAddr+"/metrics", l.watcher.TLS, l.watcher.Password)
		if match := regexp.MustCompile(`(?m)^regrid_` + name + ` (\d+)$`).FindStringSubmatch(page); match != nil {
			n, _ := strconv.Atoi(match[1])
			sum += n
		}
	}
	return sum
}

func (l *loneCaller) callUntil(what string, holds func() bool) {
	l.t.Helper()
	eventually(l.t, what, func() bool {
		l.round()
		return holds()
	})
}

// awaitNoConnection shows that the calls travel as datagrams.
func (l *loneCaller) awaitNoConnection() {
	l.t.Helper()
	l.callUntil("the client has no connection", func() bool { return l.sum("clients") == 0 })
}

// A machine that is busy enough makes a node look deaf, which costs a login. So what should cost none gets several tries.
func (l *loneCaller) expectLogins(what string, want int64, event func()) {
	l.t.Helper()
	var logins []int64
	for range 3 {
		before := l.logins.Load()
		event()
		l.round()
		if logins = append(logins, l.logins.Load()-before); logins[len(logins)-1] == want {
			return
		}
	}
	l.t.Errorf("%s took %v logins, not %d", what, logins, want)
}

func TestLoneCallsOutliveFaultsWithoutHandshakes(t *testing.T) {
	t.Parallel()
	dir, passwords, anonymous := makeCreds(t)
	grid := found(t, local.Options{Nodes: 3, Creds: dir})
	l := dialLone(t, grid, remote.Target{Addrs: grid.Addrs(), TLS: anonymous.TLS, Password: passwords.writer},
		remote.Target{TLS: anonymous.TLS, Password: passwords.metrics})
	l.awaitNoConnection()
	node := grid.Nodes[0]
	l.expectLogins("a kill and a restart", 0, func() {
		node.Kill()
		l.round()
		heal(t, grid)
		l.callUntil("the node gets calls again", func() bool { return l.sum("datagrams_total", node) > loneKeys })
	})
	l.expectLogins("a freeze", 0, func() {
		node.Pause()
		l.round()
		node.Resume()
		heal(t, grid)
	})
	l.expectLogins("a restart of all nodes", 0, func() {
		must(t, grid.Stop())
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := l.Get(ctx, "k"); !errors.Is(err, client.ErrNotApplied) {
			t.Errorf("got %v", err)
		}
		heal(t, grid)
	})
	l.expectLogins("new keys for tickets", 1, func() {
		l.awaitNoConnection()
		expectOutput(t, grid, "configure --new-ticket-keys", true, "new keys")
	})
	l.callUntil("calls travel as datagrams", l.allByDatagram)
}

// allByDatagram reports whether a round's calls did, and took one packet each.
func (l *loneCaller) allByDatagram() bool { return l.packetsOf(l.round) == loneKeys }

func (l *loneCaller) packetsOf(calls func()) int {
	before := l.sum("datagrams_total")
	calls()
	return l.sum("datagrams_total") - before
}

func TestLoneCallsLearnTheSizesOfReplies(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 1})
	l := dialLone(t, grid, remote.Target{Addrs: grid.Addrs()}, plain)
	l.awaitNoConnection()
	for size, packets := range map[int]int{900: 1, 5000: 0} {
		key, value := strconv.Itoa(size), bytes.Repeat([]byte("x"), size)
		_, err := l.Set(t.Context(), key, value)
		must(t, err)
		read := func() {
			stored, err := l.Get(t.Context(), key)
			must(t, err)
			same(t, string(stored.Data), string(value))
		}
		read()
		eventually(t, "a read takes no needless packet", func() bool { return l.packetsOf(read) == packets })
	}
	// A write whose reply is too long has run, and its repeat gets that reply.
	same(t, got(l.Exec(t.Context(), "GETDEL", "5000")), strings.Repeat("x", 5000))
}

func TestARevokedPasswordEndsItsTicket(t *testing.T) {
	t.Parallel()
	dir, passwords, anonymous := makeCreds(t)
	setPasswords := func(rules string) { writeFile(t, dir, creds.UsersFile, "user app on "+rules+" ~* +@all -@dangerous\n") }
	setPasswords(">old >new")
	grid := found(t, local.Options{Nodes: 1, Creds: dir})
	user, watcher := remote.Target{Addrs: grid.Addrs(), TLS: anonymous.TLS, User: "app", Password: "old"}, remote.Target{TLS: anonymous.TLS, Password: passwords.metrics}
	l := dialLone(t, grid, user, watcher)
	l.awaitNoConnection()
	setPasswords(">new")
	hangUp(t, grid)
	eventually(t, "the password is gone", func() bool { return strings.HasPrefix(say(t, user, user.Addrs[0], "PING"), "WRONGPASS") })
	eventually(t, "a call is denied", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := l.Add(ctx, "denied", 1)
		if err == nil {
			t.Fatal("a write has gone through")
		}
		return errors.Is(err, client.ErrDenied) && errors.Is(err, client.ErrNotApplied)
	})
	l.password.Store("new")
	l.callUntil("calls travel as datagrams again", l.allByDatagram)
	same(t, got(l.Number(t.Context(), "denied")), int64(0))
}

func TestAClientOfOneKeyFollowsNodesThatAllMove(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	l := dialLone(t, grid, remote.Target{Addrs: grid.Addrs()}, plain)
	l.awaitNoConnection()
	for _, node := range grid.Nodes {
		port, reserved, err := local.ReservePorts(1)
		must(t, err)
		t.Cleanup(reserved.Release)
		node.Addr = "127.0.0.1:" + strconv.Itoa(port)
		restartOn(t, grid, node, binary)
		must(t, grid.WaitHealthy(t.Context(), patience))
		eventually(t, "the client probes the new address", func() bool {
			same(t, got(l.Number(t.Context(), "k")), int64(0))
			time.Sleep(time.Second) // So the test's patience ends long before the hundredth call.
			return l.sum("datagrams_total", node) > 0
		})
	}
	l.round()
}

func TestLoneCallsNeverRunInAnotherCluster(t *testing.T) {
	t.Parallel()
	port, reserved, err := local.ReservePorts(1)
	must(t, err)
	t.Cleanup(reserved.Release)
	first := found(t, local.Options{Nodes: 1, Port: port})
	l := dialLone(t, first, remote.Target{Addrs: first.Addrs()}, plain)
	l.awaitNoConnection()
	first.Kill()
	other := dialClient(t, found(t, local.Options{Nodes: 1, Port: port})) // which has it make keys for tickets
	eventually(t, "a write is refused as it would be over TCP", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := l.Add(ctx, "stray", 1)
		return errors.Is(err, client.ErrOtherCluster) && errors.Is(err, client.ErrNotApplied)
	})
	same(t, got(other.Number(t.Context(), "stray")), int64(0))
}

func TestLoneCallsTurnToDatagramsAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3, Binary: previous.Binary(t, release.V7)}).With(binary)
	l := dialLone(t, grid, remote.Target{Addrs: grid.Addrs()}, plain)
	for _, node := range grid.Nodes {
		l.round()
		restartOn(t, grid, node, binary)
	}
	l.round()
	same(t, l.sum("datagrams_total"), 0)
	eventually(t, "the upgrade is finished", func() bool {
		_, err := grid.Run(t.Context(), "upgrade", "finish")
		return err == nil
	})
	// By now the client may ask for a ticket only once in a minute and a half.
	for deadline := time.Now().Add(patience); !l.allByDatagram() && time.Now().Before(deadline); {
		time.Sleep(50 * time.Millisecond)
	}
	l.callUntil("calls travel as datagrams", l.allByDatagram)
}

func TestANodeWithoutDatagramsGetsItsCallsByTCP(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	l := dialLone(t, grid, remote.Target{Addrs: grid.Addrs()}, plain)
	l.awaitNoConnection()
	node := grid.Nodes[0]
	node.Flags = append(node.Flags, "--no-datagrams")
	restartOn(t, grid, node, binary)
	l.callUntil("the client has told the node", func() bool { return l.sum("clients_fallen_back", node) == 1 })
	awaitStep(t, grid, "no UDP port on "+node.Name)

	off, err := client.Dial(t.Context(), client.Config{Addrs: grid.Addrs(), NoDatagrams: true})
	must(t, err)
	defer off.Close()
	l.Close()
	l.Client = off
	l.callUntil("no datagram is sent", func() bool { return l.packetsOf(l.round) == 0 })
}

// firewall passes TCP to a node, and UDP while it is not shut. It serves one client's socket at a time.
type firewall struct {
	addr string
	shut atomic.Bool
}

func startFirewall(t *testing.T, node string) *firewall {
	port, reserved, err := local.ReservePorts(1)
	must(t, err)
	t.Cleanup(reserved.Release)
	f := &firewall{addr: "127.0.0.1:" + strconv.Itoa(port)}
	listener, err := net.Listen("tcp", f.addr)
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(f.addr)))
	must(t, err)
	t.Cleanup(func() { socket.Close() })
	go passConnections(listener, node)
	go f.passPackets(socket, netip.MustParseAddrPort(node))
	return f
}

func passConnections(listener net.Listener, node string) {
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		_ = to.(*net.TCPConn).CloseWrite() // Only the node may answer a TCP check.
	}
	for {
		outer, err := listener.Accept()
		if err != nil {
			return
		}
		inner, err := net.Dial("tcp", node)
		if err != nil {
			outer.Close()
			continue
		}
		go pass(inner, outer)
		go func() {
			defer inner.Close()
			defer outer.Close()
			pass(outer, inner)
		}()
	}
}

func (f *firewall) passPackets(socket *net.UDPConn, node netip.AddrPort) {
	var caller netip.AddrPort
	for packet := make([]byte, 2000); ; {
		size, from, err := socket.ReadFromUDPAddrPort(packet)
		if err != nil {
			return
		}
		to := caller
		if from != node {
			to, caller = node, from
		}
		if !f.shut.Load() {
			_, _ = socket.WriteToUDPAddrPort(packet[:size], to) // as if it were lost
		}
	}
}

func TestLoneCallsFallBackWhileUDPIsBlocked(t *testing.T) {
	t.Parallel()
	dir, passwords, anonymous := makeCreds(t)
	grid := layOut(t, local.Options{Nodes: 1, Creds: dir})
	wall := startFirewall(t, grid.Nodes[0].Addr)
	grid.Nodes[0].Flags = append(grid.Nodes[0].Flags, "--advertise", wall.addr)
	must(t, grid.Start(t.Context()))
	must(t, grid.Init(t.Context()))
	wall.shut.Store(true)
	l := dialLone(t, grid, remote.Target{Addrs: []string{wall.addr}, TLS: anonymous.TLS, Password: passwords.writer},
		remote.Target{TLS: anonymous.TLS, Password: passwords.metrics})
	for range 2 { // from the start, and from some moment
		wall.shut.Store(true)
		l.callUntil("the client has told the node", func() bool { return l.sum("clients_fallen_back") == 1 })
		awaitStep(t, grid, "datagrams to n1 do not pass")
		wall.shut.Store(false)
		l.callUntil("the client has taken that back", func() bool { return l.sum("clients_fallen_back") == 0 })
		l.callUntil("calls travel as datagrams", l.allByDatagram)
	}
	if log := readFile(t, "", grid.Nodes[0].LogFile); strings.Contains(log, "handshake") {
		t.Errorf("a TCP check was logged:\n%s", log)
	}
}
