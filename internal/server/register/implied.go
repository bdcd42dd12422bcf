package register

import (
	"bytes"

	"github.com/regrid/regrid/internal/op"
)

// Most heads hold one receipt, whose reply repeats the head: applied, the version and perhaps
// the number. So the tail's first receipt keeps only the first byte of such a reply. That byte
// starts an array, so it cannot be taken for a whole reply.

var startOfVerdict, startOfVerdictNumber = op.AppendArray(nil, 2)[0], op.AppendArray(nil, 3)[0]

var applied = op.AppendBool(nil, true)[0]

// appendImplied rebuilds a write's reply from its first byte, and from the version and the value that the
// write left. It reports false if that byte starts no such reply.
func appendImplied(dst []byte, start byte, version uint64, value []byte) (_ []byte, ok bool) {
	var number int64
	if start == startOfVerdictNumber {
		number, ok = op.ParseInt(value)
	}
	if !ok && start != startOfVerdict {
		return dst, false
	}
	dst = op.AppendInt(append(dst, start, applied), int64(version))
	if start == startOfVerdictNumber {
		dst = op.AppendInt(dst, number)
	}
	return dst, true
}

// addFirst starts a tail for a head with the content c.
func (t tail) addFirst(age ticks, r receipt, c *content) tail {
	var room [32]byte
	reply := r.reply()
	implied, ok := appendImplied(room[:0], reply[0], c.version, c.value)
	if !ok || !bytes.Equal(reply, implied) {
		return t.add(age, r)
	}
	kept := len(r) - len(reply) + 1
	t = t.add(age, r[:kept])
	receipt(t[len(t)-kept:]).setShortLength(kept - receiptFixed)
	return t
}

// appendWhole appends a tail's first receipt as it was before addFirst.
func (r receipt) appendWhole(dst []byte, version uint64, value []byte) []byte {
	start, last := len(dst), len(r)-1
	if dst = append(dst, r...); r.replyAt() != last {
		return dst
	}
	whole, ok := appendImplied(dst[:start+last], r[last], version, value)
	if !ok {
		return dst
	}
	receipt(whole[start:]).setShortLength(len(whole) - start - receiptFixed)
	return whole
}
