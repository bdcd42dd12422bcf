package suite

import (
	"slices"
	"strings"

	"github.com/regrid/regrid/test/clients/proxy"
)

// This file has the cases on discovery, credentials and the cluster's identity.

// hide has the cluster advertise addresses that never answer. It returns how many connections have used them.
func (s *scene) hide() (strayed func() int) {
	conns := map[*proxy.Conn]bool{}
	for i, node := range s.nodes {
		s.advertised[i] = s.startProxy(node, func(c *proxy.Conn, command proxy.Command) proxy.Action {
			s.mu.Lock()
			defer s.mu.Unlock()
			conns[c] = true
			return s.frozen(command)
		}).Addr
	}
	return func() int { return locked(s, func() int { return len(conns) }) }
}

// toOwn gives a blocking RedisCluster, which connects before it is wrapped, the map that it needs for that.
func (s *scene) toOwn() map[string]string {
	if s.kind != "redis-py-cluster" {
		return nil
	}
	mapping := map[string]string{}
	for _, hidden := range s.advertised {
		mapping[hidden] = s.proxies[0].Addr
	}
	return mapping
}

func balancer(s *scene) {
	strayed := s.hide()
	s.open(request{Map: s.toOwn()})
	s.want(s.send(s.add()), "ok")
	s.cutAll()
	s.want(s.send(s.add()), "ok")
	s.inTurn(pass, deafen)
	s.want(s.send(s.add()), "ok")
	// Neither the first connection nor the one after the cut has a try elsewhere before it.
	if own := s.proxies[0].Accepted(); strayed() > own-2 {
		s.Errorf("%d connections went astray, and %d to the balancer", strayed(), own)
	}
}

func noDiscovery(s *scene) {
	strayed := s.hide()
	s.open(request{NoDiscovery: true, Map: s.toOwn()})
	s.inTurn(pass, deafen, proxy.Refuse(down))
	s.want(s.send(s.add()), "ok")
	if strayed() > 0 {
		s.Error("the client dialled an address that it was not given")
	}
}

func addressMap(s *scene) {
	strayed, mapping := s.hide(), map[string]string{}
	for i, hidden := range s.advertised {
		mapping[hidden] = s.proxies[i].Addr
	}
	s.open(request{Map: mapping})
	s.freezeAt(s.isWrite)
	s.want(s.send(s.add()), "ok")
	if strayed() > 0 {
		s.Error("the client dialled an address without mapping it")
	}
}

// moveNodes gives every node a new address, and ends the old ones once the client has had the new list.
// A client has taken one list in when it asks for the next.
func (s *scene) moveNodes(meanwhile func()) {
	var moved []string
	for _, node := range s.nodes {
		moved = append(moved, s.startProxy(node, s.act).Addr)
	}
	lists := 0
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if s.advertised = moved; command.Is("CLUSTER", "NODES") {
			lists++
		}
		return pass
	})
	s.eventually("the client reads the list of nodes", func() bool {
		meanwhile()
		return locked(s, func() bool { return lists >= 2 })
	})
	s.play(func(c *proxy.Conn, _ proxy.Command) proxy.Action {
		return proxy.Action{CutBefore: slices.Contains(s.proxies, c.Proxy)}
	})
	s.cutAll()
}

func movedNodes(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	s.moveNodes(func() { s.want(s.send(s.get()), "ok") })
	s.want(s.send(s.add()), "ok")
}

func movedSubscriber(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	answers, _ := s.subscribe(request{})
	s.moveNodes(func() {})
	s.write("new")
	s.awaitValue(answers, "new")
}

// In deadSocket the client has reached the other nodes before, but they are frozen by the time that its connection goes silent.
func deadSocket(s *scene) {
	s.open(request{Timeout: patience.Milliseconds() / 2})
	reached := map[*proxy.Proxy]bool{}
	s.play(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		if s.isWrite(command) && !reached[c.Proxy] {
			reached[c.Proxy] = true
			if len(reached) < len(s.proxies) {
				return proxy.Refuse(down)
			}
		}
		return pass
	})
	s.want(s.send(s.add()), "ok")
	var last *proxy.Proxy
	s.play(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		switch {
		case last == nil && s.isWrite(command):
			last = c.Proxy
			return deafen
		case last != nil && c.Proxy != last:
			return s.frozen(command)
		}
		return pass
	})
	s.want(s.send(s.add()), "ok")
}

// freezeAt freezes the first node that gets such a command.
func (s *scene) freezeAt(matches func(proxy.Command) bool) (isFrozen func() bool) {
	var frozen *proxy.Proxy
	s.play(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		if frozen == nil && matches(command) {
			frozen = c.Proxy
		}
		if c.Proxy == frozen {
			return s.frozen(command)
		}
		return pass
	})
	return func() bool { return locked(s, func() bool { return frozen != nil }) }
}

// requirePassword plays a cluster that has one.
func (s *scene) requirePassword(password string) {
	s.play(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		given, action := "", proxy.Action{Answer: "+OK\r\n"}
		switch {
		case command.Is("AUTH"):
			given = command[len(command)-1]
		case command.Is("HELLO") && len(command) >= 5 && command[2:].Is("AUTH"):
			given, action = command[4], proxy.Action{Send: slices.Concat(command[:2], command[5:])}
		case c.LoggedIn:
			return pass
		default:
			return proxy.Refuse("NOAUTH Authentication required.")
		}
		if c.LoggedIn = given == password; !c.LoggedIn {
			return proxy.Refuse("WRONGPASS invalid username-password pair or user is disabled.")
		}
		return action
	})
}

func newPassword(s *scene) { s.changePassword(request{Password: "old"}) }
func ownLogin(s *scene)    { s.changePassword(request{Password: "old", OwnLogin: true}) }

func (s *scene) changePassword(r request) {
	s.requirePassword("old")
	s.open(r)
	s.want(s.send(s.add()), "ok")
	s.do(request{Op: "password", Password: "new"})
	s.requirePassword("new")
	s.writeAfterACut()
}

// writeAfterACut allows for the agent, whose client has to hear of the refusal and to connect anew before it asks for its password.
func (s *scene) writeAfterACut() {
	if s.cutAll(); strings.HasPrefix(s.kind, "agent") {
		s.eventually("the client reads", func() bool {
			return s.next(s.start(request{Op: "send", Commands: [][]string{s.get()}}))[0].Error == ""
		})
	}
	s.want(s.send(s.add()), "ok")
}

func gainedPassword(s *scene) {
	s.open(request{Provider: true})
	s.want(s.send(s.add()), "ok")
	s.do(request{Op: "password", Password: "first"})
	s.requirePassword("first")
	s.writeAfterACut()
}

// In latePassword the provider is behind the nodes for a while.
func latePassword(s *scene) {
	s.requirePassword("old")
	s.openWithTag(request{Password: "old", Timeout: 2 * patience.Milliseconds()})
	answers := s.listen()
	s.start(request{Op: "widen"})
	s.awaitValue(answers, "pong")
	accepted := func() (sum int) {
		for _, p := range s.proxies {
			sum += p.Accepted()
		}
		return sum
	}
	s.requirePassword("new")
	before := accepted()
	s.cutAll()
	s.eventually("it is refused a few times", func() bool { return accepted() > before+4 })
	s.do(request{Op: "password", Password: "new"})
	if strings.HasPrefix(s.kind, "agent") { // Its client hears of each refusal, and then subscribes anew.
		s.eventually("it has its key again", func() bool { return s.next(answers)[0].Error == "" })
	}
	for _, key := range []string{s.key, s.key + ":a"} {
		s.writeTo("new", key)
		s.awaitValue(answers, key+"=new")
	}
}

// In fullNode the library connects anew, to a node that takes no more clients.
func fullNode(s *scene) {
	s.open(request{})
	s.play(func(c *proxy.Conn, _ proxy.Command) proxy.Action {
		if c.Proxy == s.proxies[0] {
			return proxy.Refuse("ERR max number of clients reached")
		}
		return pass
	})
	s.cutAll()
	s.do(request{Op: "disconnect"})
	s.want(s.send(s.add()), "ok")
}

// In retiredPassword the package may have no way to learn the new password but to have the library connect anew.
func retiredPassword(s *scene) {
	s.requirePassword("old")
	s.open(request{Password: "old", OwnLogin: true, Timeout: brief.Milliseconds()})
	s.do(request{Op: "password", Password: "new"})
	s.requirePassword("new")
	s.cutAll()
	s.eventually("a write succeeds", func() bool { return s.send(s.add())[0].class() == "ok" })
}

// In duplicate the copy is for another cluster, and has another password.
func duplicate(s *scene) {
	var logins []string
	var writes int
	var other *proxy.Proxy
	other = s.startProxy(s.nodes[0], func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
		s.mu.Lock()
		defer s.mu.Unlock()
		switch {
		case command.Is("CLUSTER", "ID"):
			a.Answer = "$6\r\nothers\r\n"
		case command.Is("CLUSTER"):
			a.Edit = s.readdress([]string{other.Addr, other.Addr, other.Addr})
		case command.Is("AUTH"):
			logins, a.Answer = append(logins, command[len(command)-1]), "+OK\r\n"
		case command.Is("HELLO") && len(command) >= 5:
			logins, a.Send = append(logins, command[4]), slices.Concat(command[:2], command[5:])
		case s.isWrite(command):
			writes++
		}
		return a
	})
	s.requirePassword("first")
	s.open(request{Password: "first"})
	s.do(request{Op: "duplicate", Kind: s.kind, Addr: other.Addr, Password: "second"})
	s.want(s.send(s.add()), "ok")
	other.CutAll()
	s.want(s.send(s.add()), "ok")
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.ids) > 0 || writes < 2 || slices.Contains(logins, "first") {
		s.Errorf("the first cluster got %d writes, and the second %d, with the passwords %v", len(s.ids), writes, logins)
	}
}

func otherCluster(s *scene) { s.takenOver("$6\r\nothers\r\n") }

func otherClusterLocked(s *scene) { s.takenOver("-NOAUTH Authentication required.\r\n") }

// takenOver has the client's node give that reply to CLUSTER ID.
func (s *scene) takenOver(reply string) {
	s.open(request{})
	var taken *proxy.Proxy
	s.play(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		if s.isWrite(command) {
			taken = c.Proxy
		}
		return pass
	})
	s.want(s.send(s.add()), "ok")
	var strayed []proxy.Command
	s.play(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		switch {
		case c.Proxy == taken && command.Is("CLUSTER", "ID"):
			return proxy.Action{Answer: reply}
		case c.Proxy == taken && s.concernsKey(command):
			strayed = append(strayed, command)
		}
		return pass
	})
	locked(s, func() *proxy.Proxy { return taken }).CutAll()
	s.want(s.send(s.add()), "ok")
	if s.kind != "asyncio-cluster" {
		s.awaitValue(s.start(request{Op: "subscribe"}), "2")
	}
	if got := locked(s, func() []proxy.Command { return strayed }); len(got) > 0 {
		s.Errorf("another cluster got %v", got)
	}
}
