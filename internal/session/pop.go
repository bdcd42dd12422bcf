package session

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/longdouble"
	"github.com/regrid/regrid/internal/relay"
)

// pop runs a blocking pop, as package relay describes.
func (s *Session) pop(dst []byte, words []string, deadline time.Time) []byte {
	_, inner := unwrap(lower(words[0]), words)
	timeout, err := longdouble.ParseTimeout([]byte(inner[len(inner)-1]))
	if err != nil {
		return s.refuseAlone(dst, request{words: words}, err.Error(), deadline)
	}
	timeout = min(cmp.Or(timeout, relay.Forever), relay.Forever)
	start, until, keys := len(dst), time.Now().Add(timeout), relay.SourcesOf(inner)
	renewed := func() time.Time { return s.deadlineOf(request{cameAt: time.Now()}) }
	try := func(deadline time.Time) []byte {
		s.batch.commands = append(s.batch.commands, relay.Command{Words: relay.WithoutBlocking(words), At: s.batch.position})
		return s.send(s.life, dst[:start], deadline)
	}
	if len(inner) < len(words) {
		s.hold(nil, relay.TurnAt(keys, min(timeout, relay.GivenIDWait)), deadline) // Only the pop can say what became of the id.
		return try(renewed())
	}
	for dst = try(deadline); isNull(dst[start:]) && time.Now().Before(until); dst = try(renewed()) {
		if turn := s.hold(nil, relay.TurnAt(keys, time.Until(until)), renewed()); isError(turn) {
			return s.refuseAlone(dst[:start], request{words: words}, textOf(turn), renewed())
		} else if bytes.HasPrefix(turn, []byte("*2\r\n:0\r\n")) {
			break
		}
	}
	if string(dst[start:]) == "$-1\r\n" { // A move that has waited in vain gives the other null.
		dst[start] = '*'
	}
	return dst
}

func isNull(reply []byte) bool {
	return slices.Contains([]string{"*-1\r\n", "$-1\r\n", "_\r\n"}, string(reply[:min(len(reply), 5)]))
}
