package load

import (
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/resp"
)

func TestAGuestReadsAllRepliesOfATransaction(t *testing.T) {
	g := guest{caller: &caller{Load: new(Load)}, replies: resp.NewReader(strings.NewReader("+OK\r\n+QUEUED\r\n+QUEUED\r\n:7\r\n:8\r\n"))}
	for i, s := range []spelling{transaction("EXISTS KEY", "GET KEY"), plain("GET KEY")} {
		if reply, err := g.result(&call{request: request{spelling: &s}}); err != nil || reply.Int != int64(7+i) {
			t.Errorf("%q got %v and %v", s.commands, reply, err)
		}
	}
}
