package client

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
)

// effect says how a command may be sent again.
type effect uint8

const (
	writes     effect = iota // under its id
	reads                    // as it is, in its place among the commands on its keys
	repeatable               // as it is, in its place among all commands
	flushes                  // never, since it can carry no id
)

// isPlain reports whether a command is repeatable, whatever the catalog says, and so needs none.
func isPlain(name string) bool {
	return resp.Is(name, "hello", "ping", "client", "cluster", "command", "once", "reg.wait", "reg.resolve", "reg.raisefloor")
}

// description is that of one command or transaction. A write without keys is one whose keys are unknown.
type description struct {
	routing.Keys
	effect effect
	// telling is empty unless it gives out or moves what its keys hold. Commands with the same text are alike.
	telling string
}

// argumentsMark ends the script in a telling. The arguments follow, since they may say whether it peeks or deletes.
const argumentsMark = "\x00\x00"

func describeCommand(catalog routing.Catalog, c *relay.Command) description {
	if c.Steps == nil {
		return describe(catalog, c.Inner())
	}
	return describeTransaction(catalog, c.Steps, c.Inner()[1:])
}

func describe(catalog routing.Catalog, words []string) description {
	name := words[0]
	if isPlain(name) {
		return description{effect: repeatable}
	}
	keys, known := catalog.KeysOf(words)
	d := description{Keys: keys}
	switch {
	case resp.Is(name, "flushall", "flushdb") || keys.Writes && keys.Keyless:
		d.effect = flushes
	case !known && catalog.Has(name): // It is a subcommand, and those take no id.
		d.effect = repeatable
	case !known:
	case len(keys.All) == 0 && (!keys.Writes || len(words) == 1): // The latter is only refused.
		d.effect = repeatable
	case keys.ReadOnly:
		d.effect = reads
	}
	if keys.Tells && len(keys.All) > 0 {
		if d.telling = name; resp.Is(name, "eval", "evalsha", "eval_ro", "evalsha_ro") {
			d.telling = words[1] + argumentsMark + string(resp.AppendCommand(nil, words[2:]...))
		} else if len(keys.All) > 1 { // One's source may be another's destination.
			d.telling += string(resp.AppendCommand(nil, keys.All...))
		}
	}
	return d
}

func describeTransaction(catalog routing.Catalog, steps [][]string, guards []string) description {
	all := description{Keys: routing.Keys{Written: -1, IsStep: true}, effect: reads}
	for _, words := range steps {
		d := describe(catalog, words)
		if d.effect == writes && len(d.All) == 0 {
			return d
		}
		if d.effect == writes {
			all.effect = writes
		}
		if all.Written < 0 && d.effect == writes && d.Written >= 0 {
			all.Written = len(all.All) + d.Written
		}
		all.All, all.Tells = append(all.All, d.All...), all.Tells || d.Tells
	}
	if all.Tells {
		var text []byte
		for _, words := range steps {
			text = resp.AppendCommand(text, words...)
		}
		all.telling = string(text)
	}
	for guard := range slices.Chunk(guards, 2) {
		all.effect, all.All = writes, append(all.All, guard[0])
	}
	return all
}

// step is one Command, through all its attempts.
type step struct {
	operation
	*relay.Command
	description
	// solitary is set if it must not be under way beside another step on its keys.
	solitary bool
	// mayBeSaved is set for a read that may need an id, since a write of its key follows. While it has one, saved is set,
	// and it goes as a transaction, whose reply the register keeps.
	mayBeSaved, saved bool
	// follows is the saved read or exposed write of its round without which it must not run.
	follows *step
	// exposed is set for a write that tells what its keys hold, while an unlike write of one of them is open behind it.
	exposed bool
	// lenient is set by markLenient.
	lenient bool
	// A REG.WAIT goes on until waitUntil while its reply starts with unchanged.
	waitUntil time.Time
	unchanged string

	// via is the node of its last attempt, or nil for a datagram, and trouble why that failed.
	via     *node
	trouble error
	// stopped, if set, says that it may only be resolved, and is its error unless it ran.
	stopped error
	// dated is set while its id has not been sent, and placed once it is known at which key that may lie.
	dated, placed bool
}

// start takes the slot for a command that has no key.
func (s *step) start(c *Client, command *relay.Command, catalog routing.Catalog, anySlot uint16) {
	words := command.Inner()
	*s = step{Command: command, description: describeCommand(catalog, command), trouble: errLate}
	given, f, key := len(words) < len(command.Words), plain, ""
	if given || s.effect == writes {
		s.effect, f = writes, once
	}
	if len(s.All) > 0 {
		key = s.All[0]
	}
	s.operation = operation{call: newCall(f, key), client: c, doubt: given, ownID: f == once && !given}
	if s.givenID, s.verbatim, s.written, s.hold = given, true, s.Written, command.Hold(); given {
		s.id = append(s.id, command.Words[1]...)
	}
	spread := false
	if len(s.All) > 0 {
		s.others = s.All[1:]
		spread = slices.ContainsFunc(s.others, s.liesElsewhere)
	} else {
		s.extent, s.slot = noKeys, anySlot
	}
	s.keywise = f == once && (len(s.All) == 0 || s.Splits && spread)
	s.script = f == once && !s.keywise // so any error that is not known is confirmed, which takes an id
	s.solitary = given || spread || f == once && s.written != 0
	if command.Steps != nil && len(words) > 1 {
		s.guards = words[1:]
	}
	for _, source := range command.Scripts {
		s.prelude, s.preludes = resp.AppendCommand(s.prelude, "SCRIPT", "LOAD", source), s.preludes+1
	}
	if s.hold == relay.WaitStep {
		s.startWait()
	}
	s.encode()
	if s.Refusal != "" {
		s.settle(s.Refusal, false)
	} else if s.words > resp.MaxArgs || len("*16400\r\n")+len(s.body) > resp.MaxCommand { // A node would close the connection, which others share.
		s.giveUp(ServerError(fmt.Sprintf("ERR a command holds at most %d words and %d bytes", resp.MaxArgs, resp.MaxCommand)))
	}
}

// startWait leaves a malformed REG.WAIT as it is, for the node to refuse.
func (s *step) startWait() {
	if len(s.Words) < 4 {
		return
	}
	version, badVersion := strconv.ParseUint(s.Words[2], 10, 63)
	timeout, badTimeout := strconv.ParseUint(s.Words[3], 10, 63)
	if badVersion == nil && badTimeout == nil {
		s.unchanged = fmt.Sprintf("*2\r\n:%d\r\n", version)
		s.waitUntil = time.Now().Add(time.Duration(min(timeout, 1<<40)) * time.Millisecond)
	}
}

// encode gives the call the bytes of its next attempt.
func (s *step) encode() {
	s.body, s.words, s.preamble, s.queued = s.body[:0], 0, s.preamble[:0], 0
	steps, last := s.Steps, s.Inner()
	switch {
	case s.unchanged != "":
		s.all(last[:3]).number(millis(min(max(time.Until(s.waitUntil), 0), relay.WaitStep))).all(last[4:])
		return
	case s.saved && steps == nil:
		steps, last = [][]string{last}, []string{"EXEC"}
	}
	if steps != nil {
		s.preamble, s.queued = append(s.preamble, multi...), 1+len(steps)
	}
	for _, words := range steps {
		s.preamble = resp.AppendCommand(s.preamble, words...)
	}
	s.all(last)
}

func (s *step) open() bool { return s.Reply == nil }

// ordered reports whether it runs under an id, and so has a fixed place among its key's commands.
func (s *step) ordered() bool { return s.effect == writes || s.saved }

// unsettled reports whether an attempt may have run, under an id that can be resolved since there are more where it came from.
func (s *step) unsettled() bool { return s.doubt && s.ownID && !s.keywise }

// save gives a read an id, or takes that away. One that is in doubt keeps it.
func (s *step) save(wanted bool) {
	if !s.mayBeSaved || s.doubt || s.saved == wanted {
		return
	}
	s.saved, s.ownID, s.script, s.form, s.dated = wanted, wanted, wanted, plain, false
	s.encode()
}
