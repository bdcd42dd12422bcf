package command

import (
	"testing"

	"github.com/regrid/regrid/internal/op"
)

func BenchmarkReplyToAdd(b *testing.B) {
	reply := op.AppendInt(op.AppendInt(op.AppendInt(op.AppendArray(nil, 3), 1), 12_345_679), 12_345_678)
	buf := make([]byte, 0, 64)
	for b.Loop() {
		AppendRESP(buf, reply, false)
	}
}
