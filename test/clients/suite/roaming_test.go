package suite

import (
	"strings"

	"github.com/regrid/regrid/test/clients/proxy"
)

// appendToOther writes a key that it is not given, and appendToOwn only its own.
const appendToOther, appendToOwn = "return redis.call('APPEND', KEYS[1] .. 'other', ARGV[1])", "return redis.call('APPEND', KEYS[1], ARGV[1])"

func scriptThatRoams(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	for _, refused := range []string{"a", "b", "c"} {
		own := "{" + s.key + "}" + refused
		s.play(refusing(1, refused))
		s.wantValues("[1 2 3]",
			[]string{"APPEND", own + "other", "a"}, []string{"EVAL", appendToOther, "1", own, "b"}, []string{"APPEND", own + "other", "c"})
	}
	// The script waits for the read before it, and the write behind it must not go on meanwhile.
	own := "{" + s.key + "}"
	s.writeTo("5", own)
	s.wantValues("[5 1 3]", []string{"GET", own}, []string{"EVAL", appendToOther, "1", own, "d"}, []string{"APPEND", own + "other", "ee"})
}

// In settledScriptsGoTogether the ids of one round trip have one date.
func settledScriptsGoTogether(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	dates, questions := map[int64]bool{}, 0
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if s.isWrite(command) {
			dates[timeOf(command[1])] = true
		} else if command.Is("COMMAND", "ROAMS") {
			questions++
		}
		return pass
	})
	var commands [][]string
	for _, key := range "abcdefghijklmnopqrstuvwxyz" {
		commands = append(commands, []string{"EVAL", appendToOwn, "1", "{" + s.key + "}" + string(key), "x"})
	}
	s.values(commands...)
	s.values(commands...)
	if trips, asked := locked(s, func() int { return len(dates) }), locked(s, func() int { return questions }); trips > 13 || asked > 1 {
		s.Errorf("52 scripts took %d round trips, and %d questions", trips, asked)
	}
}

// In roamersTooLargeToTell the list is an undeclared key of the read, and then of the delete.
func roamersTooLargeToTell(s *scene) {
	if s.kind == goClient && !*inBatches {
		s.Skip("these would be calls of their own")
	}
	s.open(request{Timeout: enough.Milliseconds()})
	own := "{" + s.key + "}"
	list, filler := own+"items", []string{"SET", s.key + "+", strings.Repeat("x", 128<<10)}
	for range 4 {
		s.values([]string{"RPUSH", list, strings.Repeat("x", 400<<10)})
	}
	for _, pair := range [][2][]string{
		{{"EVAL", "return redis.call('LRANGE', KEYS[1] .. 'items', 0, -1)", "1", own}, {"DEL", list}},
		{{"LRANGE", list, "0", "-1"}, {"EVAL", "return redis.call('DEL', KEYS[1] .. 'items')", "1", own}},
	} {
		s.values(pair[0], filler, pair[1])
		s.values(pair[0], pair[1])
		s.wantValues("[4]", []string{"LLEN", list})
	}
}
