package front

import (
	"fmt"
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/front/admission"
	"github.com/regrid/regrid/internal/server/front/builtin"
	"github.com/regrid/regrid/internal/server/front/transaction"
)

const errNoAuth = "NOAUTH Authentication required."

var onceSpec = command.Lookup([]byte("once"))

// execute begins or refuses a command. Only if it reports that it has done neither may the command be given again.
func (s *session) execute(args [][]byte) (taken bool) {
	if len(args) == 0 {
		return true
	}
	if s.jam.refusing {
		s.attempt(args, func() { s.refuserOf(args)(errJammed) }) // so that no step of a transaction runs alone
		return true
	}
	spec := command.Lookup(args[0])
	if s.native = spec != nil && spec.Native(); s.native {
		s.arrivals.noteNative(s.arrivals.position())
		s.unread.usesIDs = s.unread.usesIDs || spec == onceSpec
	}
	refusal, waits := "", false
	if s.startsRequest(spec, args) {
		s.usesKeys = true
		refusal, waits = s.admit(admission.Command{Size: s.arrivals.size, HeldBack: s.arrivals.waited(s.worker.now), Retried: s.native})
	} else {
		s.worker.admission.Pass()
	}
	if waits {
		s.block(unadmitted{})
		return false
	}
	s.worker.counters.Commands++
	s.attempt(args, func() {
		switch {
		case refusal == "":
			s.dispatch(spec, args)
		case spec == nil && !s.transaction.IsOpen():
			s.failWatch()
		default:
			s.turnAway(refusal) // unparsed, since this may be most of the node's work
		}
	})
	return true
}

// dispatch runs a command that has been admitted.
func (s *session) dispatch(spec *command.Spec, args [][]byte) {
	switch {
	case s.onlyListens() && !slices.Contains(listenersCommands, builtin.Lower(args[0])):
		if command.Is(args[0], "watch") {
			s.transaction.RefuseWatch()
		}
		s.replyError(errOnlyListens(args[0]))
	case spec == nil:
		s.runBuiltin(builtin.Lower(args[0]), args)
	case s.user == nil && s.native && command.IsOnceExec(args):
		s.refuseEnd(errNoAuth)
	case s.user == nil:
		s.replyError(errNoAuth)
	case s.native && command.IsOnceExec(args) && !s.user.MayRun(execRight):
		s.refuseEnd(s.denial(execRight))
	case s.native && command.IsOnceExec(args):
		s.worker.counters.ByCommand[execRight].Calls++
		s.finishTransaction(args)
	default:
		s.runRegisterCommand(spec, args)
	}
}

func (s *session) runBuiltin(name string, args [][]byte) {
	b, ok := s.server.builtins[name]
	if !ok {
		s.refuseUnknown(name, args[0])
		return
	}
	s.native = name == "cluster"
	rest := args[1:]
	if b.Subcommands != nil && len(rest) > 0 {
		sub := builtin.Lower(rest[0])
		b, ok = b.Subcommands[sub]
		if !ok {
			s.replyError(fmt.Sprintf("ERR unknown subcommand '%s' for '%s'", builtin.Printable(rest[0]), name))
			return
		}
		name, rest = name+"|"+sub, rest[1:]
	}
	s.noteLibrary(name, rest)
	refuse := s.refuserOf(args)
	switch {
	case len(args) != b.Arity && (b.Arity > 0 || len(args) < -b.Arity):
		refuse(builtin.ErrArity(name))
	case s.user == nil && !b.Right.IsOpen():
		refuse(errNoAuth)
	case s.user != nil && !s.user.MayRun(b.Right):
		refuse(s.denial(b.Right))
	case s.transaction.IsOpen() && !b.InMulti:
		refuse(transaction.ErrNotAStep(name))
	case b.OnKeys && !s.standing.User().Spend(s.worker.now):
		refuse(errOverRate)
	default:
		s.worker.counters.ByCommand[b.Right].Calls++
		b.Run(client{s}, rest)
		if j, ok := s.blocker.(*job); ok {
			j.flushes = name == "flushall" || name == "flushdb"
		}
	}
}

func (s *session) isUnknown(name []byte) bool {
	_, isBuiltin := s.server.builtins[builtin.Lower(name)]
	return !isBuiltin && command.Lookup(name) == nil
}

func (s *session) refuseUnknown(name string, typed []byte) {
	if name == "post" || name == "host:" {
		// A web page can make a browser post commands to a port on loopback.
		s.fail("ERR this port speaks the Redis protocol, not HTTP")
		return
	}
	text := fmt.Sprintf("ERR unknown command '%s'", builtin.Printable(typed))
	for _, group := range unsupported {
		if slices.Contains(group.names, name) {
			text += ": " + group.reason
		}
	}
	s.replyError(text)
}

// unsupported explains the absence of the Redis commands that people try most.
var unsupported = []struct {
	reason string
	names  []string
}{
	{"there are no streams, HyperLogLogs or geospatial indexes", strings.Fields("xadd xread xrange xreadgroup pfadd pfcount geoadd")},
	{"use BLPOP, BRPOP, BZPOPMIN or BZPOPMAX", []string{"blmpop", "bzmpop"}},
	{"a list grows only at its ends", []string{"linsert"}},
	{"a hash expires as a whole, with EXPIRE", strings.Fields("hexpire hpexpire hexpireat hpexpireat httl hpttl hpersist hsetex hgetex")},
	{"use a script or a transaction on keys with one hash tag", strings.Fields("bitop lcs msetex lmpop zmpop sintercard zunion zinter zdiff zintercard zrangestore")},
	{"there is only database 0", []string{"move", "swapdb"}},
	{"use SETBIT and GETBIT, or SETRANGE in a script (EVAL)", strings.Fields("bitfield bitfield_ro")},
	{"channels and their subscribers are not listed or counted", []string{"pubsub"}},
	{"use SCAN, which lists the keys a page at a time", []string{"keys", "randomkey"}},
	{"a write is on a majority of disks before it is answered", strings.Fields("wait waitaof save bgsave bgrewriteaof")},
}
