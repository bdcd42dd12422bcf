package suite

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/test/clients/proxy"
)

// This file has the cases on the line of those who wait for a lease.

const (
	ticket = "ticket--"
	turn   = 100 * time.Millisecond

	handOver = `redis.call('DEL', KEYS[1]) redis.call('LEASE.ACQUIRE', KEYS[1], 'rival', 3600000)`
)

func lineOf(key string) string { return "regrid-line:{" + key + "}" }

func (s *scene) read(key string) string {
	value, err := s.direct.Get(s.Context(), key)
	must(s.T, err)
	return string(value.Data)
}

// lineUp has another hold the lease, and those tickets wait for it.
func (s *scene) lineUp(tickets string) *client.Lease {
	first, err := s.direct.TryAcquire(s.Context(), s.key, "first", time.Hour)
	must(s.T, err)
	if tickets != "" {
		_, err = s.direct.Set(s.Context(), lineOf(s.key), []byte(tickets))
		must(s.T, err)
	}
	s.open(request{})
	return first
}

// join returns once the client has one more ticket in the line.
func (s *scene) join(r request) <-chan []result {
	before := len(s.read(lineOf(s.key)))
	r.Op, r.TTL = "lease", time.Hour.Milliseconds()
	answers := s.start(r)
	s.eventually("it joins the line", func() bool { return len(s.read(lineOf(s.key))) == before+len(ticket) })
	return answers
}

// countMarks counts the scripts with which a waiter marks its ticket, before it passes others.
func (s *scene) countMarks() (count func() int) {
	marks := 0
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if slices.ContainsFunc(command, func(word string) bool { return strings.Contains(word, ".. '!' ..") }) {
			marks++
		}
		return pass
	})
	return func() int { return locked(s, func() int { return marks }) }
}

// passes has those tickets stand before the client, and never take their turn.
func (s *scene) passes(before string, turns time.Duration) {
	first := s.lineUp(before)
	answers := s.join(request{})
	_, err := s.direct.Exec(s.Context(), "APPEND", lineOf(s.key), "!behind-")
	must(s.T, err)

	released := time.Now()
	must(s.T, first.Release(s.Context()))
	s.want(s.next(answers), "ok")
	if waited := time.Since(released); waited < turns*turn {
		s.Errorf("it left those before it only %v", waited)
	}
	s.eventually("only the one behind it is left", func() bool { return s.read(lineOf(s.key)) == ".behind-" })
	s.do(request{Op: "leave"})
	s.want(s.next(answers), "ok")
}

func leaseWaitsInLine(s *scene) { s.passes(strings.Repeat(ticket, 7), 3) }

// In lineHasMarks four of the seven have marked their tickets, and are left more time.
func lineHasMarks(s *scene) {
	marks := s.countMarks()
	s.passes(strings.Repeat(ticket, 3)+strings.Repeat("!present", 4), 3+3)
	if marks() == 0 {
		s.Error("it passed others without marking its ticket")
	}
}

// In lineHasAReturner the first has been passed four times.
func lineHasAReturner(s *scene) { s.passes("&far-off", 1+16) }

// In passedWaiterReturns a rival wins twice, and removes the client's ticket each time.
func passedWaiterReturns(s *scene) {
	s.lineUp("")
	answers := s.join(request{Hold: 1})
	own := s.read(lineOf(s.key))[1:]
	for _, sign := range []string{"#", "$"} {
		_, err := s.direct.Set(s.Context(), lineOf(s.key), []byte("#earlier.behind-"))
		must(s.T, err)
		_, err = s.direct.Eval(s.Context(), handOver, s.key, nil)
		must(s.T, err)
		s.eventually("it is back before those who were never passed", func() bool { return s.read(lineOf(s.key)) == "#earlier"+sign+own+".behind-" })
	}
	_, err := s.direct.Delete(s.Context(), s.key)
	must(s.T, err)
	s.want(s.next(answers), "ok")
}

func joinRefused(s *scene) { s.joinsAfter(proxy.Refuse("OOM the memory is full")) }

func joinInDoubt(s *scene) { s.joinsAfter(cutBefore) }

// joinsAfter does that to the first attempt of each join, and ends its repeats. Later the lease changes hands.
func (s *scene) joinsAfter(first proxy.Action) {
	s.lineUp(ticket)
	tried := map[string]bool{}
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if !s.isWrite(command) || !slices.Contains(command, lineOf(s.key)) {
			return pass
		}
		if tried[command[1]] {
			return proxy.Refuse("IDEXPIRED the id is too old")
		}
		tried[command[1]] = true
		return first
	})
	answers := s.start(request{Op: "lease", TTL: time.Hour.Milliseconds(), Hold: 1})
	s.eventually("it tries to join", func() bool { return locked(s, func() bool { return len(tried) > 0 }) })
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if s.isWrite(command) && tried[command[1]] {
			return proxy.Refuse("IDEXPIRED the id is too old")
		}
		return pass
	})
	_, err := s.direct.Eval(s.Context(), handOver, s.key, nil)
	must(s.T, err)
	s.eventually("it is last in the line", func() bool {
		line := s.read(lineOf(s.key))
		return len(line) == 2*len(ticket) && strings.HasPrefix(line, ticket+".")
	})
	_, err = s.direct.Delete(s.Context(), s.key)
	must(s.T, err)
	s.want(s.next(answers), "ok")
}

// In lineKeepsOrder only a waiter that has marked its ticket may pass another, which a busy machine may have held up.
func lineKeepsOrder(s *scene) {
	first, marks := s.lineUp(""), s.countMarks()
	var waiting []<-chan []result
	for range 5 {
		waiting = append(waiting, s.join(request{Hold: 1}))
	}
	must(s.T, first.Release(s.Context()))
	var tokens []int64
	for _, answers := range waiting {
		tokens = append(tokens, number(s.next(answers)[0].Value))
		s.want(s.next(answers), "ok")
	}
	if !slices.IsSorted(tokens) && marks() == 0 {
		s.Errorf("in the order in which they came, their tokens are %v", tokens)
	}
	s.eventually("the line is gone", func() bool { return s.read(lineOf(s.key)) == "" })
}

// In lineKeepsMoving the first in line is dead, and others come and go between it and the client.
func lineKeepsMoving(s *scene) {
	const shuffle = `local line = redis.call('GET', KEYS[1]) or ''
if line:sub(1, 8) == 'the dead' then redis.call('SET', KEYS[1], 'the dead' .. ARGV[1] .. line:sub(-8)) end`
	first := s.lineUp("the dead" + strings.Repeat(ticket, 16))
	answers, others := s.join(request{Hold: 1}), 0
	must(s.T, first.Release(s.Context()))
	s.eventually("it gets the lease", func() bool {
		others++
		_, err := s.direct.Eval(s.Context(), shuffle, lineOf(s.key), []string{strings.Repeat(ticket, 16+others%15)})
		must(s.T, err)
		return len(answers) > 0
	})
	s.want(s.next(answers), "ok")
}

// In hastyWaiters none has the time to pass all the dead.
func hastyWaiters(s *scene) { s.hastyWaitersPass(strings.Repeat(ticket, 32)) }

func deadReturner(s *scene) { s.hastyWaitersPass("+far-off") }

func (s *scene) hastyWaitersPass(dead string) {
	must(s.T, s.lineUp(dead).Release(s.Context()))
	s.eventually("one gets the lease", func() bool {
		return s.next(s.start(request{Op: "lease", TTL: time.Hour.Milliseconds(), Wait: (5 * turn).Milliseconds(), Hold: 1}))[0].Error == ""
	})
}

func waiterGivesUp(s *scene) {
	s.lineUp(ticket)
	s.want(s.next(s.start(request{Op: "lease", TTL: time.Hour.Milliseconds(), Wait: (5 * turn).Milliseconds()})), "refused")
	s.eventually("it has left the line", func() bool { return s.read(lineOf(s.key)) == ticket })
}

// The clients are installed apart, so each has its own copy.
func TestEveryClientHasTheSameScriptsForTheLine(t *testing.T) {
	script := regexp.MustCompile("(?s)(?:`|\"\"\")(local line = .*?)(?:`|\"\"\")")
	var first []string
	for _, path := range []string{"internal/lines/lines.go", "clients/go/regridredis/line.go", "clients/javascript/src/line.js", "clients/python/regrid_redis/_line.py"} {
		source, err := os.ReadFile("../../../" + path)
		must(t, err)
		scripts := script.FindAllStringSubmatch(string(source), -1)
		if len(scripts) != 4 {
			t.Fatalf("%s has %d scripts", path, len(scripts))
		}
		for i, match := range scripts {
			if first = append(first, match[1]); match[1] != first[i] {
				t.Errorf("%s differs in:\n%s", path, match[1])
			}
		}
	}
}
