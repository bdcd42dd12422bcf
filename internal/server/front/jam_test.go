package front

import (
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/front/transaction"
)

func TestAPipelineMayBeWrittenFarPastItsUnreadReplies(t *testing.T) {
	const commands = 90_000
	key := strings.Repeat("k", 1000)
	c := startRig(t, Config{}).dial()
	c.sendRaw(strings.Repeat(encode("GET "+key), commands))
	for range commands {
		if got := c.read().Bytes; string(got) != key {
			t.Fatalf("got %.100q", got)
		}
	}
}

func TestAPipelineWithoutRoomIsRefusedInPart(t *testing.T) {
	const rounds = 200
	eachVariant(t, Config{jamTime: time.Millisecond}, func(t *testing.T, r *rig) {
		r.server.SetBufferLimit(16 << 20)
		c, long := r.dial(), strings.Repeat("x", 300_000)
		c.sendRaw(strings.Repeat(encode("ECHO "+long)+"MULTI\r\nINCR k\r\nDISCARD\r\n", rounds))
		refused := 0
		for range rounds {
			for _, want := range []string{long, "OK", "QUEUED", "OK"} {
				if got := string(c.read().Bytes); got == errJammed {
					refused++
				} else if got != want && got != transaction.ErrUnopened {
					t.Fatalf("got %.100q, want %.100q", got, want)
				}
			}
		}
		if c.converse(`INCR k -> "k"`); refused == 0 {
			t.Error("nothing was refused")
		}
	})
}
