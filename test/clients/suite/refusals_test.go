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

// In readBeforeAStop the second read must be asked again, and the MSET is both in doubt and overtaken.
func readBeforeAStop(s *scene) {
	s.open(request{})
	for _, trouble := range []string{"GET", "INCR"} {
		s.writeTo("5", s.key)
		reads, seen := 0, map[string]bool{}
		s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
			if command.Is("GET") {
				if reads++; reads == 2 && trouble == "GET" {
					return proxy.Refuse("TRYAGAIN busy")
				}
			}
			switch {
			case !s.isWrite(command):
			case command[2:].Is("EXEC"):
				return proxy.Refuse("OOM no room")
			case (command[2:].Is("MSET") || command[2:].Is(trouble)) && !seen[command[2]]:
				seen[command[2]] = true
				return proxy.Action{Edit: func(string) string { return "-UNKNOWN no answer\r\n" }}
			}
			return pass
		})
		get, other := []string{"GET", s.key}, "{"+s.key+"}+"
		got := s.values(get, []string{"INCR", s.key}, get, []string{"MSET", s.key, "9", other, "9"}, []string{"DECR", other})
		if !strings.HasPrefix(got, "[5 6 6 ") && !strings.HasPrefix(got, "[5 6 refused ") {
			s.Errorf("with trouble for %s it got %s", trouble, got)
		}
	}
}

// In pairsGoTogether the ids of one round trip have one date.
func pairsGoTogether(s *scene) {
	s.open(request{})
	dates := map[int64]bool{}
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if s.isWrite(command) {
			dates[timeOf(command[1])] = true
		}
		return pass
	})
	s.want(s.send(slices.Repeat([][]string{s.get(), s.add()}, 20)...), slices.Repeat([]string{"ok"}, 40)...)
	if trips := locked(s, func() int { return len(dates) }); trips > 10 {
		s.Errorf("20 pairs took %d round trips", trips)
	}
}

func readsBetweenDeletes(s *scene) {
	s.open(request{})
	var commands [][]string
	for _, field := range []string{"a", "b", "c"} {
		commands = append(commands, []string{"HGET", s.key, field}, []string{"HDEL", s.key, field})
	}
	for _, refusal := range []string{"OOM no room", "ERR the transaction exceeded its time limit", "TRYAGAIN the disk is full"} {
		s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
			if s.isWrite(command) && !command[2:].Is("HDEL") && !command[2:].Is("HSET") {
				return proxy.Refuse(refusal)
			}
			return pass
		})
		s.wantValues("[3]", []string{"HSET", s.key, "a", "1", "b", "2", "c", "3"})
		s.wantValues("[1 1 2 1 3 1]", commands...)
	}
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

func steadyReplies(s *scene) {
	s.open(request{})
	s.play(func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
		if command.Is("REG.GET") {
			a.Edit = func(reply string) string { time.Sleep(50 * time.Millisecond); return reply }
		}
		return a
	})
	s.want(s.next(s.start(request{Op: "send", Commands: slices.Repeat([][]string{s.get()}, 160)})), slices.Repeat([]string{"ok"}, 160)...)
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
