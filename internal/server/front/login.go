package front

import (
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/resp"
)

// redisVersion is the Redis whose handshake the server follows. From version 8 on,
// some clients would ask for more than they need.
const redisVersion = "7.2.0"

const defaultUser = "default"

// login is what a client logged in with.
type login struct {
	name     string
	password acl.Hash
}

// logOut gives the session the standing of a new connection.
func (s *session) logOut() {
	if s.server.config.Users == nil {
		s.user = acl.Anyone
		return
	}
	s.user, s.checkedUsers = nil, nil
	s.closeAfter(loginTimeout)
}

// logIn replies only if it fails.
func (s *session) logIn(name, password string) bool {
	if s.server.config.Users == nil {
		s.replyError("ERR AUTH <password> called without any password configured for the default user: this node was started without credentials")
		return false
	}
	users, given := s.server.config.Users.Users(), login{name, acl.HashOf(password)}
	switch user := users.Authenticate(given.name, given.password); {
	case user == nil:
		s.refuseLogin(name)
		return false
	case s.subscriber != nil && !user.Keeps(s.user):
		s.replyError("ERR unsubscribe before logging in as a user with fewer rights")
		return false
	default:
		given.name = name[:min(len(name), maxNameBytes)] // longer than any user's, so it is a role's
		s.user, s.checkedUsers, s.login, s.withdrawn = user, users, given, false
		s.stopTimer()
		return true
	}
}

func (s *session) refuseLogin(name string) {
	s.server.logins.Refused(name, s.addr.String())
	s.replyError("WRONGPASS invalid username-password pair or user is disabled.")
	s.profile.loginFailures++
	if s.profile.loginFailures == maxLoginFailures {
		s.leave()
	}
}

// checkLoginAgain is called once the users have been replaced. New rights apply at once.
func (s *session) checkLoginAgain() {
	before := s.user
	s.checkedUsers = s.server.config.Users.Users()
	if s.user = s.checkedUsers.Authenticate(s.login.name, s.login.password); s.user == nil {
		s.checkedUsers = nil
	}
	if s.user == nil || !s.user.Keeps(before) {
		s.server.logins.Withdrawn(before.Name(), s.addr.String())
		s.withdraw()
	}
}

// withdraw ends a connection that has lost its password or a right. What has started
// is answered, and nothing more runs under the old rights.
func (s *session) withdraw() {
	if s.deferred != nil {
		s.deferred = nil
		s.replyError(errNoAuth)
	}
	if !s.unrepeatable || s.subscriber != nil { // Only the close tells a subscriber that it hears no more.
		s.leave()
		return
	}
	// Cut in the middle of a pipeline, this client would send writes again that took
	// effect. So it goes on, with what rights it has left, until it falls quiet.
	s.withdrawn = true
	if s.transaction != nil {
		s.transaction.doom()
	}
	time.AfterFunc(s.server.pipelineTime, func() {
		s.socket.Do(func() {
			if s.withdrawn {
				s.leave()
			}
		})
	})
}

func (s *session) auth(args [][]byte) {
	user := defaultUser
	if len(args) == 2 {
		user, args = string(args[0]), args[1:]
	}
	if len(args) != 1 {
		s.replyError(errSyntax)
	} else if s.logIn(user, string(args[0])) {
		s.replyOK()
	}
}

// greeting is what HELLO asks for.
type greeting struct {
	resp3       bool
	credentials [][]byte // none, or the user and the password
	name        string
}

func (g *greeting) parse(args [][]byte) (err error) {
	if len(args) == 0 {
		return nil
	}
	switch version, ok := resp.ParseInt(args[0]); {
	case !ok:
		return refusal("ERR Protocol version is not an integer or out of range")
	case version != 2 && version != 3:
		return refusal("NOPROTO unsupported protocol version")
	default:
		g.resp3 = version == 3
	}
	for args = args[1:]; len(args) > 0 && err == nil; {
		switch option := lower(args[0]); {
		case option == "auth" && len(args) >= 3:
			g.credentials, args = args[1:3], args[3:]
		case option == "setname" && len(args) >= 2:
			g.name, err = parseName(args[1])
			args = args[2:]
		default:
			return refusal("ERR Syntax error in HELLO option '" + string(printable(args[0])) + "'")
		}
	}
	return err
}

func (s *session) hello(args [][]byte) {
	g := greeting{resp3: s.resp3, name: s.profile.name}
	if err := g.parse(args); err != nil {
		s.replyError(err.Error())
		return
	}
	if g.credentials != nil && !s.logIn(string(g.credentials[0]), string(g.credentials[1])) {
		return
	}
	if s.user == nil {
		s.replyError("NOAUTH this node needs a password: send AUTH first, or HELLO 3 AUTH default <password>")
		return
	}
	s.resp3, s.profile.name = g.resp3, g.name
	b := resp.AppendMap(s.scratch(), 7, s.resp3)
	b = resp.AppendField(b, "server", "regrid")
	b = resp.AppendField(b, "version", redisVersion)
	b = resp.AppendIntField(b, "proto", s.protocol())
	b = resp.AppendIntField(b, "id", int64(s.id))
	b = resp.AppendField(b, "mode", "cluster")
	b = resp.AppendField(b, "role", "master")
	s.reply(resp.AppendArray(resp.AppendBulk(b, "modules"), 0))
}

func (s *session) protocol() int64 {
	if s.resp3 {
		return 3
	}
	return 2
}

func (s *session) quit([][]byte) {
	s.replyOK()
	s.leave()
}

func (s *session) reset([][]byte) {
	s.resp3, s.transaction, s.guard, s.profile.name = false, nil, nil, ""
	s.endSubscriptions()
	if s.user != nil { // or RESET would extend the time to log in
		s.logOut()
	}
	s.replySimple("RESET")
}
