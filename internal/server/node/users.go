package node

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/front/stats"
	"github.com/regrid/regrid/internal/wait"
)

// This file tells what each user has had of the node. The status covers between one and two usersPeriods.
const usersPeriod = 5 * time.Second

type usersSample struct {
	at    time.Time
	users map[string]stats.User
}

func (n *Node) sampleUsers(ctx context.Context) {
	next := &usersSample{at: time.Now()}
	for wait.Beat(ctx, usersPeriod) {
		n.usersBefore.Store(next)
		next = &usersSample{time.Now(), n.front.Users()}
	}
}

func (n *Node) usersReport() (report []status.User) {
	before := n.usersBefore.Load()
	if before == nil {
		before = &usersSample{at: n.driver.started}
	}
	seconds := time.Since(before.at).Seconds()
	for name, now := range n.front.Users() {
		then := before.users[name]
		if answered, refused := now.Waits.Count-then.Waits.Count, now.Refusals-then.Refusals; answered+refused > 0 {
			report = append(report, status.User{
				Name: name, PerSecond: float64(answered) / seconds, RefusedPerSecond: float64(refused) / seconds,
				BytesPerSecond:  float64(now.RequestBytes+now.ReplyBytes-then.RequestBytes-then.ReplyBytes) / seconds,
				MeanWaitSeconds: (now.Waits.Sum - then.Waits.Sum).Seconds() / float64(max(answered, 1)),
			})
		}
	}
	return status.Busiest(report)
}

func (n *Node) collectUsers(out metrics) {
	operations := describe("user_operations_total", "Operations answered, by user.", "user")
	refusals := describe("user_refusals_total", "Replies of TRYAGAIN and OOM, by user.", "user")
	waits := describe("user_wait_seconds", "Time from reading a command to having its reply, by user.", "user")
	requestBytes := describe("user_request_bytes_total", "Keys and arguments of the operations answered, by user.", "user")
	replyBytes := describe("user_reply_bytes_total", "Replies to those, by user.", "user")
	for name, u := range n.front.Users() {
		out <- prometheus.MustNewConstMetric(requestBytes, prometheus.CounterValue, float64(u.RequestBytes), name)
		out <- prometheus.MustNewConstMetric(replyBytes, prometheus.CounterValue, float64(u.ReplyBytes), name)
		out <- prometheus.MustNewConstMetric(operations, prometheus.CounterValue, float64(u.Waits.Count), name)
		out <- prometheus.MustNewConstMetric(refusals, prometheus.CounterValue, float64(u.Refusals), name)
		out <- latency(waits, name, u.Waits)
	}
}
