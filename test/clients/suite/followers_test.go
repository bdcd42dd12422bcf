package suite

import (
	"time"

	"github.com/regrid/regrid/test/clients/proxy"
)

// This file has the cases on a key and a prefix that share a connection.

// openWithTag gives the key a hash tag. The cases run side by side, and a node follows only 16 prefixes without one.
func (s *scene) openWithTag(r request) {
	s.key = "{" + s.key + "}"
	s.open(r)
}

// listen returns once the key's state has come.
func (s *scene) listen() <-chan []result {
	s.write("old")
	answers := s.start(request{Op: "listen"})
	s.awaitValue(answers, s.key+"=old")
	return answers
}

// atPatterns does first to the first PSUBSCRIBE, and later to the others.
func (s *scene) atPatterns(first, later proxy.Action) {
	s.play(func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
		if command.Is("PSUBSCRIBE") {
			a, first = first, later
		}
		return a
	})
}

func listingBeforePong(s *scene) {
	s.openWithTag(request{Timeout: enough.Milliseconds()})
	answers := s.listen()
	s.writeTo("1", s.key+":a")
	s.atPatterns(cutBefore, pass)
	s.start(request{Op: "widen"})
	for _, want := range []string{s.key + ":a=1", "pong"} {
		if got := s.next(answers)[0]; got.Value != want {
			s.Fatalf("got %+v, want %s", got, want)
		}
	}
}

func prefixOutOfReach(s *scene) {
	s.openWithTag(request{Timeout: brief.Milliseconds()})
	answers := s.listen()
	s.writeTo("1", s.key+":a")
	s.start(request{Op: "widen"})
	s.awaitValue(answers, "pong")
	refusal := proxy.Refuse("ERR " + down)
	refusal.Edit = func(reply string) string { // As at a real node, the key's state comes first.
		time.Sleep(100 * time.Millisecond)
		return reply
	}
	s.atPatterns(refusal, refusal)
	s.cutAll()
	s.awaitError(answers)
}

func refusedPattern(s *scene) { s.outlivesPattern("NOPERM No permissions to access a channel") }
func noRoomForPattern(s *scene) {
	s.outlivesPattern("ERR TRYAGAIN this node follows as many prefixes as it can")
}

func (s *scene) outlivesPattern(refusal string) {
	s.openWithTag(request{})
	answers := s.listen()
	s.atPatterns(cutBefore, proxy.Refuse(refusal))
	s.start(request{Op: "widen"})
	s.awaitError(answers)
	s.write("new")
	s.awaitValue(answers, s.key+"=new")
}

func withdrawnPattern(s *scene) {
	s.openWithTag(request{})
	answers := s.listen()
	s.start(request{Op: "widen"})
	s.awaitValue(answers, "pong")
	refusal := proxy.Refuse("NOPERM No permissions to access a channel")
	s.atPatterns(refusal, refusal)
	s.cutAll()
	s.awaitError(answers)
	s.write("new")
	s.awaitValue(answers, s.key+"=new")
}

func prefixInAnOutage(s *scene) {
	s.addsPrefixWhile(func(*proxy.Conn) proxy.Action { return proxy.Refuse("ERR " + down) })
}

func prefixWithAnOverdueKey(s *scene) {
	s.addsPrefixWhile(func(c *proxy.Conn) proxy.Action {
		c.Push("-ERR TRYAGAIN a key is overdue\r\n")
		return cutBefore
	})
}

// addsPrefixWhile has each node fail at the pattern twice, which is more than a client would ask for room.
func (s *scene) addsPrefixWhile(fault func(*proxy.Conn) proxy.Action) {
	s.openWithTag(request{Timeout: enough.Milliseconds()})
	answers := s.listen()
	s.writeTo("1", s.key+":a")
	left := 2 * len(s.proxies)
	s.play(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		if !command.Is("PSUBSCRIBE") || left == 0 {
			return pass
		}
		left--
		return fault(c)
	})
	s.start(request{Op: "widen"})
	s.awaitValue(answers, s.key+":a=1")
}
