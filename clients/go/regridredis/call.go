package regridredis

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	late = "TRYAGAIN the command did not reach its register in time, and did not take effect"
	// waitStep cuts a REG.WAIT short enough to tell a frozen node from a key that does not change.
	waitStep = 750 * time.Millisecond
)

// call is one command or transaction, through all its attempts.
type call struct {
	command command
	// opening is nil, or MULTI and the steps. The command is then EXEC, with any guards.
	opening []command
	description
	// catalog has described it, at that release.
	catalog *catalog
	release int64
	// keywise is set for such a write. No one register speaks for it, so it cannot be resolved. It is only repeated.
	keywise bool
	hold    time.Duration
	id      string
	// lane counts from 1 if the call gets its id from the package.
	lane int
	// spareLane is for a read that may need an id, since a write of its key follows.
	spareLane int
	// follows is the saved read or exposed write of its round trip without which it must not run.
	follows *call
	// exposed is set for a write that tells what its keys hold, while an unlike write of one of them is open behind it.
	exposed bool
	// behindUnread is set for a write that was stopped for an earlier call's failure, and not for its own.
	behindUnread bool
	// setsUp is set if it may come before the login.
	setsUp bool
	// finish, if set, sees the reply before the client does.
	finish func(reply string) string
	// A REG.WAIT goes on until waitUntil while its reply starts with unchanged.
	waitUntil time.Time
	unchanged string

	reply    string // what the client gets, once that is settled
	served   bool   // whether the register has run it
	doubt    bool   // whether an attempt with its present id may have run, or may yet
	stopped  string // if set, it may only be resolved, and gets this error unless it ran
	trouble  string // why the last attempt failed
	fence    int64  // what its id had to be later than, if that is why
	misdated bool   // whether it needs an id from the cluster's clock

	doubtBefore, resolving, redated, rightTried, moved bool
}

func (k *catalog) newCall(c command) *call { return k.newTransaction(nil, c) }

func (k *catalog) newTransaction(opening []command, last command) *call {
	c := &call{command: last.inner(), opening: opening, catalog: k, release: k.release.Load(), hold: last.hold(), trouble: late}
	c.description = c.describe()
	c.keywise = c.kind == keywise || c.kind == write && len(c.keys) == 0
	if len(c.command) < len(last) {
		c.id = last[1]
	}
	if c.keywise || last.lower(0) == "once" {
		c.kind = write
	}
	return c
}

func (c *call) describe() description {
	if c.opening == nil {
		return c.catalog.describe(c.command)
	}
	return c.catalog.describeTransaction(c.opening[1:], c.command[1:])
}

// outdated reports whether a newer release has been met, which may know of more keys in it. The first never changes.
func (c *call) outdated() bool { return len(c.keys) > 0 && c.release != c.catalog.release.Load() }

func (c *call) updateKeys() {
	if c.outdated() {
		c.release = c.catalog.release.Load()
		c.keys = c.describe().keys
	}
}

// key returns the one to which its id belongs.
func (c *call) key() string { return command(c.keys).word(0) }

// newWait leaves a malformed REG.WAIT as it is, for the node to refuse.
func (k *catalog) newWait(c command) *call {
	wait := k.newCall(c)
	version, badVersion := strconv.ParseUint(c.word(2), 10, 63)
	millis, badMillis := strconv.ParseUint(c.word(3), 10, 63)
	if len(c) == 4 && badVersion == nil && badMillis == nil {
		wait.hold, wait.unchanged = waitStep, fmt.Sprintf("*2\r\n:%d\r\n", version)
		wait.waitUntil = time.Now().Add(time.Duration(min(millis, 1<<40)) * time.Millisecond)
	}
	return wait
}

// answered makes a call that needs no node.
func answered(line string) *call {
	return &call{description: description{kind: repeatable}, reply: line + "\r\n"}
}

func (c *call) open() bool { return c.reply == "" }

// given reports whether its id is the caller's own.
func (c *call) given() bool { return c.id != "" && c.lane == 0 }

// unresolvable reports whether no one register is known to speak for it.
func (c *call) unresolvable() bool { return c.keywise || c.given() && len(c.keys) == 0 }

// ordered reports whether it runs under an id, and so has a fixed place among its key's commands.
func (c *call) ordered() bool { return c.id != "" || c.lane != 0 }

// waiting reports whether it is open though all is well.
func (c *call) waiting() bool { return c.open() && c.trouble == "" }

// savesRead reports whether it is a read that has taken an id. That goes as a transaction, whose reply is saved.
func (c *call) savesRead() bool { return c.kind == read && c.lane != 0 }

// saveReply gives a read its spare lane, or takes that away. One that is in doubt keeps its id.
func (c *call) saveReply(wanted bool) {
	if c.spareLane == 0 || c.doubt {
		return
	}
	c.id, c.lane = "", 0
	if wanted {
		c.lane = c.spareLane
	}
}

// refused reports whether an attempt to run it has just been turned away.
func (c *call) refused() bool { return c.open() && !c.doubt && !c.resolving }

func (c *call) chainedID() string {
	if c.follows == nil {
		return c.id
	}
	lane, _, _ := strings.Cut(c.follows.id, "@")
	if c.follows.kind == write { // whose own error is an answer like any other
		return c.id + ">>" + lane
	}
	return c.id + ">" + lane
}

// attempt returns the commands of one more attempt. A new id has that name and time.
func (c *call) attempt(resolving bool, name string, micros int64) []command {
	if c.lane != 0 && c.id == "" && c.keywise {
		c.id = lastingID(name, c.lane, micros)
	} else if c.lane != 0 && c.id == "" {
		c.id = name + "." + strconv.Itoa(c.lane) + "@" + strconv.FormatInt(micros, 10)
	}
	c.resolving, c.doubtBefore, c.doubt = resolving, c.doubt, c.id != "" || c.kind == flush
	last := c.command
	switch {
	case resolving:
		return []command{{"REG.RESOLVE", c.key(), c.id}}
	case c.savesRead() && c.opening == nil:
		return []command{{"MULTI"}, last, {"ONCE", c.chainedID(), "EXEC"}}
	case c.id != "":
		last = slices.Concat(command{"ONCE", c.chainedID()}, last)
	case c.unchanged != "":
		last[3] = strconv.FormatInt(millis(min(max(time.Until(c.waitUntil), 0), waitStep)), 10)
	}
	return append(slices.Clip(c.opening), last)
}

// outcomeOf returns the first error, or else the last reply.
func outcomeOf(replies []string) string {
	if first := slices.IndexFunc(replies, func(reply string) bool { return errorOf(reply) != "" }); first >= 0 {
		return replies[first]
	}
	return replies[len(replies)-1]
}

// judgeSavedRead has the read go as it is after an error of the transaction, which may be for its form or its receipt alone.
func (c *call) judgeSavedRead(reply string) {
	switch text := errorOf(reply); {
	case text == "" && c.opening == nil:
		c.serve(strings.TrimPrefix(reply, "*1\r\n"))
	case text == "":
		c.serve(reply)
	case c.doubtBefore && (!c.resolving || !hasCode(text, failed...)):
		c.giveUp(text) // It may have run, and so may the write behind it.
	default:
		c.doubt = false
		c.saveReply(false)
		c.spareLane, c.trouble = 0, late
	}
}

// judge takes the replies to an attempt's commands.
func (c *call) judge(replies []string) {
	reply := outcomeOf(replies)
	text := errorOf(reply)
	if !hasCode(text, "UNKNOWN") && (c.kind != flush || !hasCode(text, refused...)) {
		c.doubt = c.doubtBefore
	}
	switch {
	case hasCode(text, "UNKNOWN") || hasCode(text, refused...):
		c.trouble = text
		if !c.doubt && c.lane != 0 {
			c.id = "" // which would age, until a fence refused it
		}
	case c.unchanged != "" && strings.HasPrefix(reply, c.unchanged) && time.Now().Before(c.waitUntil):
		c.trouble = ""
	case c.savesRead() && (text == "" || hasCode(text, barred...) || hasCode(text, failed...)):
		c.judgeSavedRead(reply)
	case text == "" && c.given() && hasCode(c.stopped, failed...): // which may be the reply to another command
		c.giveUp(c.stopped)
	case text == "" || c.id == "":
		c.serve(reply)
	case hasCode(text, "NOTAPPLIED"):
		c.renew(text)
	default:
		c.judgeFailure(reply, text)
	}
}

// renew follows the news that no attempt with the id has run, or will.
func (c *call) renew(text string) {
	c.doubt = false
	if c.stopped != "" || c.lane == 0 {
		c.giveUp(cmp.Or(c.stopped, text))
	} else {
		c.id, c.trouble, c.fence = "", late, fenceOf(text)
	}
}

func (c *call) judgeFailure(reply, text string) {
	switch {
	case hasCode(text, "NOPERM") && c.movable() && (!c.doubt || len(c.written) == 0):
		c.trouble = text
		c.sidestep()
	case c.resolving && hasCode(text, barred...) || c.unresolvable() && (c.doubt || c.given()):
		c.giveUp(text)
	case c.given() && hasCode(text, barred...): // Resolving would close the id, or give another command's reply.
		c.doubt = c.doubt && !hasCode(text, "IDREUSED")
		c.giveUp(text)
	case c.resolving || hasCode(text, failed...) && !c.doubt && !c.given():
		c.serve(reply)
	case c.doubt || !hasCode(text, barred...):
		// Only the register can tell an error that it has saved from one of this attempt alone.
		c.doubt, c.stopped, c.trouble = true, text, text
		if c.keywise {
			c.giveUp(text)
		}
	case hasCode(text, misdated...) && c.lane != 0 && !c.redated:
		c.id, c.trouble, c.misdated, c.redated = "", text, true, true
	default:
		c.giveUp(text)
	}
}

func (c *call) serve(reply string) {
	c.served, c.doubt = true, false
	c.settle(reply)
}

func (c *call) settle(reply string) {
	c.reply = reply
	if c.finish != nil {
		c.reply = c.finish(reply)
	}
}

// stop leaves only the question whether an earlier attempt ran.
func (c *call) stop(text string) {
	if c.doubt {
		c.stopped = cmp.Or(c.stopped, text)
	} else {
		c.giveUp(text)
	}
}

func (c *call) giveUp(text string) {
	switch {
	case c.doubt && c.kind == flush:
		text = unknownFlush
	case c.doubt && c.kind == write && c.lane != 0:
		text = unknown(strings.Replace(c.id, "@", ":", 1)) // no fence refuses an id in this spelling
		if c.moved {
			text += " at the first key that it writes"
		}
	case c.given() && (hasCode(text, barred...) && !hasCode(text, "IDREUSED") || c.unresolvable() && hasCode(text, failed...)):
		text = unknown(c.id) + " (this try got " + text + ")"
	case c.doubt && c.kind == write:
		text = unknown(c.id)
	case c.given() && hasCode(cmp.Or(text, late), refused...):
		// The caller may have sent its id before, and a refusal says nothing of that.
		text = unknown(c.id)
	case c.command.lower(0) == "reg.resolve":
		text = unknown(c.command.word(2))
	case hasCode(text, "UNKNOWN") && c.kind == read:
		text = "CLUSTERDOWN the read got no answer"
	}
	c.settle(errorReply(masked(cmp.Or(text, late))))
}
