package suite

import (
	"cmp"
	"crypto/sha1"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/test/clients/proxy"
)

// This file has the cases on when a client leaves a node, what it takes along, and when it comes back.

// silence is what a package puts up with before it tries another node.
const silence = 500 * time.Millisecond

// stall has the node that gets the next write answer nothing that matches, from then on.
func (s *scene) stall(matches func(proxy.Command) bool) {
	var node *proxy.Proxy
	s.play(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		if node == nil && s.isWrite(command) {
			node = c.Proxy
		}
		if c.Proxy == node && matches(command) {
			return s.frozen(command)
		}
		return pass
	})
}

func (s *scene) hastyCallerLeaves(stalled func(proxy.Command) bool) {
	s.open(request{})
	s.stall(stalled)
	hasty := request{Op: "send", Commands: [][]string{s.add()}, Wait: (silence * 4 / 5).Milliseconds()}
	s.eventually("a write succeeds", func() bool { return s.next(s.start(hasty))[0].Error == "" })
}

func hastyCaller(s *scene) { s.hastyCallerLeaves(func(proxy.Command) bool { return true }) }

func hastyCallerCutOff(s *scene) { s.hastyCallerLeaves(s.concernsKey) }

// openAtHome keeps a cluster client that reads the slots before it is wrapped from choosing another home than the first node.
// If any addresses are given, they are the list of nodes.
func (s *scene) openAtHome(listed ...string) {
	_, port, _ := net.SplitHostPort(s.nodes[0])
	s.play(func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
		if command.Is("CLUSTER", "NODES") && len(listed) > 0 {
			a.Answer = string(resp.AppendBulk(nil, "n "+strings.Join(listed, "@0 master\nn ")+"@0 master\n"))
		}
		if command.Is("CLUSTER", "ROUTES") && len(listed) > 0 {
			a.Answer = routesOf(listed)
		}
		if command.Is("CLUSTER", "SLOTS") {
			a.Answer = "*1\r\n*3\r\n:0\r\n:16383\r\n*3\r\n$9\r\n127.0.0.1\r\n:" + port + "\r\n$1\r\n0\r\n"
		}
		return a
	})
	s.open(request{Timeout: enough.Milliseconds()})
}

// routesOf gives every slot to the first node, with the others as its members. Like any reply, it is then readdressed.
func routesOf(addrs []string) string {
	routes := resp.AppendArray([]byte("*3\r\n"), len(addrs))
	members := resp.AppendInt(resp.AppendArray([]byte("*1\r\n"), 1+len(addrs)), 16383)
	for i, addr := range addrs {
		routes, members = resp.AppendCommand(routes, addr, ""), resp.AppendInt(members, int64(i))
	}
	return string(resp.AppendBulk(append(routes, members...), "tag"))
}

// noteErrors calls note if the real node gives an error, as it may on a busy machine.
func (s *scene) noteErrors(note func()) proxy.Action {
	return proxy.Action{Edit: func(reply string) string {
		s.mu.Lock()
		defer s.mu.Unlock()
		if strings.HasPrefix(reply, "-") {
			note()
		}
		return reply
	}}
}

// In wayHome a write may also come home because the other nodes were slow, on a busy machine. Their refusals
// are made ones at which a client stays. The engine's own node is the one that it is told owns the key.
func wayHome(s *scene) {
	if s.routes() {
		s.openAtHome(s.nodes...)
	} else {
		s.openAtHome()
	}
	var tried, written time.Time
	var left, mended, busy bool
	home := s.proxies[0]
	s.play(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		if command.Is("CLUSTER", "ROUTES") {
			return proxy.Action{Answer: routesOf(s.nodes)}
		}
		if !s.concernsKey(command) {
			return pass
		}
		if c.Proxy != home {
			return proxy.Action{Edit: strings.NewReplacer("CLUSTERDOWN", "TRYAGAIN").Replace}
		}
		if tried = time.Now(); s.isWrite(command) {
			written = tried
		}
		if !mended && (left || !written.IsZero()) { // On a busy machine, a scout may have to bring the client home first.
			return s.frozen(command)
		}
		return pass
	})
	writeUntil := func(what string, happened *time.Time) {
		s.eventually(what, func() bool {
			began := time.Now()
			s.want(s.send(s.add()), "ok")
			time.Sleep(turn)
			return locked(s, func() bool {
				if left && !mended && !busy && !written.IsZero() && written.Sub(began) < silence {
					s.Error("a caller's write was the try at the failed node")
				}
				busy = busy || left && time.Since(began)-turn >= silence
				return !happened.IsZero()
			})
		})
	}
	writeUntil("it writes to its own node", &written)
	locked(s, func() bool { left, tried, written = true, time.Time{}, time.Time{}; return true })
	writeUntil("it tries its own node again", &tried)
	locked(s, func() bool { mended, written = true, time.Time{}; return true })
	writeUntil("it goes back", &written)
}

// In namedHome the client's own address is a second one of the first node, and the others each refuse the write once.
func namedHome(s *scene) {
	named := s.startProxy(s.nodes[0], s.act)
	s.open(request{Addr: named.Addr, Timeout: enough.Milliseconds()})
	var order []*proxy.Proxy
	s.play(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		if !s.isWrite(command) || slices.Contains(order, c.Proxy) {
			return pass
		}
		order = append(order, c.Proxy)
		return proxy.Refuse(down)
	})
	began := time.Now()
	s.want(s.send(s.add()), "ok")
	s.mu.Lock()
	defer s.mu.Unlock()
	// On a busy machine it may have read the list elsewhere, and come home since.
	quick := time.Since(began) < silence && time.Since(s.began) < 5*time.Second
	if first := order[:min(len(order), 3)]; quick && slices.Contains(first, named) && slices.Contains(first, s.proxies[0]) {
		s.Error("it took its own node for another")
	}
}

// neighbours returns the addresses of twenty more nodes. Without a script, they refuse connections.
func (s *scene) neighbours(script proxy.Script) (addrs []string) {
	for range 20 {
		p := s.startProxy(s.nodes[2], script)
		if addrs = append(addrs, p.Addr); script == nil {
			p.Close()
		}
	}
	return addrs
}

func deadNeighbours(s *scene) { s.passesTheDead(s.neighbours(nil)) }

func forwardedNeighbours(s *scene) {
	s.passesTheDead(s.neighbours(func(*proxy.Conn, proxy.Command) proxy.Action { return proxy.Action{CutBefore: true} }))
}

// passesTheDead lists one live node beside them. A client that has spent its patience on them may go home.
func (s *scene) passesTheDead(dead []string) {
	s.openAtHome(append(dead, s.nodes[1])...)
	var failedAt time.Time
	var wentBack bool
	s.play(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		if !s.isWrite(command) || c.Proxy != s.proxies[0] {
			return pass
		}
		wentBack = wentBack || time.Since(failedAt) < silence && s.proxies[1].Accepted() == 0
		failedAt = cmp.Or(failedAt, time.Now())
		return proxy.Refuse(down)
	})
	s.want(s.send(s.add()), "ok")
	if locked(s, func() bool { return wentBack }) {
		s.Error("it went back to its failed node before it had tried the live one")
	}
}

// isAmongFirst adds x to seen if that has fewer than n.
func isAmongFirst[T comparable](n int, seen map[T]bool, x T) bool {
	if len(seen) < n {
		seen[x] = true
	}
	return seen[x]
}

// In silentNeighbours the client's node freezes, as do the first five that it then dials. Its patience doubles after every
// second try, so it needs 6 s, and would need more than its 30 s if it also waited for its own node in between.
func silentNeighbours(s *scene) {
	s.openAtHome(s.neighbours(s.act)...)
	frozen := map[*proxy.Proxy]bool{s.proxies[0]: true}
	s.play(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		if isAmongFirst(6, frozen, c.Proxy) {
			return s.frozen(command)
		}
		return pass
	})
	s.want(s.send(s.add()), "ok")
}

// In wideBalancer the client's connection leads to a frozen node, as do the next six. As in silentNeighbours,
// it would need more than its 30 s if its own address took turns with the listed ones.
func wideBalancer(s *scene) {
	s.openAtHome(s.neighbours(func(_ *proxy.Conn, command proxy.Command) proxy.Action { return s.frozen(command) })...)
	frozen := map[*proxy.Conn]bool{}
	s.play(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		if isAmongFirst(7, frozen, c) {
			return s.frozen(command)
		}
		return pass
	})
	s.want(s.send(s.add()), "ok")
}

// In slowUpload each try needs four times the silence.
func slowUpload(s *scene) { s.uploadSlowly(4*silence, "SET", strings.Repeat("x", 100<<10)) }

// In slowerUpload each try outlasts the silence after which a shared connection counts as dead.
func slowerUpload(s *scene) { s.uploadSlowly(10*silence, "SET", strings.Repeat("x", 100<<10)) }

func slowUploadOfWords(s *scene) {
	s.uploadSlowly(4*silence, "RPUSH", slices.Repeat([]string{strings.Repeat("x", 1<<10)}, 100)...)
}

func (s *scene) uploadSlowly(each time.Duration, name string, words ...string) {
	s.open(request{Timeout: enough.Milliseconds()})
	tries := 0
	s.play(func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
		if s.isWrite(command) {
			tries++
			a = s.noteErrors(func() { tries-- })
			arrived := make(chan struct{})
			time.AfterFunc(each, func() { close(arrived) })
			a.Hold = arrived
		}
		return a
	})
	s.do(request{Op: "send", Commands: [][]string{append([]string{name, s.key}, words...)}})
	// The Go client keeps its first try going beside the others.
	if tries := locked(s, func() int { return tries }); s.kind != goClient && tries > 2 {
		s.Errorf("it began the upload %d times", tries)
	}
}

// In foreignScript every node has a script that the client has never sent.
func foreignScript(s *scene) {
	s.open(request{})
	s.play(func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
		if command.Is("SCRIPT", "EXISTS") {
			a.Answer = "*2\r\n:1\r\n:1\r\n"
		}
		return a
	})
	const own = "return 1"
	s.do(request{Op: "send", Commands: [][]string{{"EVAL", own, "1", s.key}}})
	digests := []string{strings.Repeat("0", 40), fmt.Sprintf("%X", sha1.Sum([]byte(own)))}
	got := s.next(s.start(request{Op: "send", Commands: [][]string{append([]string{"SCRIPT", "EXISTS"}, digests...)}}))
	if answers := fmt.Sprint(got[0].Value); answers != "[0 1]" && answers != "[false true]" {
		s.Errorf("got %+v", got)
	}
}
