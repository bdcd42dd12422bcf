package relay

import (
	"bytes"
	"net/url"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/resp"
)

const (
	// WaitStep cuts a REG.WAIT short enough to tell a frozen node from a key that does not change.
	WaitStep = 750 * time.Millisecond
	// WalkTime is how long the commands that visit every slot may take.
	WalkTime = time.Minute
)

// Command is one command or transaction of a Pipeline.
type Command struct {
	// Words may start with ONCE and an id. For a transaction they are its EXEC, with any keys and stamps of its guards.
	Words []string
	// Steps is nil, or what lies between a transaction's MULTI and its EXEC.
	Steps [][]string
	// Scripts are loaded into a node before it gets the command.
	Scripts []string
	// At is its position among all the commands of its Pipeline, in any unit. See Bars.
	At int64
	// Refusal, if set, is its error. It is not sent, and bars its keys as any other failure does.
	// Abridged says that it had more Words or Steps, whose keys are not known.
	Refusal  string
	Abridged bool

	// Reply is in RESP, and valid until Pipeline.Clear. A Command that has one already is left as it is.
	Reply []byte
	// Served is set if that is the register's or the node's own answer, and not a failure to get one.
	Served bool
	// Ordinary is set if the node has said that Valkey would give that error too.
	Ordinary bool
}

// Withholds reports whether its reply is an error that may stand in place of what a key holds.
func (c *Command) Withholds() bool {
	line, failed := bytes.CutPrefix(c.Reply, []byte("-"))
	return failed && (!c.Served || !c.Ordinary && resp.Withholds(bytes.TrimSpace(line)))
}

// Hold returns for how long a working node may keep the reply back, beyond the usual second.
// The Pipeline cuts a REG.WAIT into steps of that length.
func (c *Command) Hold() time.Duration {
	switch name := c.Words[0]; {
	case resp.Is(name, "reg.wait"):
		return WaitStep
	case resp.Is(name, "dbsize", "flushall", "flushdb", "regrid"):
		return WalkTime
	}
	return 0
}

// Inner returns the words without any ONCE and id before them.
func (c *Command) Inner() []string {
	if len(c.Words) > 2 && resp.Is(c.Words[0], "once") {
		return c.Words[2:]
	}
	return c.Words
}

// unknownWrite quotes no other error unless the id is the caller's, since libraries act on words such as NOSCRIPT wherever they stand.
const unknownWrite = "UNKNOWN the write may or may not have taken effect; resolve id="

var respell = strings.NewReplacer("+", "%20", "%3A", ":", "%40", "@")

// UnknownReply returns the error reply of a Relay for a write in doubt. All but the plainest bytes of the id are written as in a URL.
func UnknownReply(id string) string { return unknownWrite + respell.Replace(url.QueryEscape(id)) }

// UnknownID returns the id in an error reply of a Relay or the agent, if that says that the outcome is unknown.
func UnknownID(reply string) (id string, ok bool) {
	rest, ok := strings.CutPrefix(reply, unknownWrite)
	if !ok {
		return "", false
	}
	spelled, _, _ := strings.Cut(rest, " ")
	id, err := url.PathUnescape(spelled)
	return id, err == nil
}
