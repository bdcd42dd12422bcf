package e2e

import (
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/relay"
	sessions "github.com/regrid/regrid/internal/session"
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

// The agent has yet to hear messages that are older than the subscription, and so wake no reader of it.
func TestTheAgentEndsASubscriptionThatIsNewerThanABurst(t *testing.T) {
	t.Parallel()
	grid := foundWithChannels(t, local.Options{Nodes: 1})
	agent, publisher, payload := startAgent(t, grid), dialStock(t, "tcp", grid.Addrs()[0]), strings.Repeat("x", 100_000)
	for turn := range 5 {
		name, early, late := fmt.Sprint("ch:", turn), agent.dial(t), agent.dial(t)
		early.want("SUBSCRIBE "+name, "*3")
		late.want("PING", "+PONG")
		must(t, agent.Process.Signal(syscall.SIGSTOP))
		for range 140 {
			publisher.want("PUBLISH "+name+" "+payload, ":")
		}
		late.send("SUBSCRIBE " + name)
		late.send("UNSUBSCRIBE " + name)
		must(t, agent.Process.Signal(syscall.SIGCONT))
		for _, wanted := range []string{"\nsubscribe", "\nunsubscribe"} {
			if got := late.next(); !strings.Contains(got, wanted) {
				t.Fatalf("got %.100q in place of %q", got, wanted)
			}
		}
		early.Close()
	}
}

func TestALibrarysSubscriberFetchesOnlySoMuchAhead(t *testing.T) {
	t.Parallel()
	grid := foundWithChannels(t, local.Options{Nodes: 1})
	hub, err := sessions.NewHub(sessions.Config{Client: client.Config{Addrs: grid.Addrs(), RetryFor: time.Minute}})
	must(t, err)
	defer hub.Close()
	s, publisher, payload := hub.OpenFor(t.Context(), sessions.Library{}), dialStock(t, "tcp", grid.Addrs()[0]), strings.Repeat("x", 512<<10)
	defer s.Close()
	starts := func(commands string) bool {
		for s.Write([]byte(commands)); s.Advance(); {
			time.Sleep(time.Millisecond)
		}
		backlog, _ := s.Backlog()
		return backlog == 0
	}
	for sent := 0; starts("SUBSCRIBE ch:a\r\nSUBSCRIBE ch:b\r\nUNSUBSCRIBE ch:b\r\n"); sent += len(payload) {
		if sent > 3*relay.MaxUnread {
			t.Fatal("it has fetched all messages")
		}
		publisher.want("PUBLISH ch:a "+payload, ":1")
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
