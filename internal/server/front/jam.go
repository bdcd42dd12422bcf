package front

import (
	"time"

	"github.com/regrid/regrid/internal/resp"
)

// A client that writes a whole pipeline before it reads waits for the node to read on, while the node waits for it to
// take replies. This file ends that. The node reads on, and sets the input aside. If there is no room for that, and the
// client takes no byte for jamTime, it refuses commands to make room, which takes only a count. It never closes
// the connection, since a stock client would then repeat writes.

const (
	jamTime  = 15 * time.Second
	jamProbe = 250 * time.Millisecond
	// One connection may set this part of the held quota aside, while less than so many eighths of that are used.
	asidePart, asideUntil = 4, 5
)

const errJammed = "ERR the command did not run, since too many replies were left unread: send shorter pipelines, or read while writing"

type jam struct {
	// aside is the input that follows session.input, in buffers of readSize.
	aside [][]byte
	// setsAside says that all further input goes there.
	setsAside bool
	// since is when the node ran out of room. It is zero if the client has read meanwhile.
	since time.Duration
	// timed is set while a visit is to come, and refusing while commands are being refused.
	timed, refusing bool
	// owed counts the refusals that have yet to be sent. No command runs before they are.
	owed int
}

func (j *jam) pending() bool { return len(j.aside) > 0 || j.owed > 0 }

func (j *jam) held() int { return len(j.aside) * readSize }

func (j *jam) setAside(data []byte) {
	for len(data) > 0 {
		if len(j.aside) == 0 || len(j.aside[len(j.aside)-1]) == readSize {
			j.aside = append(j.aside, make([]byte, 0, readSize))
		}
		last := &j.aside[len(j.aside)-1]
		n := min(len(data), readSize-len(*last))
		*last, data = append(*last, data[:n]...), data[n:]
	}
}

func (s *session) wantsInput() bool { return len(s.input) < maxReadAhead || !s.stalled() }

func (s *session) jammed() bool {
	return s.full && !s.wantsInput() && s.waitsForItself() && !s.inputEnded
}

func (s *session) maySetAside() bool {
	q := s.server.heldQuota()
	return !s.isStranger() && int64(s.jam.held()) < q.limit/asidePart && q.used < q.limit/8*asideUntil
}

// easeJam begins a visit, and does one buffer's work.
func (s *session) easeJam() {
	j := &s.jam
	if j.since != 0 && !j.timed && s.full {
		s.Writable() // The kernel reports room only once there is much, which a slow reader takes long for.
	}
	if j.since != 0 && s.worker.now-j.since >= s.server.config.jamTime && s.jammed() && !s.maySetAside() {
		j.refusing = true
		for s.run(s.input); len(s.input) >= maxReadAhead && len(j.aside) > 0; s.run(s.input) { // a long command
			s.takeAside()
		}
		j.refusing = false
	}
	if s.refusalsAreDue() {
		out, count := s.scratch(), min(j.owed, writeSize/len(errJammed))
		for range count {
			out = resp.AppendError(out, errJammed)
		}
		s.countErrors([]byte(errJammed), count, true)
		s.send(out, false)
		j.owed, s.worker.output = j.owed-count, out
	}
	if len(j.aside) > 0 && s.wantsInput() {
		s.takeAside()
	}
}

// refusalsAreDue reports whether some are owed, and all earlier commands have had their replies.
func (s *session) refusalsAreDue() bool {
	if s.jam.owed == 0 || s.full || s.calls.length > 0 {
		return false
	}
	return (s.blocker == nil || blockedBy[unadmitted](s)) && !s.subscribing()
}

func (s *session) takeAside() {
	j := &s.jam
	first := j.aside[0]
	j.aside[0], j.aside = nil, j.aside[1:]
	s.take(first)
}

// watchJam ends a visit, and reports whether to read the socket.
func (s *session) watchJam() bool {
	j := &s.jam
	if len(j.aside) > 0 && s.wantsInput() || s.refusalsAreDue() {
		s.server.poller.Nudge(s.socket)
	}
	if j.setsAside = false; !s.jammed() {
		return s.reading && len(j.aside) == 0
	}
	if j.setsAside = s.maySetAside(); j.setsAside {
		return true
	}
	if j.since == 0 || s.socket.Unread() == 0 { // A client that has written all does not wait.
		j.since = s.worker.now
	}
	if s.worker.now-j.since >= s.server.config.jamTime {
		if len(j.aside) == 0 && !s.hasCommand() {
			return true // Only a whole command can be refused.
		}
		s.server.poller.Nudge(s.socket)
	} else if !j.timed {
		j.timed = true
		time.AfterFunc(jamProbe, func() { s.socket.Do(func() { j.timed = false }) })
	}
	return false
}
