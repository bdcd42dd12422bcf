// Package login serves the commands by which a client says who it is: AUTH, HELLO, and CLIENT SETNAME and its like.
package login

import (
	"log/slog"
	"net"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// MaxFailures is the number of wrong passwords that ends a connection.
const MaxFailures = 8

const defaultUser = "default"

// Profile is what a client has said of itself.
type Profile struct {
	Name, Library, LibraryVersion string
	// HearsOfListings is set if it wants to be told that a prefix is still being read.
	HearsOfListings bool
	// HearsOfOrdinary is set if it wants resp.MarkOrdinary on the errors that Valkey would give too.
	HearsOfOrdinary bool

	// user and password are what it logged in with.
	user     string
	password acl.Hash
	failures int
}

// Client is what these commands need of a builtin.Client.
type Client interface {
	builtin.Client
	Profile() *Profile
	Subscribed() bool
	// TakePlace counts the connection as the user's, unless that has its share of them.
	TakePlace(*acl.User) bool
	// SetFallback says whether the connection stands in for datagrams that do not pass.
	SetFallback(bool)
	// NumberMessages has it sent the numbers of channels' messages.
	NumberMessages()
	// Become makes it one of these users.
	Become(*acl.User, *acl.Users)
	SetRESP3(bool)
	// Leave ends the connection once its replies are out.
	Leave()
}

// with makes a command of a function that needs a Client.
func with(arity int, run func(Client, [][]byte)) builtin.Command {
	return builtin.Command{Arity: arity, Run: func(c builtin.Client, args [][]byte) { run(c.(Client), args) }}
}

// Gate checks passwords. It is safe for concurrent use.
type Gate struct {
	users *acl.Directory
	log   *acl.LoginLog
}

// NewGate returns a gate for these users. If they are nil, the node has no credentials.
func NewGate(users *acl.Directory, log *slog.Logger) *Gate { return &Gate{users, acl.NewLoginLog(log)} }

// Commands returns its commands.
func (g *Gate) Commands() builtin.Table {
	return builtin.Table{"hello": with(-1, g.hello), "auth": with(-2, g.auth)}
}

func (g *Gate) auth(c Client, args [][]byte) {
	user := defaultUser
	if len(args) == 2 {
		user, args = string(args[0]), args[1:]
	}
	if len(args) != 1 {
		builtin.Error(c, builtin.ErrSyntax)
	} else if g.logIn(c, user, string(args[0])) {
		builtin.OK(c)
	}
}

// logIn replies only if it fails.
func (g *Gate) logIn(c Client, name, password string) bool {
	if g.users == nil {
		builtin.Error(c, "ERR AUTH <password> called without any password configured for the default user: this node was started without credentials")
		return false
	}
	users, hash, p := g.users.Users(), acl.HashOf(password), c.Profile()
	switch user := users.Authenticate(name, hash); {
	case user == nil:
		g.log.Refused(users, name, c.Addr().String())
		refuse(c)
		return false
	case c.Subscribed() && !user.Keeps(c.User()):
		builtin.Error(c, "ERR unsubscribe before logging in as a user with fewer rights")
		return false
	case !c.TakePlace(user):
		builtin.Error(c, "ERR max number of clients reached: the rest are kept for other users")
		c.Leave()
		return false
	default:
		p.user, p.password = name[:min(len(name), maxNameBytes)], hash // longer than any user's, so it is a role's
		c.Become(user, users)
		return true
	}
}

func refuse(c Client) {
	builtin.Error(c, "WRONGPASS invalid username-password pair or user is disabled.")
	p := c.Profile()
	p.failures++
	if p.failures == MaxFailures {
		c.Leave()
	}
}

// CheckAgain returns what a login is worth once the users have been replaced: who it is now, if anyone,
// and among which users. It also says whether that has lost a right which it had before.
func (g *Gate) CheckAgain(p *Profile, before *acl.User, addr net.Addr) (user *acl.User, users *acl.Users, withdrawn bool) {
	users = g.users.Users()
	if user = users.Authenticate(p.user, p.password); user == nil {
		users = nil
	}
	if withdrawn = user == nil || !user.Keeps(before); withdrawn {
		g.log.Withdrawn(before.Name(), addr.String())
	}
	return user, users, withdrawn
}
