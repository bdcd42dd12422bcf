package admin

import (
	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

const errEditUsers = "ERR edit users.acl in the --creds directory of every node; a node reads it again within seconds"

func (n *Node) aclCommands() builtin.Table {
	return builtin.Table{
		"whoami":  {Arity: 2, Run: func(c builtin.Client, _ [][]byte) { builtin.Bulk(c, c.User().Name()) }},
		"users":   n.listUsers((*acl.User).Name),
		"list":    n.listUsers((*acl.User).String),
		"setuser": builtin.Refuse(-3, errEditUsers),
		"deluser": builtin.Refuse(-3, errEditUsers),
		"load":    builtin.Refuse(2, errEditUsers),
	}
}

// listUsers is a command that gives a line for each user of the users file.
func (n *Node) listUsers(line func(*acl.User) string) builtin.Command {
	return builtin.Command{Arity: 2, Run: func(c builtin.Client, _ [][]byte) {
		var lines []string
		if n.Users != nil {
			for _, user := range n.Users.Users().Listed() {
				lines = append(lines, line(user))
			}
		}
		c.Reply(resp.AppendCommand(c.Scratch(), lines...))
	}}
}
