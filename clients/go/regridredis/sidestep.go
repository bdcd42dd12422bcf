package regridredis

import (
	"slices"
	"strconv"
	"strings"
)

// This file serves a user who may only read a call's first key, where its id would leave a receipt.

// movable reports whether the call has another form to try after a NOPERM.
func (c *call) movable() bool {
	if c.kind != write || c.lane == 0 || len(c.keys) == 0 || c.moved {
		return false
	}
	return len(c.written) == 0 && c.opening != nil || len(c.written) > 0 && c.written[0] != c.keys[0]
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
	c.id, c.moved = "", true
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
