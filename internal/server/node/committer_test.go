package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/poll"
)

func TestACommitThatIsLeftToTheWorkersStartsOnce(t *testing.T) {
	workers, err := poll.New()
	if err != nil {
		t.Fatal(err)
	}
	defer workers.Close()
	c, err := newCommitter(new(scriptedDisk), workers, slog.New(slog.DiscardHandler), func(time.Duration) {}, func(int64) {}, func(int64) {})
	if err != nil {
		t.Fatal(err)
	}
	defer c.close()
	w := workers.NewWorker(1)
	serve := func() {
		for w.Behind() {
			w.Turn()
		}
	}
	if c.startSoon([]byte("payload"), 7, 0); len(c.commits) != 0 {
		t.Fatal("the caller has started it")
	}
	serve()
	if got := <-c.commits; string(got.payload) != "payload" || got.keepFrom != 7 {
		t.Errorf("%+v has started", got)
	}
	workers.Schedule(c.starter)
	if serve(); len(c.commits) != 0 {
		t.Error("it has started again")
	}
}
