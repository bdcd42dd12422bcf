package e2e

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha1"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/resp"
)

// libraryPause is far more than the agent waits for a library that reads. A shorter one could only let a wrong agent pass.
const libraryPause = 300 * time.Millisecond

// The read is refused since its script is missing. Each library sends the delete before it has had that error.
func TestTheAgentStopsADeleteThatWasSentBeforeItsReadsRefusalWasRead(t *testing.T) {
	t.Parallel()
	agent := startAgent(t, found(t, local.Options{Nodes: 1}))
	for name, between := range map[string]func(*stock) (sent int){
		"paused": func(*stock) int {
			time.Sleep(libraryPause)
			return 0
		},
		"writing on": func(c *stock) (sent int) {
			for began := time.Now(); time.Since(began) < libraryPause; time.Sleep(time.Millisecond) {
				c.send("ECHO x")
				sent++
			}
			return sent
		},
		"writing a backlog between its reads": func(c *stock) int {
			read := make([]byte, 8)
			for i := range read {
				_, err := c.Read(read[i : i+1])
				must(c.t, err)
				c.send("ECHO " + strings.Repeat("x", 8<<10))
				time.Sleep(libraryPause / 6)
			}
			c.replies = resp.NewReader(io.MultiReader(bytes.NewReader(read), c.Conn))
			return len(read)
		},
		"logged in anew": func(c *stock) int {
			c.send("RESET", "HELLO 3")
			return 2
		},
		"held back": func(c *stock) int {
			c.send(slices.Repeat([]string{"SET filler " + strings.Repeat("x", 512<<10)}, 160)...)
			time.Sleep(3 * libraryPause)
			return 160
		},
	} {
		for network, addr := range map[string]string{"unix": agent.socket, "tcp": agent.port} {
			t.Run(name+" by "+network, func(t *testing.T) {
				c, key := dialStock(t, network, addr), strings.ReplaceAll(t.Name(), " ", "_")
				c.want("SET "+key+" item", "+OK")
				c.send(fmt.Sprintf("EVALSHA_RO %040d 1 %s", 0, key))
				others := between(c)
				c.send("DEL " + key)
				read := c.next()
				for range others {
					c.next()
				}
				if deletion := c.next(); !strings.HasPrefix(read, "-NOSCRIPT") || !strings.HasPrefix(deletion, "-ERR TRYAGAIN") {
					t.Fatalf("the read got %q, and the delete %q", read, deletion)
				}
				c.want(fmt.Sprintf("EVALSHA_RO %040d 1 %s", 0, key), "-NOSCRIPT")
				c.want("DEL "+key, ":1") // This caller has had the error.
			})
		}
	}
}

const (
	missingScript = "EVALSHA_RO 0000000000000000000000000000000000000000 1 "
	barredWrite   = "-ERR TRYAGAIN an earlier command that reads the key failed"
)

// chatter sends a command each millisecond, and one of the test's own in between. It never awaits a reply.
type chatter struct {
	own     chan string
	replies chan string
}

func chatOn(t *testing.T, c *stock, filler string) *chatter {
	ch, isOwn := &chatter{make(chan string), make(chan string, 1)}, make(chan bool, 1<<20)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	t.Cleanup(func() { stop(); running.Wait() })
	running.Go(func() {
		defer close(isOwn)
		for beat := time.Tick(time.Millisecond); ctx.Err() == nil; {
			select {
			case line := <-ch.own:
				c.send(line)
				isOwn <- true
			case <-beat:
				c.send(filler)
				isOwn <- false
			}
		}
	})
	running.Go(func() {
		for own := range isOwn {
			if reply := c.next(); own {
				ch.replies <- reply
			}
		}
	})
	return ch
}

func (ch *chatter) do(line string) string {
	ch.own <- line
	return <-ch.replies
}

func TestABarEndsForALibraryThatNeverPauses(t *testing.T) {
	t.Parallel()
	agent := startAgent(t, found(t, local.Options{Nodes: 1}))
	for network, addr := range map[string]string{"unix": agent.socket, "tcp": agent.port} {
		c := chatOn(t, dialStock(t, network, addr), "PING")
		c.do("SET bulk " + strings.Repeat("x", 64<<10))
		if read, other := c.do(missingScript+"k"), c.do("SET other v"); !strings.HasPrefix(read, "-NOSCRIPT") || other != "+OK\r\n" {
			t.Errorf("the read got %q, and a write of another key %q", read, other)
		}
		eventually(t, "the key can be written", func() bool { return c.do("SET k v") == "+OK\r\n" })
	}
}

func TestABusyConnectionRecoversFromALongOutage(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 1})
	c := chatOn(t, startAgent(t, grid, "--timeout", "1s").dial(t), "GET k")
	served := func() bool { return c.do("SET other v") == "+OK\r\n" }
	eventually(t, "it serves", served)
	grid.Nodes[0].Pause()
	for range 3 {
		served()
	}
	grid.Nodes[0].Resume()
	eventually(t, "it serves again", served)
}

// node-redis and ioredis give a line to their caller at its CR, and a string at its last byte.
func TestABarHasEndedBeforeALibraryCanTakeTheLastReplyForWhole(t *testing.T) {
	t.Parallel()
	agent := startAgent(t, found(t, local.Options{Nodes: 1}))
	for end, pipeline := range map[string][]string{"EVAL.\r": {missingScript + "k"}, "echoed": {missingScript + "k", "ECHO echoed"}} {
		c := agent.dial(t)
		c.send(pipeline...)
		for got, next := "", make([]byte, 1); !strings.HasSuffix(got, end); got += string(next) {
			_, err := c.Read(next)
			must(t, err)
		}
		c.send("SET k v")
		lines := bufio.NewReader(c)
		_, _ = lines.ReadString('\n') // the rest of that reply
		if got, err := lines.ReadString('\n'); got != "+OK\r\n" {
			t.Errorf("behind %q a write got %q, %v", end, got, err)
		}
	}
}

// The library is amid a command, so its pipeline has no end yet.
func TestABarHoldsUpNoReply(t *testing.T) {
	t.Parallel()
	c := startAgent(t, found(t, local.Options{Nodes: 1}), "--timeout", "1h").dial(t)
	_, err := io.WriteString(c, missingScript+"k\r\nSET other v\r\nDEL")
	must(t, err)
	if read, other := c.next(), c.next(); !strings.HasPrefix(read, "-NOSCRIPT") || other != "+OK\r\n" {
		t.Fatalf("the read got %q, and a write of another key %q", read, other)
	}
	time.Sleep(libraryPause)
	_, err = io.WriteString(c, " k\r\n")
	must(t, err)
	if deletion := c.next(); !strings.HasPrefix(deletion, barredWrite) {
		t.Errorf("the delete got %q", deletion)
	}
}

func TestABarOutlastsTheReadingOfEarlierReplies(t *testing.T) {
	t.Parallel()
	agent := startAgent(t, found(t, local.Options{Nodes: 1}))
	for network, addr := range map[string]string{"unix": agent.socket, "tcp": agent.port} {
		c := dialStock(t, network, addr)
		c.want("MSET {k}large "+strings.Repeat("x", 512<<10)+" k item", "+OK")
		c.send("GET {k}large", "GET {k}large", "GET {k}large", missingScript+"k")
		c.next()
		time.Sleep(libraryPause)
		c.send("DEL k")
		if replies := []string{c.next(), c.next(), c.next(), c.next()}; !strings.HasPrefix(replies[3], barredWrite) {
			t.Errorf("by %s the delete got %q", network, replies[3])
		}
	}
}

func TestWhatTheAgentRefusesItselfBarsItsKeys(t *testing.T) {
	t.Parallel()
	agent := startAgent(t, found(t, local.Options{Nodes: 1}))
	long, wordy := strings.Repeat("x", resp.MaxCommand), strings.Repeat(" {k}1", resp.MaxArgs)
	inMulti := func(steps ...string) []string { return slices.Concat([]string{"MULTI"}, steps, []string{"EXEC"}) }
	for name, scene := range map[string]struct {
		read []string
		// barsAll is set if the agent has no room for the keys.
		barsAll bool
	}{
		"too long":          {read: []string{"SET k " + long + " GET"}},
		"too many words":    {read: []string{"MGET" + wordy + " k"}},
		"far too many":      {read: []string{"MGET" + strings.Repeat(wordy, 8) + " k"}, barsAll: true},
		"too many steps":    {read: inMulti(append(slices.Repeat([]string{"GET {k}1"}, 1001), "GET k")...)},
		"too many bytes":    {read: inMulti(append(slices.Repeat([]string{"SET {k}1 " + long[:1<<20]}, 4), "GET k")...), barsAll: true},
		"a step too long":   {read: inMulti("SET k " + long + " GET")},
		"a step is refused": {read: inMulti("GET k", "WATCH k")},
		"a refused WATCH":   {read: append([]string{"WATCH"}, inMulti("GET k")...)},
		"a refused EXEC":    {read: []string{"MULTI", "GET k", "EXEC now"}},
		"a pop's timeout":   {read: []string{"BLPOP k never"}},
	} {
		c := agent.dial(t)
		c.want("SET k item", "+OK")
		replies := c.do(append(scene.read, "DEL k", "SET other v")...)[len(scene.read)-1:]
		if replies[0][0] != '-' || !strings.HasPrefix(replies[1], barredWrite) || strings.HasPrefix(replies[2], barredWrite) != scene.barsAll {
			t.Errorf("%s: the last replies are %q", name, replies)
		}
		c.want("DEL k", ":1") // This caller has had the error.
	}
}

func TestABarStopsATransactionWhoseKeysAreNotAllKnown(t *testing.T) {
	t.Parallel()
	c := startAgent(t, found(t, local.Options{Nodes: 1})).dial(t)
	if replies := c.do(missingScript+"k", "MULTI", "DEL k", "NOSUCH", "EXEC"); !strings.HasPrefix(replies[4], barredWrite) {
		t.Errorf("got %q", replies)
	}
}

// On a busy connection the bar outlasts the library's answer to NOSCRIPT. In one pipeline it surely does.
func TestOnlyTheSameCallPassesTheBarOfAMissingScript(t *testing.T) {
	t.Parallel()
	c, source := startAgent(t, found(t, local.Options{Nodes: 1})).dial(t), "return(redis.call(ARGV[1],KEYS[1]))"
	c.want("SET k item", "+OK")
	endsABatch := "SET filler " + strings.Repeat("x", 128<<10)
	replies := c.do(fmt.Sprintf("EVALSHA %x 1 k GET", sha1.Sum([]byte(source))), endsABatch, "EVAL "+source+" 1 k DEL", endsABatch, "EVAL "+source+" 1 k GET")
	if !strings.HasPrefix(replies[0], "-NOSCRIPT") || !strings.HasPrefix(replies[2], barredWrite) || replies[4] != "$4\r\nitem\r\n" {
		t.Errorf("got %q", replies)
	}
}
