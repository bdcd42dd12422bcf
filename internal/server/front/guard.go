package front

import (
	"bytes"
	"context"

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
	command.Guard
	// set says that the stamp has been read.
	set bool
}

var stampCommand = command.Lookup([]byte("reg.stamp"))

// watchKey serves WATCH. It is a job, so an EXEC behind it waits for the stamp.
func (s *session) watchKey(keys [][]byte) {
	parsed, err := stampCommand.Parse([][]byte{nil, keys[0]}, nil, nil)
	earlier := s.guard
	if earlier != nil && earlier.set {
		keys = append(keys[:len(keys):len(keys)], earlier.Key)
	}
	for _, key := range keys {
		if err == nil && !bytes.Equal(key, parsed.Key) {
			err = command.SeveralKeys(keys)
		}
	}
	switch {
	case err != nil:
		s.refuseWatch(err.Error())
	case !s.user.MayUse(parsed.Key, acl.Read):
		s.refuseWatch(errNoKeyRight)
	case earlier != nil:
		s.replyOK() // the first WATCH decides
	default:
		s.guard = &guard{Guard: command.Guard{Key: bytes.Clone(parsed.Key)}}
		s.replyLater(s.server.readStamp(s.guard, parsed))
	}
}

func (s *session) refuseWatch(text string) {
	s.guard = new(guard)
	s.refuse(text)
}

func (s *Server) readStamp(g *guard, parsed command.Parsed) builtin.Work {
	req := new(engine.Request)
	fill(req, parsed)
	return func(ctx context.Context) ([]byte, error) {
		if _, err := s.execute(ctx, []*engine.Request{req}); err != nil {
			return nil, err
		}
		stamp, _, _ := op.NextToken(req.Reply)
		if stamp.Kind != op.Int {
			return command.AppendRESP(nil, req.Reply, false), nil
		}
		g.Stamp, g.set = uint64(stamp.Int), true
		return resp.AppendSimple(nil, "OK"), nil
	}
}

func (s *session) unwatch([][]byte) {
	s.guard = nil
	s.replyOK()
}
