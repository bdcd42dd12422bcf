package suite

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/regrid/regrid/test/clients/proxy"
)

// This file has the cases on what a library does by itself: it times out, connects anew, and routes.

// In hiccup the writes come one by one while all nodes are silent, which ends soon after the first has timed out.
func hiccup(s *scene) {
	const writes = 10
	s.open(request{Timeout: brief.Milliseconds()})
	release := make(chan struct{})
	s.play(func(*proxy.Conn, proxy.Command) proxy.Action { return proxy.Action{Hold: release} })
	time.AfterFunc(brief*7/6, func() { close(release) })
	answers := make([]<-chan []result, writes)
	for i := range answers {
		answers[i] = s.start(request{Op: "send", Commands: [][]string{s.add()}})
		time.Sleep(brief / writes)
	}
	ran := 1
	for _, answer := range answers {
		outcome := s.next(answer)[0]
		for id := outcome.ID; id != "" && outcome.Error != ""; {
			outcome = s.next(s.start(request{Op: "resolve", ID: id}))[0]
		}
		if outcome.class() == "ok" {
			ran++
		}
	}
	<-release
	s.play(nil)
	s.addOnce()
	s.wantValue(fmt.Sprint(ran))
}

// addOnce is for a client with a brief timeout, which a busy machine may outlast.
func (s *scene) addOnce() {
	id := fmt.Sprint("given:", time.Now().UnixMicro())
	s.eventually("a write succeeds", func() bool {
		return s.next(s.start(request{Op: "send", Commands: [][]string{append([]string{"ONCE", id}, s.add()...)}}))[0].Error == ""
	})
}

func lostGuard(s *scene) {
	s.open(request{})
	transact := func(meanwhile func()) []result {
		answers := s.start(request{Op: "transact"})
		s.want(s.next(answers), "ok")
		meanwhile()
		s.do(request{Op: "commit"})
		return s.next(answers)
	}
	s.want(transact(func() {
		s.write("5")
		s.cutAll()
		s.do(request{Op: "disconnect"})
	}), "not-run")
	s.wantValue("5")
	s.want(transact(s.cutAll), "ok")
	s.wantValue("1000")
}

func refusedWatch(s *scene) {
	s.open(request{})
	for _, unguarded := range []bool{true, false} {
		s.write("5")
		s.inTurn(proxy.Refuse("NOPERM no"))
		s.want(s.next(s.start(request{Op: "transact"})), "refused")
		s.play(nil)
		answers := s.start(request{Op: "transact", Unguarded: unguarded})
		if !unguarded {
			s.want(s.next(answers), "ok")
			s.do(request{Op: "commit"})
		}
		s.want(s.next(answers), "ok")
		s.wantValue("1000")
	}
}

// In anySpelling a library that routes may find the key in some of the commands, and not in others.
func anySpelling(s *scene) {
	s.open(request{})
	var commands [][]string
	for i := range 12 {
		spellings := [][]string{{"SET", s.key, fmt.Sprint(i)}, s.set(i), s.given(i, s.set(i))}
		commands = append(commands, spellings[i%len(spellings)])
	}
	var mu sync.Mutex
	var order []string
	s.play(func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
		if s.isWrite(command) {
			a.Edit = func(reply string) string {
				mu.Lock()
				defer mu.Unlock()
				order = append(order, command[len(command)-1])
				return reply
			}
		}
		if s.isWrite(command) && command[len(command)-1] == "0" { // so that a command on another connection would overtake it
			hold := make(chan struct{})
			time.AfterFunc(100*time.Millisecond, func() { close(hold) })
			a.Hold = hold
		}
		return a
	})
	for _, r := range s.next(s.start(request{Op: "send", Commands: commands, Unawaited: true})) {
		s.want([]result{r}, "ok")
	}
	s.wantValue("11")
	mu.Lock()
	defer mu.Unlock()
	if order[0] != "0" {
		s.Errorf("the writes ran in the order %v", order)
	}
}

func (s *scene) given(n int, command []string) []string {
	return append([]string{"ONCE", fmt.Sprint("given", n, ":", time.Now().UnixMicro())}, command...)
}

func givenIDsStayOpen(s *scene) {
	s.open(request{})
	s.inTurn(pass, cutBefore, pass, cutAfter)
	commands := [][]string{s.given(1, s.add()), s.given(2, s.add()), s.given(3, s.add())}
	s.want(s.next(s.start(request{Op: "send", Commands: commands})), "ok", "ok", "ok")
	s.wantValue("3")
}

// In flushOnce the proxy plays FLUSHALL, since other cases share the cluster.
func flushOnce(s *scene) {
	s.open(request{})
	s.play(func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
		if command.Is("FLUSHALL") {
			a.Answer = "+OK\r\n"
		}
		return a
	})
	s.cutAll()
	s.do(request{Op: "send", Commands: [][]string{{"FLUSHALL"}}})
	flushes := 0
	s.play(func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
		if command.Is("FLUSHALL") {
			flushes++
			a.Send, a.Deafen = s.given(flushes, []string{"DEL", s.key}), true
			a.Edit = func(reply string) string {
				time.AfterFunc(200*time.Millisecond, s.cutAll)
				return reply
			}
		}
		return a
	})
	results := s.next(s.start(request{Op: "send", Commands: [][]string{{"FLUSHALL"}, s.add()}}))
	if sent := locked(s, func() int { return flushes }); sent != 1 || !strings.Contains(results[0].Error, "UNKNOWN") {
		s.Errorf("got %+v after %d flushes", results, sent)
	}
	s.want(results[1:], "ok")
	s.wantValue("1")
}

func frozenWalk(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	count := request{Op: "send", Commands: [][]string{{"DBSIZE"}}}
	s.play(func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
		if command.Is("DBSIZE") {
			a.Answer, a.Edit = ":7\r\n", func(reply string) string { time.Sleep(2 * time.Second); return reply }
		}
		return a
	})
	s.do(count)
	s.freezeAt(func(command proxy.Command) bool { return command.Is("DBSIZE") })
	began := time.Now()
	if s.do(count); time.Since(began) > enough {
		s.Errorf("it stayed on the frozen node for %v", time.Since(began))
	}
}

// countThrough has the client send DBSIZE, with an action for each try.
func (s *scene) countThrough(action func(try int) proxy.Action) {
	s.open(request{Timeout: 2 * patience.Milliseconds()})
	tries := 0
	s.play(func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
		if command.Is("DBSIZE") {
			tries++
			a = action(tries)
			a.Answer = ":7\r\n"
		}
		return a
	})
	s.do(request{Op: "send", Commands: [][]string{{"DBSIZE"}}})
}

// In lostCount one connection goes silent while new ones to its address are answered, as when a node freezes behind a balancer.
func lostCount(s *scene) {
	s.countThrough(func(try int) proxy.Action { return proxy.Action{Deafen: try == 1} })
}

func countLostTwice(s *scene) {
	s.countThrough(func(try int) proxy.Action { return proxy.Action{Deafen: try <= 2} })
}

func longCount(s *scene) {
	slow := proxy.Action{Edit: func(reply string) string { time.Sleep(10 * silence); return reply }}
	s.countThrough(func(int) proxy.Action { return slow })
}

func lostStatus(s *scene) {
	s.open(request{Timeout: 2 * patience.Milliseconds()})
	lost := false
	s.play(func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
		if command.Is("REGRID") {
			a.Answer, a.Deafen, lost = "$2\r\n{}\r\n", !lost, true
		}
		return a
	})
	began := time.Now()
	if s.do(request{Op: "send", Commands: [][]string{{"REGRID", "STATUS"}}}); time.Since(began) > enough {
		s.Errorf("it stayed on the dead socket for %v", time.Since(began))
	}
}
