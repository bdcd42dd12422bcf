package suite

import (
	"fmt"
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/test/clients/proxy"
)

// This file has the cases on commands with several keys, and on commands that a client has never heard of.

// otherKey is in another slot than the scene's.
func (s *scene) otherKey() string {
	other := s.key + "+"
	for keyslot.Of([]byte(other)) == keyslot.Of([]byte(s.key)) {
		other += "+"
	}
	return other
}

// values sends commands that the history does not record, and gives their replies or the classes of their errors.
func (s *scene) values(commands ...[]string) string {
	s.Helper()
	var values []any
	for _, r := range s.next(s.start(request{Op: "send", Commands: commands, Unawaited: true})) {
		if r.Error != "" {
			s.Log(r.Error)
			r.Value = r.class()
		}
		values = append(values, r.Value)
	}
	return fmt.Sprint(values)
}

func (s *scene) wantValues(want string, commands ...[]string) {
	s.Helper()
	if got := s.values(commands...); got != want {
		s.Errorf("%v got %s, want %s", commands, got, want)
	}
}

func (s *scene) writeTo(value string, keys ...string) {
	for _, key := range keys {
		_, err := s.direct.Set(s.Context(), key, []byte(value))
		must(s.T, err)
	}
}

func severalKeys(s *scene) {
	s.open(request{})
	other, refused := s.otherKey(), map[string]bool{}
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if command.Is("ONCE") && command[2:].Is("MSET") {
			refused[command[1]] = true
		}
		// A scout may read the key, a hedge may bring a late copy of the opening read, and the MSET, which is not keywise, may be resolved.
		ofOneKey := command.Is("EXISTS", s.key) || command.Is("REG.GET") || command.Is("REG.RESOLVE") && refused[command[2]]
		if slices.Contains(command, s.key) != slices.Contains(command, other) && !ofOneKey {
			s.Errorf("it sent only a part: %v", command)
		}
		return pass
	})
	s.writeTo("a", s.key, other)
	s.wantValues("[refused]", []string{"MSET", s.key, "b", other, "b"})
	s.wantValues("[[a <nil> a]]", []string{"MGET", s.key, "absent", other})
	s.wantValues("[2]", []string{"TOUCH", s.key, other})
	s.wantValues("[2]", []string{"UNLINK", s.key, other, s.key})
	s.wantValues("[0]", []string{"EXISTS", s.key, other})
}

// deleteOnlyTheFirst has the next write, a delete, reach only the scene's key. That is then made again.
func (s *scene) deleteOnlyTheFirst(id *string, later proxy.Action) {
	s.writeTo("old", s.key, s.otherKey())
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		switch {
		case command.Is("REG.RESOLVE"):
			s.Errorf("one key cannot speak for all: %v", command)
		case s.isWrite(command) && *id == "":
			*id = command[1]
			return proxy.Action{Send: command[:4], Edit: func(string) string {
				s.writeTo("new", s.key)
				return "-UNKNOWN 1 of the 2 keys failed\r\n"
			}}
		case s.isWrite(command):
			return later
		}
		return pass
	})
}

func deleteInPart(s *scene) {
	s.open(request{})
	s.deleteOnlyTheFirst(new(string), pass)
	s.wantValues("[2]", []string{"DEL", s.key, s.otherKey()})
	s.wantValues("[[new <nil>]]", []string{"MGET", s.key, s.otherKey()})
}

// In deleteMeetsAnOldNode the repeat is refused by a node that does not know its form.
func deleteMeetsAnOldNode(s *scene) {
	s.open(request{})
	const oneKeyOnly = "ERR regrid is atomic for one key only"
	both := []string{"DEL", s.key, s.otherKey()}
	for _, write := range [][]string{both, s.given(0, both)} {
		var id string
		s.deleteOnlyTheFirst(&id, proxy.Refuse(oneKeyOnly))
		got := s.next(s.start(request{Op: "send", Commands: [][]string{write}, Unawaited: true}))[0]
		if s.play(nil); got.ID == "" || got.ID != id {
			s.Fatalf("it sent the id %s, and got %+v", id, got)
		}
		if got := s.next(s.start(request{Op: "resolve", ID: id}))[0]; number(got.Value) != 1 {
			s.Errorf("resolving gave %+v", got)
		}
	}
	s.inTurn(proxy.Refuse(oneKeyOnly))
	s.wantValues("[refused]", both)
	s.wantValues("[unknown]", s.given(1, both))
}

func severalKeysInPlace(s *scene) {
	s.open(request{})
	other, busy := s.otherKey(), proxy.Refuse("TRYAGAIN busy")
	add, both := []string{"INCR", other}, []string{"MGET", s.key, other}
	for _, faults := range [][]proxy.Action{{busy}, {deafen}, {pass, busy}, {pass, pass, busy}, {pass, pass, cutAfter}} {
		s.writeTo("0", s.key, other)
		s.inTurn(pass, faults...)
		s.wantValues("[1 [0 1] 2 2 1 [<nil> 1]]", add, both, add, []string{"DEL", s.key, other}, add, both)
	}
}

func atomicInPlace(s *scene) {
	s.open(request{})
	other, busy := "{"+s.key+"}+", proxy.Refuse("TRYAGAIN busy")
	add, both := []string{"INCR", other}, []string{"MGET", s.key, other}
	for _, faults := range [][]proxy.Action{{busy}, {deafen}, {cutAfter}, {pass, busy}, {pass, pass, cutAfter}} {
		s.writeTo("5", s.key)
		s.inTurn(pass, faults...)
		got := s.values([]string{"RENAMENX", s.key, other}, both, add, both, []string{"DEL", s.key, other})
		if strings.Replace(got, "true", "1", 1) != "[1 [<nil> 5] 6 [<nil> 6] 1]" { // as redis-py gives it
			s.Errorf("the pipeline got %s", got)
		}
	}
	if ids := locked(s, func() string { return fmt.Sprint(s.ids) }); strings.Contains(ids, ":") {
		s.Errorf("some of its receipts must last: %s", ids)
	}
}

func leaseInPlace(s *scene) {
	s.open(request{})
	grant, err := s.direct.Exec(s.Context(), "LEASE.ACQUIRE", s.key, "me", "600000")
	must(s.T, err)
	token := fmt.Sprint(grant.([]any)[1])
	s.inTurn(pass, proxy.Refuse("TRYAGAIN busy"))
	got := s.values([]string{"LEASE.RELEASE", s.key, token}, []string{"REG.SET", "{" + s.key + "}+", "1", "iflease", s.key, token})
	if strings.Count(got, "[1 ") != 1 {
		s.Errorf("the release and the write got %s", got)
	}
}

// describe gives an entry in the reply to COMMAND, for a command whose second argument is its key.
func describe(name, flag string) string {
	list := func(items ...string) string { return fmt.Sprint("*", len(items), "\r\n", strings.Join(items, "")) }
	word := func(text string) string { return string(resp.AppendBulk(nil, text)) }
	const zero, one, two, three = ":0\r\n", ":1\r\n", ":2\r\n", ":3\r\n"
	begin := list(word("type"), word("index"), word("spec"), list(word("index"), two))
	find := list(word("type"), word("range"), word("spec"), list(word("lastkey"), zero, word("keystep"), one, word("limit"), zero))
	spec := list(word("flags"), list(), word("begin_search"), begin, word("find_keys"), find)
	return list(word(name), three, list("+"+flag+"\r\n"), two, two, one, list(), list(), list(spec), list())
}

// In newCommand the nodes gain two commands, as in an upgrade. The write's reply is lost, and it is resolved before the next.
func newCommand(s *scene) {
	s.open(request{})
	s.writeTo("0", s.key)
	lost := false
	s.play(func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
		switch {
		case command.Is("COMMAND") && len(command) == 1:
			a.Edit = func(reply string) string {
				count, entries, _ := strings.Cut(reply[1:], "\r\n")
				return fmt.Sprint("*", number(count)+2, "\r\n", entries, describe("new.read", "readonly"), describe("new.add", "write"))
			}
		case command.Is("NEW.READ"):
			a.Send = proxy.Command{"GET", command[2]}
		case s.isWrite(command) && command[2:].Is("NEW.ADD"):
			a.Send, a.Deafen, lost = proxy.Command{"ONCE", command[1], "INCR", command[4]}, !lost, true
		}
		return a
	})
	read, add := []string{"NEW.READ", "word", s.key}, []string{"NEW.ADD", "word", s.key}
	s.eventually("it reads with no id", func() bool { return s.values(read) == "[0]" })
	s.wantValues("[1 2 2]", add, add, read)
}

// In severalGuards the proxy plays a node that takes a transaction on two keys.
func severalGuards(s *scene) {
	s.open(request{})
	other := "{" + s.key + "}+"
	var guards []string
	s.play(func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
		if command.Is("REG.STAMP", s.key, other) {
			a.Answer = "*2\r\n:7\r\n:8\r\n"
		} else if s.isWrite(command) && command[2:].Is("EXEC") {
			a.Answer, guards = "*1\r\n:1\r\n", command[3:]
		}
		return a
	})
	s.values([]string{"WATCH", s.key, other}, []string{"MULTI"}, []string{"INCR", other}, []string{"EXEC"})
	if got := locked(s, func() []string { return guards }); !slices.Equal(got, []string{s.key, "7", other, "8"}) {
		s.Errorf("its guards were %v", got)
	}
}
