package engine

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/timing"
)

func TestARequestThatHadQueuedIsNotKeptByAFresherOne(t *testing.T) {
	n := newTrioNode(1)
	if err := n.Start(0, 1); err != nil {
		t.Fatal(err)
	}
	n.Advance(0, time.Now())
	key, queued := []byte{UserSpace}, timing.AnswerWithin/2
	n.Submit(&Request{Key: key})
	n.Submit(&Request{Key: key, Queued: queued})
	n.Advance(timing.AnswerWithin-queued, time.Now())
	if done := n.Flush().Done; len(done) != 2 {
		t.Errorf("%d requests have ended", len(done))
	}
}
