package suite

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/regrid/regrid/test/clients/proxy"
)

// This file has the cases on subscriptions.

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

// noteNodeOf returns a function that tells which node last got such a command.
func (s *scene) noteNodeOf(name string) func() *proxy.Proxy {
	var latest *proxy.Proxy
	s.play(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		if command.Is(name) {
			latest = c.Proxy
		}
		return pass
	})
	return func() *proxy.Proxy { return locked(s, func() *proxy.Proxy { return latest }) }
}

// afflict has one node do that to each command.
func (s *scene) afflict(node *proxy.Proxy, fault func(proxy.Command) proxy.Action) {
	s.play(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		if c.Proxy == node {
			return fault(command)
		}
		return pass
	})
}

// subscribe returns once the key's state has come, and tells through which node.
func (s *scene) subscribe(r request) (answers <-chan []result, node *proxy.Proxy) {
	s.write("old")
	latest := s.noteNodeOf("SUBSCRIBE")
	r.Op = "subscribe"
	answers = s.start(r)
	s.awaitValue(answers, "old")
	return answers, latest()
}

// followsAfter wants a change to come through, though the subscriber's node now does that to each command.
func (s *scene) followsAfter(fault func(proxy.Command) proxy.Action) {
	s.open(request{})
	answers, node := s.subscribe(request{})
	node.Mute(s.key)
	s.afflict(node, fault)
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

// awaitsChange reports whether a command is one by which some client's wait watches its key.
func awaitsChange(command proxy.Command) bool {
	return command.Is("SUBSCRIBE") || command.Is("REG.WAIT") || command.Is("REG.STAMP")
}

func frozenCommandWait(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	isFrozen := s.freezeAt(awaitsChange)
	answers := s.start(request{Op: "send", Commands: [][]string{{"REG.WAIT", s.key, fmt.Sprint(s.write("old")), "3600000"}}})
	s.eventually("the key is watched", isFrozen)
	s.write("new")
	if got := s.next(answers); !strings.HasSuffix(fmt.Sprint(got[0].Value), " new]") {
		s.Errorf("got %+v", got)
	}
}

func frozenWait(s *scene) {
	s.open(request{})
	isFrozen := s.freezeAt(awaitsChange)
	answers := s.start(request{Op: "wait", Version: s.write("old")})
	s.eventually("the key is watched", isFrozen)
	s.write("new")
	s.awaitValue(answers, "new")
}

// In slowStates the subscriber must also subscribe anew, while every reply takes longer than a node's patience.
func slowStates(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	answers, _ := s.subscribe(request{})
	for _, p := range s.proxies {
		p.Delay(1500 * time.Millisecond)
	}
	s.write("new")
	s.awaitValue(answers, "new")
	s.cutAll()
	s.write("newer")
	s.awaitValue(answers, "newer")
}

func blindSubscriber(s *scene) { s.goBlind(request{}) }
func blindStream(s *scene)     { s.goBlind(request{Stream: true}) }

func (s *scene) goBlind(r request) {
	s.open(request{Timeout: brief.Milliseconds()})
	answers, _ := s.subscribe(r)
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
	s.awaitBehind(busy, answers)
}

// awaitBehind keeps changing another key until the new value comes.
func (s *scene) awaitBehind(busy string, answers <-chan []result) {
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

// atFirstSubscriber has the first node that gets a subscription to the key do that to each command from then on.
func (s *scene) atFirstSubscriber(fault func(*proxy.Proxy, proxy.Command) proxy.Action) {
	var node *proxy.Proxy
	s.play(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		if node == nil && command.Is("SUBSCRIBE") && slices.Contains(command, s.key) {
			node = c.Proxy
		}
		if c.Proxy == node {
			return fault(node, command)
		}
		return pass
	})
}

// In newKeyOutOfReach the node never gives the key's first state, and keeps the connection.
func newKeyOutOfReach(s *scene) {
	s.open(request{})
	s.write("new")
	s.atFirstSubscriber(func(node *proxy.Proxy, command proxy.Command) proxy.Action {
		if node.Mute(s.key); command.Is("EXISTS", s.key) {
			return cutOff(command)
		}
		return pass
	})
	busy := "other:" + s.key
	s.awaitBehind(busy, s.start(request{Op: "subscribe", OtherKey: busy}))
}

func mayNotProbe(command proxy.Command) proxy.Action {
	if command.Is("EXISTS") {
		return proxy.Refuse("NOPERM this user has no right to that command")
	}
	return pass
}

func probeRefused(s *scene) { s.followsAfter(mayNotProbe) }

func probeIsQuiet(s *scene) {
	s.open(request{})
	answers, _ := s.subscribe(request{})
	again := 0
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if command.Is("SUBSCRIBE") {
			again++
		}
		return mayNotProbe(command)
	})
	s.eventually("it subscribes again, twice", func() bool { return locked(s, func() bool { return again >= 2 }) })
	s.write("new")
	s.eventually("the value comes", func() bool {
		value := s.next(answers)[0].Value
		if value == "old" {
			s.Fatal("a state came twice")
		}
		return value == "new"
	})
}

func noRoomToWatch(s *scene) {
	s.open(request{})
	s.write("new")
	s.atFirstSubscriber(func(_ *proxy.Proxy, command proxy.Command) proxy.Action {
		if command.Is("SUBSCRIBE") {
			return proxy.Refuse("ERR TRYAGAIN this node watches as many keys as it can")
		}
		return pass
	})
	s.awaitValue(s.start(request{Op: "subscribe"}), "new")
}

// manyKeys names them all at once, as the libraries do when they connect anew.
func manyKeys(s *scene) {
	s.open(request{})
	var others []string
	for i := range 1100 {
		others = append(others, fmt.Sprint("many:", i))
	}
	answers, _ := s.subscribe(request{OtherKey: strings.Join(others, " ")})
	s.write("new")
	s.awaitValue(answers, "new")
}
