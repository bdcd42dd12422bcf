package suite

import (
	"slices"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/test/clients/proxy"
)

// This file has the cases on holding a lease.

const leaseTime = 3 * time.Second

func leaseRenews(s *scene) {
	s.open(request{})
	answers := s.start(request{Op: "lease", TTL: leaseTime.Milliseconds()})
	s.want(s.next(answers), "ok")
	s.inTurn(pass, cutAfter)
	time.Sleep(leaseTime + leaseTime/3)
	s.wantValue(s.key)
	s.do(request{Op: "leave"})
	s.want(s.next(answers), "ok")
	s.wantValue("")
}

// holdsAfter has the first write with each word run at once, while its reply is withheld for so long.
// The lease must be held when its block begins.
func (s *scene) holdsAfter(delays map[string]time.Duration) {
	s.open(request{Timeout: enough.Milliseconds()})
	withheldUntil := map[string]time.Time{}
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		for _, word := range command {
			if delay, ok := delays[word]; ok && s.isWrite(command) {
				delete(delays, word)
				withheldUntil[command[1]] = time.Now().Add(delay)
				return cutAfter
			}
		}
		if slices.ContainsFunc(command, func(id string) bool { return time.Now().Before(withheldUntil[id]) }) {
			return proxy.Refuse("TRYAGAIN busy")
		}
		return pass
	})
	answers := s.start(request{Op: "lease", TTL: leaseTime.Milliseconds()})
	s.want(s.next(answers), "ok")
	s.wantValue(s.key)
	s.do(request{Op: "leave"})
	s.want(s.next(answers), "ok")
}

func leaseComesLate(s *scene) {
	s.holdsAfter(map[string]time.Duration{"LEASE.ACQUIRE": leaseTime / 3, "LEASE.RENEW": leaseTime * 4 / 3})
}

func leaseTooShort(s *scene) {
	s.open(request{})
	s.play(func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
		if slices.Contains(command, "LEASE.ACQUIRE") || slices.Contains(command, "LEASE.RENEW") {
			a.Edit = func(reply string) string { time.Sleep(client.MinLease); return reply }
		}
		return a
	})
	s.want(s.next(s.start(request{Op: "lease", TTL: client.MinLease.Milliseconds()})), "refused")
}

func leaseLost(s *scene) {
	s.open(request{})
	answers := s.start(request{Op: "lease", TTL: leaseTime.Milliseconds()})
	s.want(s.next(answers), "ok")
	_, err := s.direct.Delete(s.Context(), s.key)
	must(s.T, err)
	s.do(request{Op: "leave"})
	s.want(s.next(answers), "refused")
}

// disownsAfter has the reply to a grant lost, and the key out of reach until the outage is over. The lease, which
// would last an hour, must then be released: by a block that ran after all, or by the waiter that failed.
func (s *scene) disownsAfter(r request, outage func(answers <-chan []result)) {
	s.losesTheAnswer(r, outage)
	s.eventually("the lease is released", func() bool { return s.read(s.key) == "" })
}

func (s *scene) losesTheAnswer(r request, outage func(answers <-chan []result)) {
	asked := false
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		switch {
		case asked && s.concernsKey(command):
			return proxy.Refuse("ERR " + down)
		case slices.Contains(command, "LEASE.ACQUIRE"):
			asked = true
			return cutAfter
		}
		return pass
	})
	r.Op, r.TTL, r.Hold = "lease", time.Hour.Milliseconds(), 1
	outage(s.start(r))
	s.play(nil)
}

func grantUnderWay(s *scene) {
	const wait = time.Second
	s.open(request{})
	s.disownsAfter(request{Wait: wait.Milliseconds()}, func(<-chan []result) { time.Sleep(wait * 3 / 2) })
}

func grantInDoubt(s *scene) {
	s.open(request{Timeout: brief.Milliseconds()})
	s.disownsAfter(request{}, func(answers <-chan []result) { s.want(s.next(answers), "refused") })
}

// In waitBesideALease the client has one pooled connection, if it has a pool, and another caller waits for another key.
func waitBesideALease(s *scene) {
	other := "other:" + s.key
	s.open(request{Pool: 1})
	answers := s.start(request{Op: "lease", TTL: leaseTime.Milliseconds()})
	s.want(s.next(answers), "ok")
	old, err := s.direct.Set(s.Context(), other, []byte("old"))
	must(s.T, err)
	changed := s.driver.start(request{Op: "wait", Client: s.key, Key: other, Version: old.Version})
	time.Sleep(leaseTime * 4 / 3)
	s.wantValue(s.key)
	_, err = s.direct.Set(s.Context(), other, []byte("new"))
	must(s.T, err)
	s.awaitValue(changed, "new")
	s.do(request{Op: "leave"})
	s.want(s.next(answers), "ok")
}

// In crowdOfWaiters the client has one pooled connection, if it has a pool, and others of its callers wait for another lease.
func crowdOfWaiters(s *scene) {
	const waiters = 12
	other := "other:" + s.key
	held, err := s.direct.TryAcquire(s.Context(), other, "first", time.Hour)
	must(s.T, err)
	s.open(request{Pool: 1})
	var waiting []<-chan []result
	for range waiters {
		waiting = append(waiting, s.driver.start(request{Op: "lease", Client: s.key, Key: other, TTL: time.Hour.Milliseconds(), Hold: 1}))
	}
	s.eventually("they wait", func() bool { return len(s.read(lineOf(other))) == waiters*len(ticket) })
	answers := s.start(request{Op: "lease", TTL: leaseTime.Milliseconds(), Hold: (leaseTime * 4 / 3).Milliseconds()})
	s.want(s.next(answers), "ok")
	s.want(s.next(answers), "ok")
	must(s.T, held.Release(s.Context()))
	for _, answers := range waiting {
		s.want(s.next(answers), "ok")
		s.want(s.next(answers), "ok")
	}
}
