package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// regrid serves REGRID verb [body].
func (n *Node) regrid(c builtin.Client, args [][]byte) {
	user, verb, body := c.User(), builtin.Lower(args[0]), bytes.Join(args[1:], nil)
	call := func(ctx context.Context) ([]byte, error) {
		reply, err := n.Call(ctx, verb, body)
		if err == nil && verb == "status" && !user.MayReadAll() {
			reply, err = statusSeenBy(user, reply)
		}
		if err != nil {
			return nil, builtin.Refusal("ERR " + err.Error())
		}
		return resp.AppendBulk(nil, reply), nil
	}
	right := acl.Admin
	if verb == "status" {
		right = acl.Status
	}
	switch {
	case len(args) > 2:
		builtin.Error(c, builtin.ErrArity("regrid"))
	case !user.MayRun(right):
		builtin.Error(c, builtin.Denial(c.User(), right))
	case right == acl.Status:
		c.ReplySlowly(n.Turns.Limit(user, call))
	default:
		c.ReplySlowly(n.Turns.Limit(user, builtin.Logged(n.Log, c, fmt.Sprintf("REGRID %s %s", verb, builtin.Printable(body)), call)))
	}
}

func statusSeenBy(user *acl.User, reply []byte) ([]byte, error) {
	var st status.Status
	if err := json.Unmarshal(reply, &st); err != nil {
		return nil, err
	}
	return json.Marshal(st.SeenBy(user))
}
