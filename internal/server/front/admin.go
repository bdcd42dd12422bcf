package front

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/cluster/status"
)

// admin serves REGRID verb [body].
func (s *session) admin(args [][]byte) {
	server, user, verb, body := s.server, s.user, lower(args[0]), bytes.Join(args[1:], nil)
	call := func(ctx context.Context) ([]byte, error) {
		reply, err := server.backend.Admin(ctx, verb, body)
		if err == nil && verb == "status" && !user.MayReadAll() {
			reply, err = statusSeenBy(user, reply)
		}
		if err != nil {
			return nil, refusal("ERR " + err.Error())
		}
		return resp.AppendBulk(nil, reply), nil
	}
	right := acl.Admin
	if verb == "status" {
		right = acl.Status
	}
	switch {
	case len(args) > 2:
		s.replyError(errArity("regrid"))
	case !user.MayRun(right):
		s.replyError(s.denial(right))
	case right == acl.Status:
		s.replySlowly(server.limited(call))
	default:
		s.replySlowly(server.limited(s.logged(fmt.Sprintf("REGRID %s %s", verb, printable(body)), call)))
	}
}

func statusSeenBy(user *acl.User, reply []byte) ([]byte, error) {
	var st status.Status
	if err := json.Unmarshal(reply, &st); err != nil {
		return nil, err
	}
	return json.Marshal(st.SeenBy(user))
}

// logged has an admin's act written to the log before it starts, and again if it fails.
func (s *session) logged(act string, w work) work {
	log := s.server.config.Log.With("act", act, "user", s.user.Name(), "client", s.addr.String())
	return func(ctx context.Context) ([]byte, error) {
		log.Info("an admin acts")
		reply, err := w(ctx)
		if err != nil {
			log.Info("an admin's act failed", "error", err)
		}
		return reply, err
	}
}
