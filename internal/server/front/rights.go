package front

import (
	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
)

// Clients match on Valkey's texts.
const (
	errNoKeyRight     = "NOPERM No permissions to access a key"
	errNoChannelRight = "NOPERM No permissions to access a channel"
)

// The rights that other spellings of these commands need too.
var (
	execRight = acl.Named("exec")
	dumpRight = acl.Named("reg.dump")
)

func (s *session) denial(right acl.Command) string { return "NOPERM " + s.user.Denial(right) }

// waitsInLine reports whether a command is the user's step in a lease's line, which clients take under an id.
func (s *session) waitsInLine(parsed *command.Parsed, args [][]byte) bool {
	const source = 3 // after ONCE, the id and EVAL
	return parsed.HasID && len(args) > source && s.user.MayWaitWith(parsed.Right, args[source], parsed.Key)
}

// userName is empty until the client has logged in.
func (s *session) userName() string {
	if s.user == nil {
		return ""
	}
	return s.user.Name()
}

var aclCommands = map[string]builtin{
	"whoami":  {arity: 2, run: func(s *session, _ [][]byte) { s.replyBulk(s.user.Name()) }},
	"users":   listUsers((*acl.User).Name),
	"list":    listUsers((*acl.User).String),
	"setuser": {arity: -3, run: (*session).refuseToChangeUsers},
	"deluser": {arity: -3, run: (*session).refuseToChangeUsers},
	"load":    {arity: 2, run: (*session).refuseToChangeUsers},
}

// listUsers is a command that gives a line for each user of the users file.
func listUsers(line func(*acl.User) string) builtin {
	return builtin{arity: 2, run: func(s *session, _ [][]byte) {
		var lines []string
		if s.checkedUsers != nil {
			for _, user := range s.checkedUsers.Listed() {
				lines = append(lines, line(user))
			}
		}
		s.reply(resp.AppendCommand(s.scratch(), lines...))
	}}
}

func (s *session) refuseToChangeUsers([][]byte) {
	s.replyError("ERR edit users.acl in the --creds directory of every node; a node reads it again within seconds")
}
