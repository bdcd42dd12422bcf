package clients

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/hibiken/asynq"
	"github.com/redis/go-redis/v9"

	"github.com/regrid/regrid/clients/go/regridredis"
)

// asynqOption has asynq make its clients so.
type asynqOption func() *redis.Client

func (o asynqOption) MakeRedisClient() any { return o() }

func TestAsynq(t *testing.T) {
	t.Run("at Valkey", func(t *testing.T) {
		socket := filepath.Join(t.TempDir(), "s")
		valkey := exec.CommandContext(t.Context(), "valkey-server", "--port", "0", "--unixsocket", socket, "--save", "")
		must(t, valkey.Start())
		t.Cleanup(func() { _ = valkey.Wait() })
		option := asynq.RedisClientOpt{Network: "unix", Addr: socket}
		probe := asynq.NewClient(option)
		defer probe.Close()
		awaitAsynq(t, "Valkey listens", func() bool { return probe.Ping() == nil })
		useAsynq(t, option, func() {})
	})
	t.Run("at a node", func(t *testing.T) {
		useAsynq(t, asynq.RedisClientOpt{Addr: startRig(t, "-stock").addrs[0]}, func() {})
	})
	t.Run("through kills and freezes", func(t *testing.T) {
		rig, faults := startRig(t), []string{"kill 0", "mend", "freeze 1", "mend", "kill 2"}
		useAsynq(t, asynqOption(func() *redis.Client {
			return regridredis.New(redis.NewClient, &redis.Options{Addr: rig.addrs[0], ReadTimeout: time.Minute})
		}), func() {
			rig.cause(t, faults[0])
			faults = faults[1:]
		})
	})
}

func awaitAsynq(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for limit := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("gave up waiting until", what)
		}
	}
}

// asynqRuns counts the runs of each task, and the ends of those that were cancelled.
type asynqRuns struct {
	mu     sync.Mutex
	counts map[string]int
}

func (r *asynqRuns) add(name string, more int) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[name] += more
	return r.counts[name]
}

func (r *asynqRuns) ProcessTask(ctx context.Context, task *asynq.Task) error {
	switch name := string(task.Payload()); {
	case r.add(name, 1) == 1 && task.Type() == "flaky":
		return errors.New("not yet")
	case task.Type() == "endless":
		<-ctx.Done()
		r.add(name+" cancelled", 1)
	}
	return nil
}

// useAsynq queues, schedules, retries and cancels tasks in five rounds, and calls disturb in the middle of each.
func useAsynq(t *testing.T, option asynq.RedisConnOpt, disturb func()) {
	runs, want := &asynqRuns{counts: map[string]int{}}, map[string]int{}
	const soon = 20 * time.Millisecond
	for range 2 {
		server := asynq.NewServer(option, asynq.Config{
			Concurrency: 4, TaskCheckInterval: soon, DelayedTaskCheckInterval: soon, LogLevel: asynq.FatalLevel,
			RetryDelayFunc: func(int, error, *asynq.Task) time.Duration { return 0 },
		})
		must(t, server.Start(runs))
		defer server.Shutdown()
	}
	client, inspector := asynq.NewClient(option), asynq.NewInspector(option)
	defer client.Close()
	defer inspector.Close()
	must(t, inspector.CancelProcessing("none")) // It learns of the other nodes before its own fails.
	enqueue := func(kind string, times int, options ...asynq.Option) (name string) {
		name = fmt.Sprint(kind, len(want))
		_, err := client.Enqueue(asynq.NewTask(kind, []byte(name)), append(options, asynq.TaskID(name))...)
		must(t, err)
		want[name] = times
		return name
	}
	for round := range 5 {
		endless := enqueue("endless", 1, asynq.MaxRetry(0))
		awaitAsynq(t, endless+" runs", func() bool { return runs.add(endless, 0) > 0 })
		for i := range 20 {
			if i == 10 {
				disturb()
			}
			enqueue("plain", 1, asynq.Unique(time.Hour))
			enqueue("later", 1, asynq.ProcessIn(soon))
			enqueue("flaky", 2)
		}
		// A server subscribes in the background as it starts. From then on, one message must do.
		must(t, inspector.CancelProcessing(endless))
		awaitAsynq(t, endless+" is cancelled", func() bool {
			return runs.add(endless+" cancelled", 0) > 0 || round == 0 && inspector.CancelProcessing(endless) != nil
		})
	}
	awaitAsynq(t, "the queue is empty", func() bool {
		q, err := inspector.GetQueueInfo("default")
		must(t, err)
		return q.Size == q.Archived
	})
	for name, times := range want {
		if got := runs.add(name, 0); got != times {
			t.Errorf("%s ran %d times, not %d", name, got, times)
		}
	}
}
