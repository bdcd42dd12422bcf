package front

// blocker is the one command of a session that later ones must wait for. It is one of these:
//
//   - unadmitted, a command that admission has told to wait
//   - stamping, a WATCH whose stamps are being read
//   - a *lookingUp, an EVALSHA whose script is being asked for
//   - deferred, a command that awaits the replies to earlier ones
//   - a *wait, a *job or a *manyKeys
type blocker interface{ blocks() }

type (
	unadmitted struct{}
	stamping   struct{}
	// lookingUp has its command's words. Its address tells the look-up whether that still waits.
	lookingUp struct{ args [][]byte }
	// deferred ends with a call of one of these, unless the session does first.
	deferred struct {
		run    func()
		refuse func(text string)
	}
)

func (unadmitted) blocks() {}
func (stamping) blocks()   {}
func (*lookingUp) blocks() {}
func (deferred) blocks()   {}
func (*wait) blocks()      {}
func (*job) blocks()       {}
func (*manyKeys) blocks()  {}

// block makes later commands wait.
func (s *session) block(b blocker) {
	assert(s.blocker == nil, "no command begins behind one that blocks")
	s.blocker = b
}

func blockedBy[B blocker](s *session) bool {
	_, ok := s.blocker.(B)
	return ok
}

// unblock takes the session's blocker away if that is a B, and returns it.
func unblock[B blocker](s *session) (b B, ok bool) {
	if b, ok = s.blocker.(B); ok {
		s.blocker = nil
	}
	return b, ok
}

// holdsCommand reports whether the blocker is a command that has no place in the line of replies yet.
func (s *session) holdsCommand() bool { return blockedBy[deferred](s) || blockedBy[*lookingUp](s) }

// dropHeld forgets such a command, and returns how to refuse it, or nil if there was none.
func (s *session) dropHeld() (refuse func(text string)) {
	if d, ok := unblock[deferred](s); ok {
		return d.refuse
	}
	if l, ok := unblock[*lookingUp](s); ok {
		s.lookups = nil // No answer has come for that script.
		return s.refuserOf(l.args)
	}
	return nil
}

// awaitsAdmission reports whether admission has told a command, or one of its keys, to wait.
func (s *session) awaitsAdmission() bool {
	if m, ok := s.blocker.(*manyKeys); ok {
		return m.unadmitted
	}
	return blockedBy[unadmitted](s)
}

// askAdmissionAgain ends that wait.
func (s *session) askAdmissionAgain() {
	switch b := s.blocker.(type) {
	case unadmitted:
		s.blocker = nil
	case *manyKeys:
		b.unadmitted = false
	}
}

// blockedSlowly reports whether the blocker may take any time.
func (s *session) blockedSlowly() bool {
	switch b := s.blocker.(type) {
	case deferred, *wait:
		return true
	case *job:
		return b.slow
	}
	return false
}
