package command

import (
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
)

// AppendRESP translates a compact reply. One that is malformed becomes an error
// reply, so that the connection stays in step.
func AppendRESP(dst, reply []byte, resp3 bool) []byte {
	dst, _ = AppendNextRESP(dst, reply, resp3)
	return dst
}

// AppendNextRESP is AppendRESP for the first of several replies. It returns the others.
func AppendNextRESP(dst, reply []byte, resp3 bool) (_, rest []byte) {
	start := len(dst)
	for left := int64(1); left > 0; left-- {
		switch kind, n, size := op.NextNumber(reply); kind {
		case op.Int:
			dst, reply = resp.AppendInt(dst, n), reply[size:]
			continue
		case op.Array:
			dst, reply, left = resp.AppendArray(dst, int(n)), reply[size:], left+n
			continue
		}
		token, rest, ok := op.NextToken(reply)
		if !ok {
			return resp.AppendError(dst[:start], op.ErrBadReply.Error()), nil
		}
		if token.Grouping == op.AsPairs && resp3 {
			dst, reply = appendPairs(dst, rest, int(token.Int/2))
			continue
		}
		if token.Kind == op.Array {
			left += token.Int
		}
		dst, reply = appendToken(dst, token, resp3), rest
	}
	return dst, reply
}

// mostBeforeText bounds the tokens that CutRESP looks at.
const mostBeforeText = 8

// CutRESP is AppendRESP for a reply that ends with a text of at least so many bytes, as the reads of a value do. It
// leaves out that text and its CRLF, and returns the text. For any other reply it appends nothing, and returns nil.
// Lent, unless nil, is that text, and the reply then has an empty one in its place.
func CutRESP(dst, reply, lent []byte, resp3 bool, least int) (_, text []byte) {
	start, left := len(dst), int64(1)
	for range mostBeforeText {
		token, rest, ok := op.NextToken(reply)
		if token.Kind == op.Array {
			left += token.Int
		}
		if left--; !ok || token.Grouping == op.AsPairs {
			break
		}
		if left == 0 && lent != nil {
			token.Text = lent
		}
		if left == 0 && token.Kind == op.Bulk && len(token.Text) >= least {
			return resp.AppendBulkHeader(dst, len(token.Text)), token.Text
		}
		if left == 0 || len(token.Text) >= least {
			break
		}
		dst, reply = appendToken(dst, token, resp3), rest
	}
	return dst[:start], nil
}

func appendPairs(dst, reply []byte, pairs int) (_, rest []byte) {
	dst = resp.AppendArray(dst, pairs)
	for range pairs {
		dst, reply = AppendNextRESP(resp.AppendArray(dst, 2), reply, true)
		dst, reply = AppendNextRESP(dst, reply, true)
	}
	return dst, reply
}

func appendToken(dst []byte, t op.Token, resp3 bool) []byte {
	switch {
	case t.Kind == op.Int:
		return resp.AppendInt(dst, t.Int)
	case t.Grouping == op.AsMap:
		return resp.AppendMap(dst, int(t.Int/2), resp3)
	case t.Grouping == op.AsSet && resp3:
		line := resp.AppendArray(dst, int(t.Int))
		line[len(dst)] = byte(resp.Set)
		return line
	case t.Kind == op.Array:
		return resp.AppendArray(dst, int(t.Int))
	case t.Kind == op.Status:
		return resp.AppendSimple(dst, t.Text)
	case t.Kind == op.Error:
		return resp.AppendError(dst, t.Text)
	case t.Kind == op.Nil && t.Int < 0 && !resp3:
		return resp.AppendArray(dst, -1)
	case t.Kind == op.Nil:
		return resp.AppendNull(dst, resp3)
	case t.Kind == op.Double && resp3:
		line := resp.AppendSimple(dst, t.Text)
		line[len(dst)] = byte(resp.Double)
		return line
	}
	return resp.AppendBulk(dst, t.Text)
}
