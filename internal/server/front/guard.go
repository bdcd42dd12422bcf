package front

import (
	"bytes"
	"cmp"
	"slices"
	"unsafe"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/engine"
)

// guard is what WATCH leaves for the next EXEC. Some clients never look at the
// reply to WATCH, so one that fails must fail the EXEC too.
type guard struct {
	keys []command.Guard
	// bytes is the memory that they take.
	bytes int
	// stamped counts those whose stamps have been read, and set says that all have.
	stamped int
	set     bool
}

var stampCommand, watchRight = command.Lookup([]byte("reg.stamp")), acl.Named("watch")

func parseStamp(keys [][]byte) (command.Parsed, error) {
	return stampCommand.Parse(append([][]byte{nil}, keys...), nil, nil)
}

// watchKeys serves WATCH. Later commands wait for the stamps, so none reads a state from before them.
func (s *session) watchKeys(keys [][]byte) {
	g := cmp.Or(s.guard, &guard{set: true})
	if !g.set {
		*g = guard{}
	}
	all := make([][]byte, len(g.keys))
	for i, earlier := range g.keys {
		all[i] = earlier.Key
	}
	all = command.Distinct(append(all, keys...)) // A key's first WATCH decides.
	switch _, err := parseStamp(all); {
	case err != nil:
		s.refuseWatch(err.Error())
	case !s.mayUseEach(slices.Values(keys), acl.Read):
		s.refuseWatch(errNoKeyRight)
	case !g.set || len(all) == len(g.keys):
		s.replyOK()
	default:
		s.guard = g
		s.readStamps(all[len(g.keys):])
	}
}

func (s *session) refuseWatch(text string) {
	s.guard = new(guard)
	s.refuse(text)
}

// readStamps adds keys to the guard, and asks for their stamps.
func (s *session) readStamps(keys [][]byte) {
	g := s.guard
	for _, key := range keys {
		g.keys = append(g.keys, command.Guard{Key: bytes.Clone(key)})
		g.bytes += len(key) + 2*int(unsafe.Sizeof(command.Guard{}))
	}
	parsed, _ := parseStamp(keys)
	g.set, s.stamping, parsed.Right = false, true, watchRight
	s.launch(s.worker.calls.take(), &parsed, s.arrivals.waited(s.worker.now))
}

// takeStamps turns the reply to that request into WATCH's.
func (s *session) takeStamps(req *engine.Request) {
	stamps, _ := op.ParseReply(req.Reply)
	if s.stamping = false; req.Status != engine.OK || stamps.Kind == op.Error {
		return
	}
	if stamps.Kind == op.Int {
		stamps.Items = []op.Reply{stamps}
	}
	if g := s.guard; g != nil && g.stamped+len(stamps.Items) == len(g.keys) {
		for i, stamp := range stamps.Items {
			g.keys[g.stamped+i].Stamp = uint64(stamp.Int)
		}
		g.stamped, g.set = len(g.keys), true
	}
	req.Reply = op.AppendOK(req.Reply[:0])
}

func (s *session) unwatch([][]byte) {
	if s.transaction == nil {
		s.guard = nil
	}
	s.say(op.AppendOK(nil))
}
