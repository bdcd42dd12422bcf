package front

import (
	"time"

	"github.com/regrid/regrid/internal/resp"
)

// A client that writes a whole pipeline before it reads waits for the node to read on, while the node waits for it to take
// replies. This file ends that. It reads on, and refuses every further command, which takes only a count. No later
// one may run, since it could be part of a transaction whose MULTI was refused. So the connection closes after the last refusal.

// jamTime is how long a client may take no reply while the node reads none of its commands.
// The node looks for that after each jamProbe.
const jamTime, jamProbe = 5 * time.Second, 250 * time.Millisecond

const errJammed = "ERR the command did not run, since too many replies were left unread: send shorter pipelines, or read while writing"

type jam struct {
	// since is when both began to wait. It is zero if they do not, or if the client has read meanwhile.
	since time.Duration
	// timed is set while a visit is to come.
	timed bool
	// refuses is set for good, and owed counts the refusals that have yet to be sent.
	refuses bool
	owed    int
}

// probeJam writes, though the kernel has reported no room. It does that only once a third of its buffer is free, which a slow reader takes long for.
func (s *session) probeJam() {
	if s.jam.since != 0 && !s.jam.timed {
		s.Writable()
	}
}

// watchForJam follows a visit's last write.
func (s *session) watchForJam() {
	j, now := &s.jam, s.worker.now
	if j.refuses || !s.full || s.wantsInput() || s.inputEnded || s.socket.Unread() == 0 {
		j.since = 0
		return
	}
	if j.since == 0 {
		j.since = now
	}
	if left := j.since + s.server.config.jamTime - now; left <= 0 {
		j.refuses = true
		s.server.config.Log.Warn("refusing the rest of a pipeline, whose client reads no replies", "client", s.addr)
	} else if !j.timed {
		j.timed = true
		time.AfterFunc(min(left, jamProbe), func() { s.socket.Do(func() { j.timed = false }) })
	}
}

// clearJam counts the commands that have come, and sends their refusals once all earlier ones have their replies.
func (s *session) clearJam() {
	s.countRefused()
	for j := &s.jam; s.calls.length == 0 && s.many == nil && s.deferred == nil && !s.opens() && !s.full; {
		if j.owed == 0 {
			if len(s.input) == 0 && !s.skipper.Active() && !s.socket.InputPending() {
				s.leave()
			}
			return
		}
		out, count := s.scratch(), min(j.owed, writeSize/len(errJammed))
		for range count {
			out = resp.AppendError(out, errJammed)
		}
		s.countErrors([]byte(errJammed), count, true)
		s.send(out, false)
		j.owed, s.worker.output = j.owed-count, out
	}
}

func (s *session) countRefused() {
	if !s.hasCommand() {
		return
	}
	input := s.input
	for s.need = 0; len(input) > 0 && len(input) >= s.need && !s.leaving; {
		if s.skipper.Active() {
			if input = s.skip(input); s.skipper.Active() {
				s.need = len(input) + 1
			}
			continue
		}
		switch args, size, err := s.worker.parser.Parse(input); {
		case err != nil:
			header := s.skipper.Start(input)
			if input, s.jam.owed = input[header:], s.jam.owed+1; header == 0 {
				s.leave()
			}
		case size > len(input):
			s.need = size
		default:
			input, s.jam.owed = input[size:], s.jam.owed+min(len(args), 1)
		}
	}
	s.keep(input)
}
