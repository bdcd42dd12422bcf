package front

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/admission"
)

const (
	// maxWait is how long a command may be held back and still run.
	maxWait = engine.LongestQueued
	// dateStep is the precision of arrival times. It bounds the number of dates.
	dateStep = 5 * time.Millisecond
	// Input stands still once it has been held back for stillAfter.
	stillAfter = 50 * time.Millisecond
	// fewCommands is how many of a bulk load's count as a backlog.
	fewCommands = 64
	// nativeReach is how much of the input behind one of regrid's own commands is no bulk load.
	nativeReach = 4 * maxReadAhead
)

// arrivals dates a connection's input, so that the time for which a command is held
// back counts toward its deadline. Input that runs at once leaves no trace here.
//
// Plain Redis commands may be a bulk load, whose sender will not try again. So their
// wait counts only from the connection's last success: while the load moves, TCP slows it
// and nothing is refused. The same goes for input that is still in the kernel.
//
// Replies go in order, so that excuse would also delay any of regrid's own commands behind
// them. It therefore ends where a pipeline is known to have one.
type arrivals struct {
	received uint64 // bytes in all
	// The input up to strictUntil has no such excuse. lookAhead has seen that up to searched.
	strictUntil, searched uint64
	// size is the length of the current command, and rest that of the input behind it.
	size, rest int
	dates      []arrival
	// servedAt is when a request last succeeded, and pausedAt when reading stopped, or zero.
	servedAt, pausedAt time.Duration
}

// arrival says when the input up to an offset arrived.
type arrival struct {
	end uint64
	at  time.Duration
}

// date dates the input up to end that has no date yet.
func (a *arrivals) date(end uint64, at time.Duration) {
	switch last := len(a.dates) - 1; {
	case last >= 0 && a.dates[last].end >= end:
	case last >= 0 && at-a.dates[last].at < dateStep:
		a.dates[last].end = end
	default:
		a.dates = append(a.dates, arrival{end, at})
	}
}

// backdate has all the input so far count as held back since then.
func (a *arrivals) backdate(at time.Duration) {
	a.dates = slices.Insert(a.dates, 0, arrival{a.received, at})
}

// served notes a request that has succeeded. A large reply excuses as much of the
// waits behind it as it may have taken to carry.
func (a *arrivals) served(replySize int, now time.Duration) {
	a.servedAt = now
	kept := max(a.received, a.strictUntil)
	for i := len(a.dates) - 1; i >= 0 && a.dates[i].end > kept; i-- {
		a.dates[i].end = kept
	}
	if replySize >= largeReply {
		for i := range a.dates {
			a.dates[i].at = min(a.dates[i].at+time.Duration(replySize)*replyByteTime, now)
		}
	}
}

// position is the offset at which the current command ends.
func (a *arrivals) position() uint64 { return a.received - uint64(a.rest) }

// noteNative notes one of regrid's own commands, which ends at that offset.
func (a *arrivals) noteNative(end uint64) { a.strictUntil = max(a.strictUntil, end+nativeReach) }

// lookAhead searches the input that has yet to run for regrid's own commands. That parses
// it twice, so it is done only for input that has stood still, and has an excuse.
func (a *arrivals) lookAhead(input []byte, parser *resp.Parser, now time.Duration) {
	if len(a.dates) == 0 || now-a.dates[0].at < stillAfter || a.strictUntil >= a.received {
		return
	}
	a.searched = max(a.searched, a.received-uint64(len(input)))
	for input = input[uint64(len(input))-(a.received-a.searched):]; len(input) > 0; {
		args, size, err := parser.Parse(input)
		if err != nil || size > len(input) {
			return
		}
		input, a.searched = input[size:], a.searched+uint64(size)
		if len(args) == 0 {
			continue
		}
		if spec := command.Lookup(args[0]); spec != nil && spec.Native() {
			a.noteNative(a.searched)
		}
	}
}

// arrivedAt returns the date of the current command.
func (a *arrivals) arrivedAt(now time.Duration) time.Duration {
	for len(a.dates) > 0 && a.dates[0].end < a.position() {
		a.dates = slices.Delete(a.dates, 0, 1)
	}
	if len(a.dates) == 0 {
		return now
	}
	return a.dates[0].at
}

// since returns the time from which the wait of a command counts.
func (a *arrivals) since(command arrival) time.Duration {
	if command.end <= a.strictUntil {
		return command.at
	}
	return max(command.at, a.servedAt)
}

// waited returns how long the current command has been held back.
func (a *arrivals) waited(now time.Duration) time.Duration {
	return max(now-a.since(arrival{a.position(), a.arrivedAt(now)}), 0)
}

// noteWaiting dates what the session holds back when its worker leaves it, and estimates the bytes of those requests.
// Plain commands can wait for as long as they move, so only a few of them count.
func (s *session) noteWaiting() (heldBytes int) {
	if s.hasReached(closed) {
		return 0
	}
	a, now, held := &s.arrivals, s.worker.now, 0
	switch {
	case s.waitsForItself():
		a.dates, a.pausedAt = a.dates[:0], 0
	case s.hasCommand():
		a.date(a.received, now)
		held = len(s.input)
		if !s.reading && (s.native || a.strictUntil > a.received) {
			// More input brings a worker here even now, so this dates it as well as a read would.
			unread := s.socket.Unread()
			a.date(min(a.received+uint64(unread), a.strictUntil), now)
			held += unread
		}
	case len(a.dates) > 0 && (a.dates[len(a.dates)-1].end <= a.received || s.socket.Unread() == 0):
		a.dates = a.dates[:0]
	}
	switch {
	case s.reading && a.pausedAt != 0:
		// The kernel does not say how long it has held input, so all counts from the start of the pause.
		if a.servedAt < now {
			a.date(a.received+uint64(s.socket.Unread()), max(a.pausedAt, a.servedAt))
		}
		a.pausedAt = 0
	case !s.reading && a.pausedAt == 0 && held > 0:
		a.pausedAt = now
	}
	if s.inFlight == 0 && len(s.input) == 0 {
		a.strictUntil = 0 // The next pipeline may be a bulk load.
	}
	switch {
	case blockedBy[*manyKeys](s) && s.awaitsAdmission():
		return fewCommands * admission.Overhead
	case held == 0:
		return 0
	}
	commands := held / max(a.size, 1)
	if !s.native {
		commands = min(commands, fewCommands)
	}
	return commands * (a.size + admission.Overhead)
}
