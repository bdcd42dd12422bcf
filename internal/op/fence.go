package op

import (
	"strconv"

	"github.com/regrid/regrid/internal/lanes"
)

// AppendFenced appends the refusal of an id that acknowledges, has no receipt and is no
// later than its register's fence. Unless its lane has moved on, it never ran and never will.
func AppendFenced(dst []byte, fence int64) []byte {
	var room [len(lanes.Fenced) + 19]byte
	return AppendText(dst, Error, strconv.AppendInt(append(room[:0], lanes.Fenced...), fence, 10))
}

// Fenced returns the fence if a reply is that refusal. The operation may then be sent
// again, under an id that is later.
func Fenced(reply []byte) (fence int64, ok bool) {
	if len(reply) == 0 || Kind(reply[0]) != Error {
		return 0, false
	}
	t, _, _ := NextToken(reply)
	return lanes.FenceOf(string(t.Text))
}
