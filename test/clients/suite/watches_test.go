package suite

import (
	"slices"
	"strings"
	"time"

	"github.com/regrid/regrid/test/clients/proxy"
)

// This file has the cases on subscriptions and leases.

func (s *scene) write(value string) (version uint64) {
	result, err := s.direct.Set(s.Context(), s.key, []byte(value))
	must(s.T, err)
	return result.Version
}

// awaitValue allows for repeats of earlier values, but for no error.
func (s *scene) awaitValue(answers <-chan []result, value string) {
	s.Helper()
	s.eventually("the value comes", func() bool {
		results := s.next(answers)
		s.want(results, "ok")
		return results[0].Value == value
	})
}

// subscribe returns once the key's state has come, and tells through which node.
func (s *scene) subscribe(r request) (answers <-chan []result, node *proxy.Proxy) {
	s.write("old")
	var latest *proxy.Proxy
	s.play(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		if command.Is("SUBSCRIBE") {
			latest = c.Proxy
		}
		return pass
	})
	r.Op = "subscribe"
	answers = s.start(r)
	s.awaitValue(answers, "old")
	return answers, locked(s, func() *proxy.Proxy { return latest })
}

// followsAfter wants a change to come through, though the subscriber's node now does that to each command.
func (s *scene) followsAfter(fault func(proxy.Command) proxy.Action) {
	s.open(request{})
	answers, node := s.subscribe(request{})
	node.Mute(s.key)
	s.play(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		if c.Proxy == node {
			return fault(command)
		}
		return pass
	})
	began := time.Now()
	s.write("new")
	s.awaitValue(answers, "new")
	s.Logf("the change came %v after the fault", time.Since(began).Round(time.Millisecond))
}

func (s *scene) frozen(proxy.Command) proxy.Action {
	return proxy.Action{Hold: s.ended, CutBefore: true}
}

// cutOff answers PING and confirms subscriptions, as such a node does.
func cutOff(command proxy.Command) proxy.Action {
	if command.Is("EXISTS") {
		return proxy.Refuse("ERR " + down)
	}
	return pass
}

func frozenSubscriber(s *scene) { s.followsAfter(s.frozen) }
func cutOffSubscriber(s *scene) { s.followsAfter(cutOff) }

func frozenWait(s *scene) {
	s.open(request{})
	isFrozen := s.freezeAt(func(command proxy.Command) bool { return command.Is("SUBSCRIBE") || command.Is("REG.WAIT") })
	answers := s.start(request{Op: "wait", Version: s.write("old")})
	s.eventually("the key is watched", isFrozen)
	s.write("new")
	s.awaitValue(answers, "new")
}

func blindSubscriber(s *scene) {
	s.open(request{Timeout: brief.Milliseconds()})
	answers, _ := s.subscribe(request{})
	for _, p := range s.proxies {
		p.Mute(s.key)
	}
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action { return cutOff(command) })
	s.awaitError(answers)
}

func (s *scene) awaitError(answers <-chan []result) {
	s.Helper()
	s.eventually("the caller gets an error", func() bool { return s.next(answers)[0].Error != "" })
}

// loseSlot plays a node that reads other keys, but cannot reach this one's majority. It closes its subscribers' connections.
func (s *scene) loseSlot(node *proxy.Proxy) {
	node.Mute(s.key)
	go func() {
		for {
			select {
			case <-time.After(time.Second):
				node.CutAll()
			case <-s.ended:
				return
			}
		}
	}()
}

func keyOutOfReach(s *scene) {
	s.open(request{})
	answers, node := s.subscribe(request{OtherKey: "other:" + s.key})
	s.loseSlot(node)
	s.write("new")
	s.awaitValue(answers, "new")
}

// In keyBehindABusyOne the node closes the connection only once, and the other key keeps changing.
func keyBehindABusyOne(s *scene) {
	s.open(request{})
	busy := "other:" + s.key
	answers, node := s.subscribe(request{OtherKey: busy})
	node.Mute(s.key)
	s.play(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		if c.Proxy == node && command.Is("EXISTS", s.key) {
			return cutOff(command)
		}
		return pass
	})
	node.CutAll()
	s.write("new")
	s.eventually("the value comes", func() bool {
		_, err := s.direct.Add(s.Context(), busy, 1)
		must(s.T, err)
		for len(answers) > 0 {
			if s.next(answers)[0].Value == "new" {
				return true
			}
		}
		return false
	})
}

// In frozenInTurn the timeout is over once the first node has been left, so a third is not tried in silence.
func frozenInTurn(s *scene) {
	s.open(request{Timeout: brief.Milliseconds()})
	answers, _ := s.subscribe(request{})
	freezeAt := []string{"EXISTS", "SUBSCRIBE"}
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if len(freezeAt) > 0 && command.Is(freezeAt[0]) {
			freezeAt = freezeAt[1:]
			return s.frozen(command)
		}
		return pass
	})
	s.awaitError(answers)
}

func keyWithoutMajority(s *scene) {
	s.open(request{Timeout: brief.Milliseconds()})
	answers, _ := s.subscribe(request{OtherKey: "other:" + s.key})
	for _, p := range s.proxies {
		s.loseSlot(p)
	}
	s.awaitError(answers)
}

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

// In leaseWaitsInLine seven stand before the client, and never take their turn.
func leaseWaitsInLine(s *scene) {
	const ticket, turns = "ticket--", 300 * time.Millisecond
	ctx, line := s.Context(), "regrid-line:{"+s.key+"}"
	readLine := func() string {
		value, err := s.direct.Get(ctx, line)
		must(s.T, err)
		return string(value.Data)
	}
	first, err := s.direct.TryAcquire(ctx, s.key, "first", time.Hour)
	must(s.T, err)
	_, err = s.direct.Set(ctx, line, []byte(strings.Repeat(ticket, 7)))
	must(s.T, err)
	s.open(request{})
	answers := s.start(request{Op: "lease", TTL: time.Minute.Milliseconds()})
	s.eventually("it joins the line", func() bool { return len(readLine()) == 8*len(ticket) })
	_, err = s.direct.Exec(ctx, "APPEND", line, "behind--")
	must(s.T, err)

	released := time.Now()
	must(s.T, first.Release(ctx))
	s.want(s.next(answers), "ok")
	if waited := time.Since(released); waited < turns {
		s.Errorf("it left those before it only %v", waited)
	}
	s.eventually("only the one behind it is left", func() bool { return readLine() == "behind--" })
	s.do(request{Op: "leave"})
	s.want(s.next(answers), "ok")
}

// holdsAfter has the first write with each word run at once, while its reply is withheld for so long.
// The lease must be held when its block begins.
func (s *scene) holdsAfter(delays map[string]time.Duration) {
	_, err := s.direct.Set(s.Context(), "regrid-line:{"+s.key+"}", []byte("ticket--"))
	must(s.T, err)
	s.open(request{})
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

func lineIsSlow(s *scene) { s.holdsAfter(map[string]time.Duration{"won": leaseTime * 4 / 3}) }

func leaseLost(s *scene) {
	s.open(request{})
	answers := s.start(request{Op: "lease", TTL: leaseTime.Milliseconds()})
	s.want(s.next(answers), "ok")
	_, err := s.direct.Delete(s.Context(), s.key)
	must(s.T, err)
	s.do(request{Op: "leave"})
	s.want(s.next(answers), "refused")
}
