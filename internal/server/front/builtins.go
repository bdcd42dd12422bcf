package front

import (
	"maps"
	"net"
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/server/front/admin"
	"github.com/regrid/regrid/internal/server/front/builtin"
	"github.com/regrid/regrid/internal/server/front/catalog"
	"github.com/regrid/regrid/internal/server/front/keyspace"
	"github.com/regrid/regrid/internal/server/front/login"
	"github.com/regrid/regrid/internal/server/front/subscription"
)

// This file gathers the commands that name no register. Those that change how a connection
// runs are the session's own. The others have packages, to which it is a builtin.Client.

func (s *Server) gatherBuiltins() builtin.Table {
	all := sessionCommands()
	all["client"].Subcommands["ticket"] = login.TicketCommand(s.ticketKeys)
	keys := &keyspace.Keyspace{Execute: s.execute, CountsElsewhere: s.guide.CountsElsewhere, Turns: s.jobs, AllowFlush: s.config.AllowFlush, Log: s.config.Log}
	operator := &admin.Node{
		Call: s.backend.Admin, Stats: s.Stats, Turns: s.jobs, Scripts: &s.scripts, Loaded: s.loaded, Users: s.config.Users, Log: s.config.Log,
		Version: s.config.Version, Started: s.started, MaxClients: s.config.MaxClients, MaxMemory: s.config.MaxMemory,
		Memory: s.config.Memory, Size: keys.Size, SlowLog: &s.slowLog,
	}
	for _, table := range []builtin.Table{s.gate.Commands(), keys.Commands(), operator.Commands(), s.guide.Commands()} {
		maps.Copy(all, table)
	}
	catalog.AddTo(all)
	all["command"].Subcommands["roams"] = operator.RoamsCommand()
	all.NameRights("")
	return all
}

func sessionCommands() builtin.Table {
	clientCommands := login.ClientCommands()
	clientCommands["info"] = own(2, (*session).clientInfo)
	clientCommands["list"] = own(2, (*session).listClients)
	clientCommands["resume"] = own(5, (*session).resume)
	clientCommands["kill"] = own(4, (*session).killClient)
	return builtin.Table{
		"quit":         inMulti(own(-1, (*session).quit)),
		"reset":        inMulti(own(1, (*session).reset)),
		"ping":         inMulti(own(-1, (*session).ping)),
		"echo":         inMulti(own(2, (*session).ping)),
		"select":       inMulti(own(2, (*session).selectDatabase)),
		"time":         inMulti(own(1, (*session).time)),
		"client":       {Arity: -2, Subcommands: clientCommands},
		"multi":        inMulti(own(1, (*session).multi)),
		"exec":         inMulti(own(1, (*session).exec)),
		"discard":      inMulti(own(1, (*session).discard)),
		"watch":        own(-2, (*session).watchKeys),
		"unwatch":      inMulti(own(1, (*session).unwatch)),
		"subscribe":    own(-2, subscribeTo(subscription.Global)),
		"ssubscribe":   own(-2, subscribeTo(subscription.Sharded)),
		"psubscribe":   own(-2, subscribeTo(subscription.Pattern)),
		"unsubscribe":  own(-1, unsubscribeFrom(subscription.Global)),
		"sunsubscribe": own(-1, unsubscribeFrom(subscription.Sharded)),
		"punsubscribe": own(-1, unsubscribeFrom(subscription.Pattern)),
	}
}

func own(arity int, run func(*session, [][]byte)) builtin.Command {
	return builtin.Command{Arity: arity, Run: func(c builtin.Client, args [][]byte) { run(c.(client).s, args) }}
}

func inMulti(c builtin.Command) builtin.Command {
	c.InMulti = true
	return c
}

// client is a session as a builtin.Client, and as a login.Client.
type client struct{ s *session }

var _ login.Client = client{}

func (c client) ID() uint64                 { return c.s.id }
func (c client) Addr() net.Addr             { return c.s.addr }
func (c client) User() *acl.User            { return c.s.user }
func (c client) RESP3() bool                { return c.s.resp3 }
func (c client) SetRESP3(on bool)           { c.s.resp3 = on }
func (c client) Origin() builtin.Origin     { return c.s.origin }
func (c client) RoutesEachCommand() bool    { return c.s.routesEach }
func (c client) SetOwn()                    { c.s.origin = builtin.Own }
func (c client) Profile() *login.Profile    { return &c.s.profile }
func (c client) Subscribed() bool           { return c.s.subscriber != nil }
func (c client) Leave()                     { c.s.leave() }
func (c client) Scratch() []byte            { return c.s.scratch() }
func (c client) Reply(encoded []byte)       { c.s.reply(encoded) }
func (c client) ReplyLater(w builtin.Work)  { c.s.replyLater(w) }
func (c client) ReplySlowly(w builtin.Work) { c.s.replyLater(w).slow = true }
func (c client) ReplyShared(w builtin.Work) { c.s.replyLater(w).shared = true }

func (c client) Meter() func(commands int) {
	user, clock := c.s.standing.User(), c.s.server.clock
	return func(commands int) { user.Charge(clock(time.Now()), commands) }
}

func (c client) Become(user *acl.User, users *acl.Users) {
	c.s.become(user)
	c.s.checkedUsers, c.s.withdrawn = users, false
	c.s.stopTimer()
}
