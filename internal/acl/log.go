package acl

import (
	"log/slog"
	"sync"
	"time"
)

// maxLinesASecond keeps a fleet with a wrong password from flooding the log.
const maxLinesASecond = 20

// LoginLog logs refused and withdrawn logins. It is safe for concurrent use.
type LoginLog struct {
	log *slog.Logger

	mu    sync.Mutex
	since time.Time
	// lines counts those written since then, and omitted those left out since the last one.
	lines, omitted int
}

// NewLoginLog writes to log.
func NewLoginLog(log *slog.Logger) *LoginLog { return &LoginLog{log: log} }

// unknownName stands for a name that is no user's. No name can have its brackets.
const unknownName = "(unknown)"

// Refused notes a wrong name or password. It tells the name only if one of the users has it,
// since any other word may be a password that was put in the wrong place.
func (l *LoginLog) Refused(users *Users, name, client string) {
	if users.byName[name] == nil {
		name = unknownName
	}
	l.write("refused a login", name, client)
}

// Withdrawn notes a connection that ends because its user has changed.
func (l *LoginLog) Withdrawn(name, client string) {
	l.write("ending a connection whose password or rights were withdrawn", name, client)
}

func (l *LoginLog) write(message, name, client string) {
	omitted, ok := l.admit(time.Now())
	if !ok {
		return
	}
	log := l.log.With("user", name, "client", client)
	if omitted > 0 {
		log = log.With("earlier_lines_omitted", omitted)
	}
	log.Warn(message)
}

func (l *LoginLog) admit(now time.Time) (omitted int, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.since) >= time.Second {
		l.since, l.lines = now, 0
	}
	if l.lines == maxLinesASecond {
		l.omitted++
		return 0, false
	}
	omitted = l.omitted
	l.lines, l.omitted = l.lines+1, 0
	return omitted, true
}
