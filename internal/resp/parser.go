package resp

import (
	"bytes"
	"fmt"
)

// Limits of one command.
const (
	// MaxArgs leaves room for 16,384 keys, and the words before them.
	MaxArgs = 16_400
	// MaxCommand leaves room for a compare-and-swap of the largest value, and
	// for a value that is merely too large to get an ordinary error.
	MaxCommand = 4 << 20
	// MaxInline bounds a command that is typed as a line of words.
	MaxInline = 64 << 10
	// ONCE and its id do not count, since a package adds them to whatever it is given.
	onceArgs, onceBytes = 2, 128
)

// promptArgs is the length up to which a mistake in a partial command is reported as soon as it arrives.
const promptArgs = 64

// Parser splits a client's bytes into commands. The zero value is ready. It
// keeps nothing of a partial command, so one Parser can serve many connections.
type Parser struct {
	args  [][]byte
	words []byte // the unquoted arguments of an inline command
}

// Parse reads the command at the start of buf and returns its size. A size above
// len(buf) means that the command is incomplete, and that there is no point in
// calling again with fewer bytes than that. A blank command has no arguments.
// The arguments are valid until buf changes or Parse is called again.
func (p *Parser) Parse(buf []byte) (args [][]byte, size int, err error) {
	if len(buf) == 0 {
		return nil, 1, nil
	}
	if Kind(buf[0]) != Array {
		return p.parseInline(buf)
	}
	count, size, ok := numberLine(buf)
	switch {
	case !ok:
		return nil, 0, ProtocolError("invalid multibulk length")
	case size == 0:
		return nil, len(buf) + 1, nil
	case count > MaxArgs+onceArgs || count > MaxArgs && !MayBeNamed(buf[size:], "once"):
		return nil, 0, ProtocolError(fmt.Sprintf("invalid multibulk length (at most %d arguments)", MaxArgs))
	}
	args = p.args[:0]
	limit := MaxCommand
	for left := int(count); left > 0; left-- {
		var arg []byte
		if arg, size, err = parseArgument(buf, size, limit); err != nil {
			return nil, 0, err
		}
		if size > len(buf) {
			// Each call starts anew, so a long command must not ask for one with every argument.
			return nil, size + max(left-promptArgs, 0)*len("$0\r\n\r\n"), nil
		}
		if args = append(args, arg); len(args) == 1 && len(arg) == len("once") && bytes.EqualFold(arg, []byte("once")) {
			limit += onceBytes
		}
	}
	p.args = args
	return args, size, nil
}

// parseArgument reads the bulk string at buf[at:] and returns where it ends.
func parseArgument(buf []byte, at, limit int) (arg []byte, end int, err error) {
	if at == len(buf) {
		return nil, at + 1, nil
	}
	if Kind(buf[at]) != Bulk {
		return nil, 0, ProtocolError(fmt.Sprintf("expected '$', got %+q", buf[at]))
	}
	length, size, ok := numberLine(buf[at:])
	switch {
	case !ok || length < 0:
		return nil, 0, ProtocolError("invalid bulk length")
	case size == 0:
		return nil, len(buf) + 1, nil
	case length > int64(limit-at-size-2):
		return nil, 0, ProtocolError(fmt.Sprintf("invalid bulk length (a command holds at most %d bytes)", MaxCommand))
	}
	start := at + size
	end = start + int(length) + 2
	if end > len(buf) {
		return nil, end, nil
	}
	if buf[end-2] != '\r' || buf[end-1] != '\n' {
		return nil, 0, ProtocolError("a bulk string does not end where its length says")
	}
	return buf[start : end-2 : end-2], end, nil
}
