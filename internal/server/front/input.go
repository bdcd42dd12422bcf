package front

import (
	"bytes"

	"github.com/regrid/regrid/internal/pool"
	"github.com/regrid/regrid/internal/resp"
)

// Received runs the commands that data completes. Mostly it holds whole ones, which
// are parsed where they lie.
func (s *session) Received(data []byte) {
	s.worker.counters.BytesRead += uint64(len(data))
	s.worker.admission.Read(len(data))
	s.countTLSBuffers()
	if (s.jam.setsAside || len(s.jam.aside) > 0) && s.takesInput() {
		s.jam.setAside(data)
	} else {
		s.take(data)
	}
}

func (s *session) take(data []byte) {
	if !s.takesInput() || len(data) == 0 {
		return
	}
	s.heardAt, s.pipelines = s.worker.now, s.pipelines || s.unrepeatable && s.calls.length > 0
	s.arrivals.received += uint64(len(data))
	switch total := len(s.input) + len(data); {
	case len(s.input) == 0:
		s.run(data)
	case total >= s.need && total <= 2*readSize && !s.stalled():
		w := s.worker
		w.joined = append(append(w.joined[:0], s.input...), data...)
		s.run(w.joined)
	default:
		s.extendInput(data)
	}
}

// extendInput grows the buffer by what has arrived, not by what a client claims
// will come, but avoids doubling it past the end of the command.
func (s *session) extendInput(data []byte) {
	if total := len(s.input) + len(data); total > cap(s.input) {
		room := max(total, min(2*total, s.need+keptInputBytes))
		s.input = pool.Move(s.input, room-len(s.input))
	}
	s.input = append(s.input, data...)
}

func (s *session) hasCommand() bool { return len(s.input) > 0 && len(s.input) >= s.need }

// run runs commands from the start of input while it may, and keeps the rest in
// place of s.input, which input may be.
func (s *session) run(input []byte) {
	s.need = 0
	if !s.skipper.Active() {
		s.arrivals.lookAhead(input, &s.worker.parser, s.worker.now)
	}
	for len(input) > 0 && !s.stalled() && !s.hasReached(leaving) {
		if s.skipper.Active() {
			input = s.skip(input)
			if s.skipper.Active() {
				s.need = len(input) + 1
				break
			}
			continue
		}
		args, size, err := s.worker.parser.Parse(input)
		switch {
		case err != nil:
			input = s.refuseInput(input, "ERR "+err.Error())
		case s.isStranger() && size > maxGuestBytes:
			s.fail("ERR Protocol error: unauthenticated command is too long")
		case size > len(input):
			s.need = size
			s.keep(input)
			return
		default:
			s.arrivals.size, s.arrivals.rest = size, len(input)-size
			if s.execute(args) {
				input = input[size:]
			}
		}
	}
	s.keep(input)
}

// isStranger is false for a client that was logged out in the middle of a pipeline of writes.
func (s *session) isStranger() bool { return s.user == nil && !s.withdrawn }

// refuseInput answers a command that cannot be parsed, and returns what follows its
// header. The connection goes on if the command is merely too large.
func (s *session) refuseInput(input []byte, text string) []byte {
	s.worker.counters.Commands++
	header := s.skipper.Start(input)
	switch {
	case header == 0 || s.isStranger():
		s.fail(text)
	case resp.MayBeNamed(input[header:], "watch"):
		s.refuseWatch(text)
	default:
		s.barAll(nameAt(input[header:]))
		s.replyError(text)
	}
	return input[header:]
}

// nameAt returns the first argument of a command whose header has been cut off, or nil if that has not arrived.
func nameAt(args []byte) []byte {
	if lines := bytes.SplitN(args[:min(len(args), maxNameBytes)], crlf, 3); len(lines) == 3 {
		return lines[1]
	}
	return nil
}

func (s *session) skip(input []byte) []byte {
	used, err := s.skipper.Skip(input)
	if err != nil {
		s.leave() // the command has had its reply
	}
	return input[used:]
}

func (s *session) keep(rest []byte) {
	if s.hasReached(leaving) || len(rest) > 0 && len(rest) == len(s.input) && &rest[0] == &s.input[0] {
		return
	}
	// rest may lie in the old buffer, which therefore goes back last.
	old, limit := s.input, max(keptInputBytes, 2*len(rest))
	s.input = append(pool.Borrow(reuse(old, limit), len(rest)), rest...)
	pool.Return(old, limit)
}

// fail gives the last reply on a connection that cannot go on.
func (s *session) fail(text string) {
	s.replyError(text)
	s.leave()
}
