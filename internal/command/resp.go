package command

import (
	"strconv"

	"github.com/regrid/regrid/internal/op"
)

// AppendRESP translates a compact reply. One that is malformed becomes an error
// reply, so that the connection stays in step.
func AppendRESP(dst, reply []byte, resp3 bool) []byte {
	start := len(dst)
	for left := int64(1); left > 0; left-- {
		token, rest, ok := op.NextToken(reply)
		if !ok {
			return appendLine(dst[:start], '-', []byte(op.ErrBadReply.Error()))
		}
		if token.Kind == op.Array {
			left += token.Int
		}
		dst, reply = appendToken(dst, token, resp3), rest
	}
	return dst
}

func appendToken(dst []byte, t op.Token, resp3 bool) []byte {
	switch {
	case t.Kind == op.Int:
		return appendNumber(dst, ':', t.Int)
	case t.Kind == op.Array:
		return appendNumber(dst, '*', t.Int)
	case t.Kind == op.Status:
		return appendLine(dst, '+', t.Text)
	case t.Kind == op.Error:
		return appendLine(dst, '-', t.Text)
	case t.Kind == op.Double && resp3:
		return appendLine(dst, ',', t.Text)
	case t.Kind == op.Nil && resp3:
		return append(dst, "_\r\n"...)
	case t.Kind == op.Nil:
		return append(dst, "$-1\r\n"...)
	}
	dst = appendNumber(dst, '$', int64(len(t.Text)))
	return append(append(dst, t.Text...), '\r', '\n')
}

func appendNumber(dst []byte, mark byte, n int64) []byte {
	return append(strconv.AppendInt(append(dst, mark), n, 10), '\r', '\n')
}

// appendLine blanks line breaks, with which a script's text could otherwise
// pass for a further reply.
func appendLine(dst []byte, mark byte, text []byte) []byte {
	dst = append(dst, mark)
	for _, c := range text {
		if c == '\r' || c == '\n' {
			c = ' '
		}
		dst = append(dst, c)
	}
	return append(dst, '\r', '\n')
}
