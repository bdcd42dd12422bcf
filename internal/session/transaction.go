package session

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/resp"
)

// maxGuards is as many as fit in an EXEC, each with its stamp. The nodes take fewer.
const maxGuards = resp.MaxArgs/2 - 1

// A step takes stepBytes, and each of its words wordBytes, beside their text.
const stepBytes, wordBytes = 64, 16

var queuedReply = []byte("+QUEUED\r\n")

// transaction is what lies between a session's WATCH or MULTI and its EXEC. It is sent whole at EXEC, to whichever node serves then.
type transaction struct {
	open, doomed bool
	steps        [][]string
	scripts      []string
	// steps stay once it is doomed, for their keys. It is abridged if there was no room for some.
	abridged bool
	// size is about that of the steps at a node. held is their memory here, which counts toward backlog.
	size, held int
	backlog    *atomic.Int64
	// guards has the keys of WATCH and their stamps, in turn.
	guards       []string
	watchRefused atomic.Bool
}

func (t *transaction) end() {
	t.backlog.Add(-int64(t.held))
	t.open, t.doomed, t.abridged, t.steps, t.scripts, t.size, t.held = false, false, false, nil, nil, 0, 0
	t.unwatch()
}

func (t *transaction) unwatch() {
	t.guards = nil
	t.watchRefused.Store(false)
}

// heed takes each reply. A refusal after a WATCH fails the next EXEC, whose steps may rest on what was not told.
// A library answers NOSCRIPT by itself.
func (t *transaction) heed(c *relay.Command) {
	if len(t.guards) > 0 && c.Withholds() && !strings.HasPrefix(textOf(c.Reply), "NOSCRIPT ") {
		t.watchRefused.Store(true)
	}
}

// mustAwaitRefusals reports whether a command is an EXEC that those of the batch may yet fail.
func (s *Session) mustAwaitRefusals(name string, words []string) bool {
	return len(s.transaction.guards) > 0 && isExec(name, words) &&
		slices.ContainsFunc(s.batch.commands, func(c relay.Command) bool { return c.Reply == nil || isError(c.Reply) })
}

func isExec(name string, words []string) bool {
	name, _ = unwrap(name, words)
	return name == "exec"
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
	switch {
	case len(words) > 1 && resp.Is(name, "multi", "exec", "discard", "unwatch", "reset"):
		return s.turnDown(request{words: words, refusal: wrongArity(name)}), true
	case isExec(name, words) && t.open:
		return s.finish(words), true
	case name == "discard" && t.open:
		t.end()
	case isExec(name, words):
		return refusal("ERR EXEC without MULTI"), true
	case name == "discard":
		return refusal("ERR DISCARD without MULTI"), true
	case t.open:
		return s.queue(name, words), true
	case name == "multi":
		t.open, t.steps = true, [][]string{}
	case name == "unwatch":
		t.unwatch()
	default:
		return done, false
	}
	return done, true
}

// turnDown is how the session refuses a command itself. Any open transaction fails, and the engine bars the keys.
func (s *Session) turnDown(r request) relay.Command {
	t, name := &s.transaction, lower(r.words[0])
	command := relay.Command{Words: r.words, Refusal: unsent(r.words, r.refusal), Abridged: r.abridged}
	switch {
	case t.open && isExec(name, r.words):
		command.Steps, command.Abridged = t.steps, t.abridged
		t.end()
	case t.open: // Its EXEC stands for it.
		s.keep(r.words)
		t.doomed, t.abridged = true, t.abridged || r.abridged
		return refusal(r.refusal)
	case name == "multi": // or its steps would run one by one
		t.open, t.doomed, t.steps = true, true, [][]string{}
		return refusal(r.refusal)
	case name == "watch":
		t.watchRefused.Store(true)
	}
	return command
}

// queue refuses at once what could change the connection that carries the transaction, which others share. A node judges the rest at EXEC.
func (s *Session) queue(name string, words []string) relay.Command {
	t, text := &s.transaction, ""
	switch {
	case name == "multi":
		text = "ERR MULTI calls can not be nested"
	case isSubscribers(name) || resp.Is(name, "watch", "auth", "hello", "client", "reg.wait"):
		text = fmt.Sprintf("ERR '%s' cannot be part of a transaction, which holds reads and writes of keys", name)
	case len(t.steps) == client.MaxSteps:
		text = errLongTransaction
	}
	scripts := s.spellOut(name, words)
	if text = cmp.Or(text, s.keep(words)); text != "" {
		t.doomed = true
		return refusal(text)
	}
	if !t.doomed {
		t.scripts = append(t.scripts, scripts...)
	}
	return relay.Command{Reply: queuedReply, Served: true}
}

var errLongTransaction = fmt.Sprintf("ERR a transaction holds at most %d commands and %d bytes", client.MaxSteps, resp.MaxCommand)

// keep adds a step, or returns why there is no room. Behind the first such, it drops all in silence.
func (s *Session) keep(words []string) (refusal string) {
	t, size := &s.transaction, len(words)
	if t.abridged {
		return ""
	}
	for _, word := range words {
		size += len(word)
	}
	held := size + stepBytes + wordBytes*len(words)
	if t.size += size; t.size+len(words)*len("$1048576\r\n\r") > resp.MaxCommand {
		refusal = errLongTransaction
	} else {
		refusal = s.askForRoom(t.held + held)
	}
	if t.abridged = refusal != ""; !t.abridged {
		t.steps, t.held = append(t.steps, words), t.held+held
		t.backlog.Add(int64(held))
	}
	return refusal
}

func (s *Session) finish(exec []string) relay.Command {
	switch t := &s.transaction; {
	case t.doomed:
		return s.turnDown(request{words: exec, refusal: "EXECABORT Transaction discarded because of previous errors."})
	case t.watchRefused.Load():
		return s.turnDown(request{words: exec, refusal: "EXECABORT Transaction discarded because its WATCH, or a command since, was refused."})
	default:
		defer t.end()
		return relay.Command{Words: slices.Concat(exec, t.guards), Steps: t.steps, Scripts: t.scripts}
	}
}
