package regridredis

import (
	"slices"
	"strconv"
	"strings"
)

// This file serves a user who may only read a call's first key, where its id would leave a receipt.

// farID is too far ahead for any register to keep a receipt of it.
const farID = "right:9000000000000000"

// movable reports whether the call has another form to try after a NOPERM.
func (c *call) movable() bool {
	if c.kind != write || c.lane == 0 || len(c.keys) == 0 || c.moved {
		return false
	}
	return len(c.written) == 0 && c.opening != nil || len(c.written) > 0 && c.written[0] != c.keys[0]
}

// placeID asks for the right before the call is first sent, since an id that is in doubt cannot move.
func (c *courier) placeID(call *call, p patience) error {
	if call.rightTried || !call.movable() || len(call.written) == 0 {
		return nil
	}
	replies, err := c.link.ask([]command{{"REG.RESOLVE", call.key(), farID}}, p)
	if call.rightTried = err == nil; err == nil && hasCode(errorOf(replies[0]), "NOPERM") {
		call.sidestep()
	}
	return err
}

// sidestep makes it a transaction with one more step in front. That names the first key that it writes, and so takes
// the id there. If it writes none, the step reads the guards' stamps, and no id is needed.
func (c *call) sidestep() {
	front := command{"REG.FLOOR", c.written.word(0)}
	c.finish = withoutFirst
	switch {
	case c.opening == nil:
		c.opening, c.command = []command{{"MULTI"}, c.command}, command{"EXEC"}
		c.finish = func(reply string) string { return strings.TrimPrefix(withoutFirst(reply), "*1\r\n") }
	case len(c.written) == 0:
		var stamps strings.Builder
		front = command{"REG.STAMP"}
		for guard := range slices.Chunk(c.command[1:], 2) {
			front = append(front, guard[0])
			stamps.WriteString(":" + guard.word(1) + "\r\n")
		}
		c.command, c.kind, c.lane = command{"EXEC"}, read, 0
		c.finish = func(reply string) string {
			if present, _ := cutFirst(reply); present != "" && !strings.HasSuffix(present, stamps.String()) {
				return "*-1\r\n" // which go-redis takes in either protocol
			}
			return withoutFirst(reply)
		}
	}
	c.opening, c.keys = slices.Insert(c.opening, 1, front), slices.Insert(c.keys, 0, front.word(1))
	c.id, c.doubt, c.moved = "", false, true
}

func withoutFirst(reply string) string {
	_, rest := cutFirst(reply)
	return rest
}

// cutFirst returns the first element of an array, and the array without it. Any other reply stays whole.
func cutFirst(reply string) (first, rest string) {
	header, body, _ := strings.Cut(reply, "\r\n")
	count, _ := strconv.Atoi(header[1:])
	if header[0] != '*' || count < 1 {
		return "", reply
	}
	var elements splitter
	elements.WriteString(body)
	first = elements.next()
	return first, "*" + strconv.Itoa(count-1) + "\r\n" + elements.String()
}
