package suite

import (
	"crypto/sha1"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/regrid/regrid/test/clients/proxy"
)

// This file has the cases on when a client leaves a node, what it takes along, and when it comes back.

// silence is what a package puts up with before it tries another node.
const silence = 500 * time.Millisecond

// stall has the node that gets the next write answer nothing that matches, from then on.
func (s *scene) stall(matches func(proxy.Command) bool) (stalled func() *proxy.Proxy) {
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
	return func() *proxy.Proxy { return locked(s, func() *proxy.Proxy { return node }) }
}

func (s *scene) hastyCallerLeaves(stalled func(proxy.Command) bool) {
	s.open(request{})
	s.stall(stalled)
	hasty := request{Op: "send", Commands: [][]string{s.add()}, Wait: (silence * 4 / 5).Milliseconds()}
	s.eventually("a write succeeds", func() bool { return s.next(s.start(hasty))[0].Error == "" })
}

func hastyCaller(s *scene) { s.hastyCallerLeaves(func(proxy.Command) bool { return true }) }

func hastyCallerCutOff(s *scene) { s.hastyCallerLeaves(s.concernsKey) }

// In wayHome a write may also come home because the other nodes were silent, on a busy machine. That takes time.
// The Go client tries side by side.
func wayHome(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	stalled := s.stall(s.concernsKey)
	s.want(s.send(s.add()), "ok")
	home := stalled()
	var tried, written time.Time
	mended, busy := false, false
	s.play(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		if c.Proxy != home || !s.concernsKey(command) {
			return pass
		}
		if tried = time.Now(); s.isWrite(command) {
			written = tried
		}
		if !mended {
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
				if s.kind != goClient && !mended && !busy && !written.IsZero() && written.Sub(began) < silence {
					s.Error("a caller's write was the try at the failed node")
				}
				busy = busy || time.Since(began) >= silence
				return !happened.IsZero()
			})
		})
	}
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
	if first := order[:min(len(order), 3)]; time.Since(began) < silence && slices.Contains(first, named) && slices.Contains(first, s.proxies[0]) {
		s.Error("it took its own node for another")
	}
}

// In slowUpload each try needs four times the silence.
func slowUpload(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	s.play(func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
		if s.isWrite(command) {
			arrived := make(chan struct{})
			time.AfterFunc(4*silence, func() { close(arrived) })
			a.Hold = arrived
		}
		return a
	})
	s.do(request{Op: "send", Commands: [][]string{{"SET", s.key, strings.Repeat("x", 100<<10)}}})
	// The Go client keeps its first try going beside the others.
	if tries := locked(s, func() int { return len(s.ids) }); s.kind != goClient && tries > 2 {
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
