package suite

import (
	"fmt"
	"slices"
	"strings"

	"github.com/regrid/regrid/test/clients/proxy"
)

// This file has the cases on what a client must know of a command's keys.

// besideUnwrapped runs a check with the library alone, if that is a plain one, and then with the client under test.
func (s *scene) besideUnwrapped(check func()) {
	if s.kind != goClient && !strings.HasSuffix(s.kind, "cluster") {
		writes := 0
		s.play(func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
			if command.Is("INCR") || command.Is("DEL") || command.Is("COPY") { // The nodes require ids.
				writes++
				a.Send = s.given(writes, command)
			}
			return a
		})
		s.open(request{Unwrapped: true})
		check()
		s.do(request{Op: "close"})
		s.play(nil)
	}
	s.open(request{})
	check()
}

func keylessInPlace(s *scene) {
	key := "{" + s.key + "}+"
	get, add, remove := []string{"GET", key}, []string{"INCR", key}, []string{"DEL", key}
	s.besideUnwrapped(func() {
		own := s.given(0, add)
		s.wantValues("[<nil> 1 1 1]", get, own, []string{"REG.RESOLVE", key, own[1]}, remove)
		if strings.HasSuffix(s.kind, "cluster") { // whose pipelines need a key in each command's first argument
			return
		}
		scan, usage := []string{"SCAN", "0", "MATCH", key + "*", "COUNT", "1000"}, []string{"MEMORY", "USAGE", key}
		s.wantValues("[<nil> 1 [0 ["+key+"]] 1 1 [0 []]]", get, add, scan, get, remove, scan)
		if got := s.values(usage, add, usage, remove); strings.Contains(got, "refused") {
			s.Errorf("reads that no transaction can hold got %s", got)
		}
	})
}

// In unknownKeys a node runs a command that none describes. The first reply is lost, and the next attempt refused.
func unknownKeys(s *scene) {
	s.open(request{})
	attempts := 0
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if command.Is("REG.RESOLVE") {
			s.Errorf("it has guessed the key: %v", command)
		}
		if !s.isWrite(command) {
			return pass
		}
		if attempts++; attempts == 2 {
			return proxy.Refuse("TRYAGAIN busy")
		}
		return proxy.Action{Send: proxy.Command{"ONCE", command[1], "INCR", command[4]}, CutAfter: attempts == 1}
	})
	add := []string{"NEW.ADD", "word", s.key}
	s.wantValues("[1 2]", add, add)
}

// In newRelease the nodes first play an earlier release, which does not know that a key follows IFLEASE.
func newRelease(s *scene) {
	s.play(func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
		if command.Is("CLIENT", "CAPA") {
			a.Edit = func(string) string { return ":6\r\n" }
		} else if command.Is("COMMAND") {
			a.Edit = strings.NewReplacer("IFLEASE", "NOTHING").Replace
		}
		return a
	})
	s.open(request{})
	report := "{" + s.key + "}+"
	s.wantValues("[<nil>]", []string{"GET", report})
	s.play(nil)
	if s.cutAll(); s.kind == goClient { // which goes by the end of its connections, and must have seen one
		s.send(s.get())
	}
	grant, err := s.direct.Exec(s.Context(), "LEASE.ACQUIRE", report+"lease", "me", "600000")
	must(s.T, err)
	token := fmt.Sprint(grant.([]any)[1])
	s.values([]string{"GET", report}, []string{"REG.SET", report, "done", "IFLEASE", report + "lease", token}, []string{"LEASE.RELEASE", report + "lease", token})
	s.wantValues("[done]", []string{"GET", report})
}

// readOnly plays a node at which the user may only read the scene's key. It loses the reply to each id's first attempt that runs.
func (s *scene) readOnly() {
	firstKeys, seen := map[*proxy.Conn]string{}, map[string]bool{}
	s.play(func(c *proxy.Conn, command proxy.Command) (a proxy.Action) {
		switch first, inMulti := firstKeys[c]; {
		case command.Is("MULTI"):
			firstKeys[c] = ""
		case command.Is("EXEC"):
			delete(firstKeys, c)
		case command.Is("REG.RESOLVE", s.key):
			return proxy.Refuse("NOPERM No permissions to access a key")
		case s.isWrite(command):
			if delete(firstKeys, c); first == s.key || first == "" && slices.Index(command, s.key) == 3 {
				return proxy.Refuse("NOPERM No permissions to access a key")
			}
			a.CutAfter, seen[command[1]] = inMulti && !seen[command[1]], true
		case inMulti && first == "":
			firstKeys[c] = command[1]
		}
		return a
	})
}

func readOnlyFirstKeyCut(s *scene) {
	s.open(request{})
	s.writeTo("5", s.key)
	s.readOnly()
	rights, cut := locked(s, func() proxy.Script { return s.script }), false
	s.play(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		if s.isWrite(command) && !cut {
			cut = true
			return cutBefore
		}
		return rights(c, command)
	})
	if got := s.values([]string{"COPY", s.key, "{" + s.key + "}+"}); got != "[1]" && got != "[true]" {
		s.Errorf("it got %s", got)
	}
}

func readOnlyFirstKey(s *scene) {
	own := "{" + s.key + "}+"
	s.writeTo("5", s.key)
	check := func() {
		got := s.values([]string{"COPY", s.key, own}, []string{"INCR", own}, []string{"DEL", own})
		if strings.Replace(got, "true", "1", 1) != "[1 6 1]" { // as redis-py gives it
			s.Errorf("the pipeline got %s", got)
		}
	}
	s.besideUnwrapped(check)
	s.readOnly()
	check()
}

func readOnlyFirstStep(s *scene) {
	s.open(request{})
	s.writeTo("5", s.key)
	s.readOnly()
	watch, multi, get, exec := []string{"WATCH", s.key}, []string{"MULTI"}, []string{"GET", s.key}, []string{"EXEC"}
	s.wantValues("[OK QUEUED QUEUED [5 1]]", multi, get, []string{"INCR", "{" + s.key + "}+"}, exec)
	s.wantValues("[OK OK QUEUED [5]]", watch, multi, get, exec)
	s.wantValues("[OK 5]", watch, get)
	s.writeTo("6", s.key)
	s.wantValues("[OK QUEUED <nil>]", multi, get, exec)
	const others = 999 // The transaction is as long as may be.
	sets := slices.Repeat([][]string{{"SET", "{" + s.key + "}+", "v"}}, others)
	s.wantValues("[OK"+strings.Repeat(" QUEUED", 1+others)+" [6"+strings.Repeat(" OK", others)+"]]", slices.Concat([][]string{multi, get}, sets, [][]string{exec})...)
}
