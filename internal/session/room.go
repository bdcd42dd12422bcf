package session

import (
	"time"

	"github.com/regrid/regrid/internal/resp"
)

// This file bounds what clients behind sockets can make their sessions hold.

const (
	// Many clients write a whole pipeline before they read, so commands are taken in while replies wait: up to maxBacklog
	// from one client, while all together have under maxBacklogs. Beyond that only the next command is.
	maxBacklog, maxBacklogs = 64 << 20, 256 << 20
	// Beyond maxHeld, or until the nodes have taken its login, a client may have guestBytes of commands and as much of a transaction.
	maxHeld, guestBytes = maxBacklogs + maxBacklog, resp.MaxInline

	errNoRoom = "ERR TRYAGAIN the agent has no room for this command, so it did not take effect"
)

// HasRoom reports whether more may be written now.
func (s *Session) HasRoom() bool {
	size, starved := s.inbox.level()
	switch all := s.hub.Stats.Backlog.Load(); {
	case !s.admitted.Load() || all >= maxHeld:
		return size < guestBytes && (starved || all < maxBacklogs)
	default:
		return starved || size < maxBacklog && all < maxBacklogs
	}
}

// IsAdmitted reports whether the nodes have taken the session's login.
func (s *Session) IsAdmitted() bool { return s.admitted.Load() }

// askForRoom returns the error for a command or a transaction of that size, or "" if it may grow.
func (s *Session) askForRoom(size int) (refusal string) {
	if s.library != nil || size < guestBytes {
		return ""
	}
	if !s.admitted.Load() {
		if reply := s.ask(s.deadlineOf(request{cameAt: time.Now()}), "HELLO").Reply; isError(reply) {
			return textOf(reply)
		}
		s.admitted.Store(true)
	}
	if s.hub.Stats.Backlog.Load() >= maxHeld {
		return errNoRoom
	}
	return ""
}

// refusesUnfinished reports whether it has begun to skip a command for which there is no room.
func (s *Session) refusesUnfinished() bool {
	refusal := s.askForRoom(s.inbox.unfinished())
	if refusal != "" {
		s.inbox.refuse(refusal)
	}
	return refusal != ""
}
