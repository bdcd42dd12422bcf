package suite

import (
	"maps"
	"strings"
	"time"

	"github.com/regrid/regrid/test/clients/proxy"
)

// This file has the cases on prefixes.

// followsPrefixAfter wants a change, a new key and a deletion to come through, all made while the follower's node does that to each command.
func (s *scene) followsPrefixAfter(fault func(proxy.Command) proxy.Action) {
	want, seen := map[string]string{}, map[string]string{}
	write := func(name, value string) {
		_, err := s.direct.Set(s.Context(), s.key+name, []byte(value))
		must(s.T, err)
		want[s.key+name] = value
	}
	remove := func(name string) {
		_, err := s.direct.Delete(s.Context(), s.key+name)
		must(s.T, err)
		delete(want, s.key+name)
	}
	for _, name := range []string{"kept", "changed", "deleted"} {
		write(name, "old")
	}
	latest := s.noteNodeOf("PSUBSCRIBE")
	s.open(request{Timeout: enough.Milliseconds()})
	answers := s.start(request{Op: "follow"})
	await := func() {
		for !maps.Equal(seen, want) {
			results := s.next(answers)
			s.want(results, "ok")
			key, value, _ := strings.Cut(results[0].Value.(string), "=")
			if seen[key] == value {
				s.Fatalf("%s came as %q again", key, value)
			}
			if seen[key] = value; value == "" {
				delete(seen, key)
			}
		}
	}
	await()
	node := latest()
	node.Mute(s.key + "*")
	s.afflict(node, fault)
	write("changed", "new")
	remove("deleted")
	write("added", "new")
	await()
	remove("kept")
	await()
}

func frozenFollower(s *scene) { s.followsPrefixAfter(s.frozen) }
func cutOffFollower(s *scene) { s.followsPrefixAfter(cutOff) }

func killedFollower(s *scene) {
	s.followsPrefixAfter(func(proxy.Command) proxy.Action { return proxy.Action{CutBefore: true} })
}

// reconnectedFollower loses a deletion's message, and has the library replace its connection.
func reconnectedFollower(s *scene) {
	mute := func(pattern string) {
		for _, p := range s.proxies {
			p.Mute(pattern)
		}
	}
	s.writeTo("old", s.key+"deleted")
	s.open(request{Timeout: enough.Milliseconds()})
	answers := s.start(request{Op: "follow"})
	s.awaitValue(answers, s.key+"deleted=old")
	mute(s.key + "*")
	_, err := s.direct.Delete(s.Context(), s.key+"deleted")
	must(s.T, err)
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if command.Is("PSUBSCRIBE") {
			mute("")
		}
		return pass
	})
	s.do(request{Op: "reconnect"})
	s.awaitValue(answers, s.key+"deleted=")
}

func endlessListing(s *scene) {
	s.openWithTag(request{Timeout: brief.Milliseconds()})
	answers := s.listen()
	s.start(request{Op: "widen"})
	s.awaitValue(answers, "pong")
	told := make(chan struct{})
	defer close(told)
	s.play(func(c *proxy.Conn, command proxy.Command) (a proxy.Action) {
		if command.Is("PSUBSCRIBE") {
			a.Send = proxy.Command{"PING"}
			a.Edit = func(string) string {
				for {
					select {
					case <-told:
						return ""
					case <-time.After(silence):
						c.Push(">1\r\n$7\r\nlisting\r\n")
					}
				}
			}
		}
		return a
	})
	s.cutAll()
	s.awaitError(answers)
}
