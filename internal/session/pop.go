package session

import (
	"bytes"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/resp"
)

// pop runs a blocking pop, as package relay describes.
func (s *Session) pop(dst []byte, words []string, deadline time.Time) []byte {
	_, inner := unwrap(lower(words[0]), words)
	timeout, refusal := relay.PopTimeout(inner)
	if refusal != "" {
		return resp.AppendError(dst, refusal)
	}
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
			return append(dst[:start], turn...)
		} else if bytes.HasPrefix(turn, []byte("*2\r\n:0\r\n")) {
			break
		}
	}
	return dst
}

func isNull(reply []byte) bool {
	return slices.Contains([]string{"*-1\r\n", "$-1\r\n", "_\r\n"}, string(reply[:min(len(reply), 5)]))
}
