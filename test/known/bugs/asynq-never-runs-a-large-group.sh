#!/bin/bash
# Expected to fail.
# 1,100 small tasks are enqueued in one group of asynq, and each is confirmed. The handler must get them.
# asynq reads them in one script, and the keys that a script finds count toward its 1,024. Its recoverer and Redisson's read lock and limiter
# meet that limit, or the one on a reply's size, in the same way. CONTROL=1 has 500 tasks.
. "$(dirname "$0")/../lib.sh"
cat >"$W/main.go" <<'GO'
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/hibiken/asynq"
)

func must(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
}

func main() {
	at, tasks := asynq.RedisClientOpt{Addr: os.Args[1]}, int64(1100)
	if os.Getenv("CONTROL") != "" {
		tasks = 500
	}
	client := asynq.NewClient(at)
	for i := range tasks {
		_, err := client.Enqueue(asynq.NewTask("receipt", fmt.Append(nil, "ride ", i)), asynq.Group("evening"))
		must(err)
	}
	var handled atomic.Int64
	worker := asynq.NewServer(at, asynq.Config{
		LogLevel: asynq.WarnLevel, GroupGracePeriod: time.Second,
		GroupAggregator: asynq.GroupAggregatorFunc(func(_ string, batch []*asynq.Task) *asynq.Task {
			return asynq.NewTask("receipts", fmt.Append(nil, len(batch)))
		}),
	})
	must(worker.Start(asynq.HandlerFunc(func(_ context.Context, task *asynq.Task) error {
		count, err := strconv.ParseInt(string(task.Payload()), 10, 64)
		handled.Add(count)
		return err
	})))
	for end := time.Now().Add(12 * time.Second); time.Now().Before(end) && handled.Load() < tasks; {
		time.Sleep(100 * time.Millisecond)
	}
	queue, err := asynq.NewInspector(at).GetQueueInfo("default")
	must(err)
	fmt.Printf("%d of %d tasks were handled. The queue shows %d tasks, of which %d are in groups.\n", handled.Load(), tasks, queue.Size, queue.Aggregating)
	if handled.Load() < tasks {
		os.Exit(10)
	}
}
GO
build app "$KNOWN/../clients/go"; cluster 1; configure --channels asynq:cancel
timeout 90 "$W/app" 127.0.0.1:$((P + 1)); verdict $?
