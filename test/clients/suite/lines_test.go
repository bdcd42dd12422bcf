package suite

import (
	"slices"
	"strings"
	"sync/atomic"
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

// In leaseWaitsInLine seven stand before the client, and never take their turn.
func leaseWaitsInLine(s *scene) {
	const turns = 3
	first := s.lineUp(strings.Repeat(ticket, 7))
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

func joinInDoubt(s *scene) { s.joinsAfter(cutAfter) }

// joinsAfter does that to the client's first request, and to any write of the shared ticket. Later the lease changes hands.
func (s *scene) joinsAfter(first proxy.Action) {
	s.lineUp(ticket)
	writes := 0
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if !s.isWrite(command) {
			return pass
		}
		if writes++; writes > 1 && !slices.Contains(command, "REG.SET") {
			return pass
		}
		return first
	})
	answers := s.start(request{Op: "lease", TTL: time.Hour.Milliseconds(), Hold: 1})
	s.eventually("it asks with its ticket", func() bool {
		_, err := s.direct.Eval(s.Context(), handOver, s.key, nil)
		must(s.T, err)
		return locked(s, func() bool { return writes > 3 })
	})
	s.eventually("it is last in the line, and there once", func() bool {
		line := s.read(lineOf(s.key))
		return len(line) == 2*len(ticket) && strings.HasPrefix(line, ticket+".")
	})
	_, err := s.direct.Delete(s.Context(), s.key)
	must(s.T, err)
	s.want(s.next(answers), "ok")
}

func joinUnderWay(s *scene) {
	s.lineUp(ticket)
	s.losesTheAnswer(request{Wait: time.Second.Milliseconds()}, func(<-chan []result) {
		s.eventually("it has a ticket", func() bool { return s.read(lineOf(s.key)) != ticket })
		time.Sleep(3 * time.Second / 2)
	})
	s.eventually("it has left the line", func() bool { return s.read(lineOf(s.key)) == ticket })
}

func noLine(s *scene) {
	first := s.lineUp("")
	_, err := s.direct.Exec(s.Context(), "HSET", lineOf(s.key), "field", "value")
	must(s.T, err)
	var askedPlainly atomic.Bool
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if slices.Contains(command, "LEASE.ACQUIRE") && !slices.Contains(command, "TICKET") {
			askedPlainly.Store(true)
		}
		return pass
	})
	answers := s.start(request{Op: "lease", TTL: time.Hour.Milliseconds(), Hold: 1})
	s.eventually("it asks without a ticket", askedPlainly.Load)
	must(s.T, first.Release(s.Context()))
	s.want(s.next(answers), "ok")
}

// In lineKeepsOrder a waiter may be passed only if a busy machine has held it up for a turn.
func lineKeepsOrder(s *scene) {
	first := s.lineUp("")
	var waiting []<-chan []result
	for range 5 {
		waiting = append(waiting, s.join(request{Hold: 1}))
	}
	released, slowest := time.Now(), time.Duration(0)
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if slices.Contains(command, "LEASE.RELEASE") {
			released, slowest = time.Now(), max(slowest, time.Since(released))
		}
		return pass
	})
	must(s.T, first.Release(s.Context()))
	var tokens []int64
	for _, answers := range waiting {
		tokens = append(tokens, number(s.next(answers)[0].Value))
		s.want(s.next(answers), "ok")
	}
	if !slices.IsSorted(tokens) && locked(s, func() bool { return slowest < turn }) {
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

func waiterIsTimed(s *scene) {
	s.open(request{})
	_, err := s.direct.Exec(s.Context(), "LEASE.ACQUIRE", s.key, "other", "3600000")
	must(s.T, err)
	again := false
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		again = again || s.isWrite(command) && command[2:].Is("LEASE.ACQUIRE") && command[len(command)-1] != ""
		return pass
	})
	answers := s.start(request{Op: "lease", TTL: enough.Milliseconds(), Hold: 1})
	s.eventually("the waiter asks with its ticket", func() bool { return locked(s, func() bool { return again }) })
	_, err = s.direct.Delete(s.Context(), s.key)
	must(s.T, err)
	s.want(s.next(answers), "ok")
}
