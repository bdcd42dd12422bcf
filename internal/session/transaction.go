package session

import (
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/resp"
)

// maxGuards is as many as fit in an EXEC, each with its stamp. The nodes take fewer.
const maxGuards = resp.MaxArgs/2 - 1

var queuedReply = []byte("+QUEUED\r\n")

// transaction is what lies between a session's WATCH or MULTI and its EXEC. It is sent whole at EXEC, to whichever node serves then.
type transaction struct {
	open, doomed bool
	steps        [][]string
	scripts      []string
	size         int
	// guards has the keys of WATCH and their stamps, in turn.
	guards       []string
	watchRefused atomic.Bool
}

func (t *transaction) end() {
	t.open, t.doomed, t.steps, t.scripts, t.size = false, false, nil, nil, 0
	t.unwatch()
}

func (t *transaction) unwatch() {
	t.guards = nil
	t.watchRefused.Store(false)
}

// ForgetRefusedWatch is for a pool that hands the connection to its next caller, and has sent no UNWATCH.
func (s *Session) ForgetRefusedWatch() { s.transaction.watchRefused.Store(false) }

// watch asks for stamps, which unlike a WATCH outlive the node. A key that is watched already keeps its first.
func (s *Session) watch(dst []byte, words []string, deadline time.Time) []byte {
	t, ask := &s.transaction, []string{"REG.STAMP"}
	watched := map[string]bool{}
	for guard := range slices.Chunk(t.guards, 2) {
		watched[guard[0]] = true
	}
	for _, key := range words[1:] {
		if !watched[key] {
			ask, watched[key] = append(ask, key), true
		}
	}
	var stamps relay.Command
	switch {
	case len(words) == 1:
		stamps = refusal(wrongArity("watch"))
	case len(ask) == 1:
		return append(dst, okReply...)
	case len(watched) > maxGuards:
		stamps = refusal("ERR too many keys are watched")
	default:
		stamps = s.ask(deadline, ask...)
	}
	reply := decode(stamps.Reply)
	if reply.Kind == resp.Integer {
		reply.Elems = []resp.Value{reply}
	}
	if len(reply.Elems) != len(ask)-1 || isError(stamps.Reply) {
		t.watchRefused.Store(true)
		return append(dst, stamps.Reply...)
	}
	for i, stamp := range reply.Elems {
		t.guards = append(t.guards, ask[1+i], strconv.FormatInt(stamp.Int, 10))
	}
	return append(dst, okReply...)
}

// transact reports false for a command that has nothing to do with a transaction.
func (s *Session) transact(name string, words []string) (_ relay.Command, handled bool) {
	t, done := &s.transaction, relay.Command{Reply: okReply, Served: true}
	if name == "once" && len(words) > 2 && lower(words[2]) == "exec" {
		name = "exec"
	}
	switch {
	case len(words) > 1 && (name == "multi" || name == "discard" || name == "unwatch"):
		t.open = t.open || name == "multi" // or its steps would run one by one
		t.doomed = t.open
		return refusal(wrongArity(name)), true
	case name == "exec" && t.open:
		defer t.end()
		return t.finish(words), true
	case name == "discard" && t.open:
		t.end()
	case name == "exec":
		return refusal("ERR EXEC without MULTI"), true
	case name == "discard":
		return refusal("ERR DISCARD without MULTI"), true
	case t.open:
		return t.queue(name, words, s.spellOut(name, words)), true
	case name == "multi":
		t.open, t.steps = true, [][]string{}
	case name == "unwatch":
		t.unwatch()
	default:
		return done, false
	}
	return done, true
}

// queue refuses at once what could change the connection that carries the transaction, which others share. A node judges the rest at EXEC.
func (t *transaction) queue(name string, words, scripts []string) relay.Command {
	for _, word := range words {
		t.size += len(word)
	}
	switch name {
	case "multi":
		return refusal("ERR MULTI calls can not be nested")
	case "watch":
		return refusal("ERR WATCH inside MULTI is not allowed")
	case "auth", "hello", "client", "reg.wait", "subscribe", "ssubscribe", "psubscribe", "unsubscribe", "sunsubscribe", "punsubscribe":
		t.doomed = true
		return refusal(fmt.Sprintf("ERR '%s' cannot be part of a transaction, which holds reads and writes of keys", name))
	}
	if len(t.steps) >= client.MaxSteps || t.size+len(words)*len("$1048576\r\n\r\n") > resp.MaxCommand {
		t.doomed = true
		return refusal(fmt.Sprintf("ERR a transaction holds at most %d commands and %d bytes", client.MaxSteps, resp.MaxCommand))
	}
	if !t.doomed {
		t.steps, t.scripts = append(t.steps, words), append(t.scripts, scripts...)
	}
	return relay.Command{Reply: queuedReply, Served: true}
}

func (t *transaction) finish(exec []string) relay.Command {
	switch {
	case t.doomed:
		return refusal(unsent(exec, "EXECABORT Transaction discarded because of previous errors."))
	case t.watchRefused.Load():
		return refusal(unsent(exec, "EXECABORT Transaction discarded because its WATCH was refused."))
	}
	return relay.Command{Words: slices.Concat(exec, t.guards), Steps: t.steps, Scripts: t.scripts}
}
