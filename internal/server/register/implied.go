package register

import (
	"bytes"

	"github.com/regrid/regrid/internal/op"
)

// Most heads hold one receipt, whose reply repeats the head: applied, the version and perhaps
// the number. So the tail's first receipt keeps only the first byte of such a reply. That byte
// starts an array, so it cannot be taken for a whole reply.

var startOfVerdict, startOfVerdictNumber = op.AppendArray(nil, 2)[0], op.AppendArray(nil, 3)[0]

// appendImplied rebuilds a write's reply from its first byte and from c, the content that the
// write left. It reports false if that byte starts no such reply.
func (c *content) appendImplied(dst []byte, start byte) (_ []byte, ok bool) {
	if start != startOfVerdict && (start != startOfVerdictNumber || !c.parseNumber()) {
		return dst, false
	}
	dst = op.AppendInt(op.AppendBool(append(dst, start), true), int64(c.version))
	if start == startOfVerdictNumber {
		dst = op.AppendInt(dst, c.number)
	}
	return dst, true
}

// addFirst starts a tail for a head with the content c.
func (t tail) addFirst(age ticks, r receipt, c *content) tail {
	var room [32]byte
	reply := r.reply()
	implied, ok := c.appendImplied(room[:0], reply[0])
	if !ok || !bytes.Equal(reply, implied) {
		return t.add(age, r)
	}
	kept := len(r) - len(reply) + 1
	t = t.add(age, r[:kept])
	receipt(t[len(t)-kept:]).setShortLength(kept - receiptFixed)
	return t
}

// appendWhole appends a tail's first receipt as it was before addFirst.
func (r receipt) appendWhole(dst []byte, c *content) []byte {
	if len(r.reply()) != 1 {
		return append(dst, r...)
	}
	start, last := len(dst), len(r)-1
	dst, ok := c.appendImplied(append(dst, r[:last]...), r[last])
	if !ok {
		return append(dst, r[last])
	}
	receipt(dst[start:]).setShortLength(len(dst) - start - receiptFixed)
	return dst
}
