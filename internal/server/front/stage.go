package front

// stage is how far a session has come toward its end. It only rises, and may skip any.
type stage uint8

const (
	running   stage = iota
	drained         // no more input is taken
	leaving         // no more commands are run
	lingering       // all replies are out, and the client has been told so
	abandoned       // nothing more is written
	closed
)

func (s *session) reach(next stage) { s.stage = max(s.stage, next) }

func (s *session) hasReached(least stage) bool { return s.stage >= least }
