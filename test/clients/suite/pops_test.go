package suite

import (
	"fmt"
	"strings"
	"time"

	"github.com/regrid/regrid/test/clients/proxy"
)

// This file has the cases on blocking pops.

func (s *scene) push(elements ...string) {
	_, err := s.direct.List(s.key).PushBack(s.Context(), elements...)
	must(s.T, err)
}

func (s *scene) pop(command ...string) []result {
	return s.next(s.start(request{Op: "send", Commands: [][]string{command}}))
}

func (s *scene) wantTaken(got []result, element string, left int) {
	s.Helper()
	length, err := s.direct.List(s.key).Len(s.Context())
	if must(s.T, err); !strings.HasSuffix(fmt.Sprint(got[0].Value), " "+element+"]") || length != left {
		s.Errorf("got %+v with %d left, want %s with %d", got, length, element, left)
	}
}

func frozenPop(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	isFrozen := s.freezeAt(awaitsChange)
	answers := s.start(request{Op: "send", Commands: [][]string{{"BLPOP", "{" + s.key + "}empty", s.key, "0"}}})
	s.eventually("the pop waits", isFrozen)
	s.push("first", "second")
	s.wantTaken(s.next(answers), "first", 1)
}

func lostBlockingPop(s *scene) {
	s.open(request{})
	s.push("first", "second", "third")
	s.inTurn(pass, cutAfter)
	s.wantTaken(s.pop("BLPOP", s.key, "0"), "first", 2)
	date := time.Now().UnixMicro()
	for range 2 {
		s.wantTaken(s.pop("ONCE", fmt.Sprint("pop:", date), "BRPOP", s.key, "1"), "third", 1)
	}
}

func popTimesOut(s *scene) {
	s.open(request{})
	writes := 0
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if command.Is("ONCE") {
			writes++
		}
		return pass
	})
	began := time.Now()
	got := s.pop("BLPOP", s.key, "2")
	if took := time.Since(began); got[0].Value != nil || took < 2*time.Second {
		s.Errorf("got %+v after %v", got, took)
	}
	s.push("first")
	s.wantTaken(s.pop("BLPOP", s.key, "2"), "first", 0)
	if writes := locked(s, func() int { return writes }); writes > 4 {
		s.Errorf("two pops made %d writes", writes)
	}
}

func popAfterClose(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	waits := false
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		waits = waits || command.Is("REG.WAIT")
		return pass
	})
	answers := s.start(request{Op: "send", Commands: [][]string{{"BLPOP", s.key, "0"}}})
	s.eventually("the pop waits", func() bool { return locked(s, func() bool { return waits }) })
	s.do(request{Op: "disconnect"})
	s.push("job")
	s.want(s.next(answers), "refused")
	length, err := s.direct.List(s.key).Len(s.Context())
	if must(s.T, err); length != 1 {
		s.Error("the job was taken")
	}
}
