package front

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"unsafe"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// guard is what WATCH leaves for the next EXEC. Some clients never look at the
// reply to WATCH, so one that fails must fail the EXEC too.
type guard struct {
	keys []command.Guard
	// bytes is the memory that they take.
	bytes int
	// set says that all their stamps have been read.
	set bool
}

var stampCommand = command.Lookup([]byte("reg.stamp"))

func parseStamp(keys [][]byte) (command.Parsed, error) {
	return stampCommand.Parse(append([][]byte{nil}, keys...), nil, nil)
}

// watchKeys serves WATCH. It is a job, so an EXEC behind it waits for the stamps.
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
		s.replyLater(s.server.readStamps(g, all[len(g.keys):]))
	}
}

func (s *session) refuseWatch(text string) {
	s.guard = new(guard)
	s.refuse(text)
}

// readStamps adds keys to a guard, and returns the work that gives them their stamps.
func (s *Server) readStamps(g *guard, keys [][]byte) builtin.Work {
	for _, key := range keys {
		g.keys = append(g.keys, command.Guard{Key: bytes.Clone(key)})
		g.bytes += len(key) + 2*int(unsafe.Sizeof(command.Guard{}))
	}
	g.set = false
	added, req := g.keys[len(g.keys)-len(keys):], new(engine.Request)
	parsed, _ := parseStamp(keys)
	fill(req, parsed)
	return func(ctx context.Context) ([]byte, error) {
		if _, err := s.execute(ctx, []*engine.Request{req}); err != nil {
			return nil, err
		}
		stamps, _ := op.ParseReply(req.Reply)
		if stamps.Kind == op.Int {
			stamps.Items = []op.Reply{stamps}
		}
		if len(stamps.Items) != len(added) {
			return command.AppendRESP(nil, req.Reply, false), nil
		}
		for i, stamp := range stamps.Items {
			added[i].Stamp = uint64(stamp.Int)
		}
		g.set = true
		return resp.AppendSimple(nil, "OK"), nil
	}
}

func (s *session) unwatch([][]byte) {
	if s.transaction == nil {
		s.guard = nil
	}
	s.say(op.AppendOK(nil))
}
