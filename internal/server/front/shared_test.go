package front

import (
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/engine/forward"
)

// The pipeline's replies are more than a socket takes at once.
func TestASharedReplyKeepsItsPlaceAndIsNeverWrittenTo(t *testing.T) {
	eachVariant(t, Config{}, func(t *testing.T, r *rig) {
		value := strings.Repeat("v", op.MaxValue)
		reply, shared := op.AppendText(nil, op.Bulk, value), new(forward.SharedReply)
		before := string(reply)
		r.answerWith(func(req *engine.Request) {
			if req.TakesShared && string(req.Key[1:]) == "large" {
				req.Reply, req.Shared = reply, shared
			} else {
				answerWithKey(req)
			}
		})
		const pairs = 12
		clients := []*testClient{r.dial(), r.dial(), r.dial()}
		for _, c := range clients {
			c.sendRaw(strings.Repeat(encode("GET large")+encode("GET small"), pairs) + encode("QUIT"))
		}
		for _, c := range clients {
			for i := range pairs {
				if !strings.Contains(c.read().String(), value) || !strings.Contains(c.read().String(), "small") {
					t.Fatalf("pair %d has a wrong reply", i)
				}
			}
		}
		if string(reply) != before {
			t.Error("the reply has been written to")
		}
	})
}
