package regridredis

import (
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// fenced, followed by a time, says that no attempt with this id has run or will.
	fenced    = "NOTAPPLIED the id came too late and is closed; use one later than "
	late      = "TRYAGAIN the command reached its register too late, and did not take effect"
	overtaken = "TRYAGAIN a later command on the key went first, so this one did not take effect"
)

func startsWith(text string, words ...string) bool {
	first, _, _ := strings.Cut(text, " ")
	return slices.Contains(words, first)
}

// isRefusal reports an error at which go-redis would send its pipeline again, which
// would then get new ids.
func isRefusal(text string) bool { return startsWith(text, "TRYAGAIN", "CLUSTERDOWN") }

// isBarred reports an error that stopped this attempt, and says nothing of earlier ones.
func isBarred(text string) bool {
	return startsWith(text, "NOSCRIPT", "NOAUTH", "NOPERM", "OOM", "DAMAGED", "IDEXPIRED") ||
		strings.HasPrefix(text, "ERR the operation id is dated ")
}

func unmask(text string) string {
	if inner := strings.TrimPrefix(text, "ERR "); isRefusal(inner) {
		return inner
	}
	return text
}

// call is one command or transaction, through all its attempts.
type call struct {
	command command
	// opening is nil, or MULTI and the steps. The command is then EXEC, with any guards.
	opening  []command
	kind     kind
	key      string
	hold     time.Duration
	lane, id string
	// endsBatch is set if the commands behind this one depend on its reply.
	endsBatch bool
	// finish, if set, sees the reply before the client does.
	finish func(reply string) string

	reply      string // what the client gets, once that is settled
	served     bool   // whether the reply is the command's own
	trouble    string // why the last attempt failed
	fence      int64  // what its id had to be later than, if that is why
	unanswered int    // the attempts that may have run
	resolving  bool
}

func newCall(c command) *call {
	inner := c.inner()
	made := &call{command: inner, kind: c.kind(), key: inner.key(), hold: c.hold(), trouble: late}
	if len(inner) < len(c) {
		made.id = c[1]
	}
	return made
}

func newTransaction(opening []command, exec command) *call {
	c := newCall(exec)
	c.opening, c.kind = opening, read
	if len(opening) > 1 {
		c.key = opening[1].key()
	}
	if len(exec) > 1 || slices.ContainsFunc(opening[1:], func(step command) bool { return step.kind() == write }) {
		c.kind = write
	}
	return c
}

// answered makes a call that needs no node.
func answered(line string) *call { return &call{kind: repeatable, reply: line + "\r\n"} }

func (c *call) open() bool { return c.reply == "" }

// identify gives the call a lane for its ids. A read takes one by becoming a transaction.
func (c *call) identify(lane string) {
	c.lane = lane
	if c.kind == read && c.opening == nil {
		c.opening, c.command = []command{{"MULTI"}, c.command}, command{"EXEC"}
		c.finish = func(reply string) string { return strings.TrimPrefix(reply, "*1\r\n") }
	}
}

// attempt returns the commands of one more attempt. A new id is dated micros.
func (c *call) attempt(micros int64) []command {
	c.unanswered++
	c.fence = 0
	if c.lane != "" && c.id == "" {
		c.id = c.lane + "@" + strconv.FormatInt(micros, 10)
	}
	last := c.command
	switch {
	case c.resolving:
		return []command{{"REG.RESOLVE", c.key, c.id}}
	case c.id != "":
		last = slices.Concat(command{"ONCE", c.id}, last)
	}
	return append(slices.Clip(c.opening), last)
}

// judge takes the replies to those commands.
func (c *call) judge(replies []string) {
	first := slices.IndexFunc(replies, func(reply string) bool { return errorOf(reply) != "" })
	reply := replies[len(replies)-1]
	if first >= 0 {
		reply = replies[first]
	}
	text := errorOf(reply)
	if first < len(replies)-1 || c.id == "" {
		text = unmask(text)
	}
	if !startsWith(text, "UNKNOWN") {
		c.unanswered--
	}
	switch {
	case isRefusal(text) || startsWith(text, "UNKNOWN"):
		c.trouble = text
	case c.resolving && startsWith(text, "NOTAPPLIED"):
		c.unanswered = 0
		if !isBarred(c.trouble) {
			c.trouble = overtaken
		}
		c.giveUp()
	case c.lane != "" && strings.HasPrefix(text, fenced):
		c.fence, _ = strconv.ParseInt(text[len(fenced):], 10, 64)
		c.id, c.unanswered, c.trouble = "", 0, late
	case c.inDoubt() && isBarred(text):
		c.trouble = text
		if c.resolving {
			c.giveUp()
		}
		c.resolving = true
	default:
		c.served = true
		c.settle(reply)
	}
}

func (c *call) inDoubt() bool { return c.kind == write && c.unanswered > 0 }

func (c *call) settle(reply string) {
	c.reply = reply
	if c.finish != nil {
		c.reply = c.finish(reply)
	}
}

func (c *call) giveUp() {
	switch {
	case c.inDoubt():
		c.settle(errorReply("UNKNOWN the write may or may not have taken effect; its last attempt got: " + c.trouble))
	case isRefusal(c.trouble):
		c.settle(errorReply("ERR " + c.trouble))
	default:
		c.settle(errorReply(c.trouble))
	}
}

// keepOrder stops a call that must be sent again from running after a later write of
// its key, and has a later read asked again.
func keepOrder(batch []*call) {
	fixed, waiting := map[string]bool{}, map[string]bool{}
	for _, c := range slices.Backward(batch) {
		switch {
		case c.kind == repeatable:
		case c.served && c.id != "":
			fixed[c.key] = true
		case c.open() && fixed[c.key] && c.inDoubt():
			c.resolving = true
		case c.open() && fixed[c.key]:
			c.giveUp()
		}
	}
	for _, c := range batch {
		switch {
		case c.kind == repeatable:
		case c.open():
			waiting[c.key] = true
		case c.served && c.id == "" && !c.endsBatch && waiting[c.key]:
			c.reply, c.served, c.trouble = "", false, "TRYAGAIN an earlier command on the key was held up"
		}
	}
}
