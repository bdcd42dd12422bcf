package e2e

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
)

// The messages are more than the sockets hold.
func TestTheAgentEndsASubscriptionBehindItsMessages(t *testing.T) {
	t.Parallel()
	agent := startAgent(t, foundWithChannels(t, local.Options{Nodes: 1}))
	publisher, payload := agent.dial(t), strings.Repeat("x", 10<<10)
	for _, ending := range []string{"UNSUBSCRIBE", "UNSUBSCRIBE ch:a ch:b ch:a", "RESET"} {
		for _, messages := range []int{0, 1, 300} {
			c := agent.dial(t)
			c.want("SUBSCRIBE ch:a", "*3\r\n$9\r\nsubscribe")
			for range messages {
				publisher.want("PUBLISH ch:a "+payload, ":1")
			}
			c.send(ending)
			for got := range messages + 1 {
				if reply := c.next(); strings.Contains(reply, payload) != (got < messages) || !strings.HasSuffix(reply, "\r\n") {
					t.Fatalf("%s: behind %d of %d messages came %.100q", ending, got, messages, reply)
				}
			}
			c.Close()
		}
	}
}

func TestASubscriberOfTheAgentHasOneLimitForAllItsChannels(t *testing.T) {
	t.Parallel()
	agent := startAgent(t, foundWithChannels(t, local.Options{Nodes: 1}))
	const channels, messages = 8, 320 // which have 80 MiB
	stalled, witness, publisher, payload := agent.dial(t), agent.dial(t), agent.dial(t), strings.Repeat("x", 256<<10)
	for i := range channels {
		stalled.want(fmt.Sprint("SUBSCRIBE ch:", i), "*3")
		witness.want(fmt.Sprint("SUBSCRIBE ch:", i), "*3")
	}
	for i := range messages {
		publisher.want(fmt.Sprint("PUBLISH ch:", i%channels, " ", payload), ":1")
		if got := witness.next(); !strings.Contains(got, payload) {
			t.Fatalf("a subscriber that reads got %.100q", got)
		}
	}
	for range messages {
		if stalled.next() == "EOF" {
			return
		}
	}
	t.Error("the agent has kept all messages")
}

func TestASlowSubscriberOfTheAgentSkipsOldStates(t *testing.T) {
	t.Parallel()
	agent := startAgent(t, found(t, local.Options{Nodes: 1}))
	slow, witness, writer := dialStock(t, "tcp", agent.port), agent.dial(t), agent.dial(t)
	must(t, slow.Conn.(*net.TCPConn).SetReadBuffer(64<<10))
	slow.want("SUBSCRIBE k", "*3")
	witness.want("SUBSCRIBE k", "*3")
	const states, size = 200, 10 << 10
	untilItHas := func(c *stock, value string) (others int) {
		for ; ; others++ {
			if got := c.next(); strings.HasSuffix(got, value+"\r\n") {
				return others
			} else if !strings.Contains(got, "message") {
				t.Fatalf("got %.100q", got)
			}
		}
	}
	value := ""
	for i := range states {
		value = fmt.Sprint(strings.Repeat("x", size), i)
		writer.want("SET k "+value, "+OK")
		untilItHas(witness, value)
	}
	if old := untilItHas(slow, value); old*size > 512<<10 {
		t.Errorf("%d old states came before the newest", old)
	}
}
