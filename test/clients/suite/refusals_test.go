package suite

import (
	"crypto/sha1"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/regrid/regrid/test/clients/proxy"
)

// This file has the cases on refusals that a client must neither hide nor cause.

func givenIDReused(s *scene) {
	s.open(request{})
	first := s.given(0, s.set(1))
	s.do(request{Op: "send", Commands: [][]string{first}})
	s.inTurn(pass, cutBefore)
	s.want(s.next(s.start(request{Op: "send", Commands: [][]string{slices.Concat(first[:2], s.set(2))}})), "refused|unknown")
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if s.isWrite(command) {
			return proxy.Refuse("ERR syntax error")
		}
		return pass
	})
	s.want(s.next(s.start(request{Op: "send", Commands: [][]string{slices.Concat(first[:2], s.set(3))}})), "refused|unknown")
	s.wantValue("1")
}

func readsAtALimit(s *scene) {
	s.open(request{})
	s.writeTo("5", s.key)
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if s.isWrite(command) {
			return proxy.Refuse("OOM no room")
		}
		return pass
	})
	get, add := []string{"GET", s.key}, []string{"INCR", s.key}
	s.wantValues("[5 refused 5 refused 5 refused]", get, add, get, add, get, add)
}

func readBeforeADoubt(s *scene) {
	s.open(request{})
	writes := 0
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if !s.isWrite(command) {
			return pass
		}
		if command[2:].Is("EXEC") {
			return proxy.Refuse("OOM no room")
		}
		writes++
		return proxy.Action{Deafen: writes == 2}
	})
	s.want(s.send(s.get(), s.add(), s.get(), s.add()), "ok", "ok", "ok", "ok")
}

func readsBetweenDeletes(s *scene) {
	s.open(request{})
	s.wantValues("[3]", []string{"HSET", s.key, "a", "1", "b", "2", "c", "3"})
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if s.isWrite(command) && !command[2:].Is("HDEL") {
			return proxy.Refuse("OOM no room")
		}
		return pass
	})
	var commands [][]string
	for _, field := range []string{"a", "b", "c"} {
		commands = append(commands, []string{"HGET", s.key, field}, []string{"HDEL", s.key, field})
	}
	s.wantValues("[1 1 2 1 3 1]", commands...)
}

func longAlternation(s *scene) {
	s.open(request{})
	for _, p := range s.proxies {
		p.Delay(100 * time.Millisecond)
	}
	var want []int
	for i := range 60 {
		want = append(want, i+1, i+1)
	}
	s.wantValues(fmt.Sprint(want), slices.Repeat([][]string{{"INCR", s.key}, {"GET", s.key}}, 60)...)
}

func digestsOnly(s *scene) {
	const script = "return redis.call('INCR', KEYS[1])"
	s.open(request{})
	s.play(func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
		if slices.ContainsFunc(command, func(word string) bool { return strings.EqualFold(word, "EVAL") }) {
			return proxy.Refuse("NOPERM no permissions to run that command")
		}
		if s.isWrite(command) { // Every node has the script.
			a.Send = slices.Concat(command[:2], []string{"EVAL", script}, command[4:])
		}
		return a
	})
	s.wantValues("[refused]", []string{"EVAL", script, "1", s.key})
	s.wantValues("[1]", []string{"EVALSHA", fmt.Sprintf("%x", sha1.Sum([]byte(script))), "1", s.key})
}

// In grantAfterAPause a request for a lease waits in a frozen node, for longer than a client tries to release a known grant.
func grantAfterAPause(s *scene) {
	const pause = 33 * time.Second
	s.open(request{Timeout: brief.Milliseconds()})
	s.inTurn(proxy.Refuse(down), s.frozen(nil))
	s.want(s.next(s.start(request{Op: "lease", TTL: 3000})), "refused")
	time.Sleep(pause)
	resolver := s.noteNodeOf("REG.RESOLVE")
	s.eventually("the request is resolved", func() bool { return resolver() != nil })
}
