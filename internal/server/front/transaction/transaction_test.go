package transaction

import (
	"bytes"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/command"
)

func watch(t *testing.T, s *State, keys string, stamps ...int64) {
	t.Helper()
	added, err := s.Unwatched(bytes.Fields([]byte(keys)))
	if err != nil || len(added) != len(stamps) {
		t.Fatalf("WATCH %s adds %q: %v", keys, added, err)
	}
	if len(added) > 0 {
		s.Watch(added)
		reply := op.Reply{Token: op.Token{Kind: op.Array}}
		for _, stamp := range stamps {
			reply.Items = append(reply.Items, op.Reply{Token: op.Token{Kind: op.Int, Int: stamp}})
		}
		s.TakeStamps(reply)
	}
}

func TestAKeysFirstWatchDecides(t *testing.T) {
	var s State
	watch(t, &s, "{t}a {t}a", 1)
	watch(t, &s, "{t}b {t}a", 2)
	s.Begin()
	s.Unwatch()
	got, refusal := s.Finish()
	if refusal != "" || len(got.Guards) != 2 || got.Guards[0].Stamp != 1 || got.Guards[1].Stamp != 2 {
		t.Errorf("got %+v, %q", got, refusal)
	}
	if s != (State{}) {
		t.Errorf("EXEC has left %+v", s)
	}
}

func TestNothingRunsAfterARefusal(t *testing.T) {
	for name, mishap := range map[string]func(*State){
		"MULTI":          (*State).RefuseBegin,
		"WATCH":          func(s *State) { s.RefuseWatch(); watch(t, s, "a") },
		"a stamp's read": func(s *State) { s.Watch([][]byte{[]byte("a")}); watch(t, s, "a") },
		"a step":         func(s *State) { s.Begin(); s.Add(command.Parsed{Awaits: command.Change}) },
	} {
		var s State
		mishap(&s)
		s.Begin()
		s.Add(command.Saying(op.AppendOK(nil)))
		if _, refusal := s.Finish(); !strings.HasPrefix(refusal, "EXECABORT") {
			t.Errorf("after a refusal of %s, EXEC gives %q", name, refusal)
		}
	}
}
