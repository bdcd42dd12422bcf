package e2e

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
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

func TestARefusalReachesALibraryThatNeverPauses(t *testing.T) {
	t.Parallel()
	c := startAgent(t, found(t, local.Options{Nodes: 1})).dial(t)
	c.send(fmt.Sprintf("EVALSHA_RO %040d 1 k", 0))
	refusal := make(chan string, 1)
	go func() { refusal <- c.next() }()
	sent := 0
	for ; len(refusal) == 0; sent++ {
		c.send("PING")
		time.Sleep(time.Millisecond)
	}
	c.send("SET k v")
	for range sent {
		c.next()
	}
	if read, write := <-refusal, c.next(); !strings.HasPrefix(read, "-NOSCRIPT") || write != "+OK\r\n" {
		t.Errorf("the read got %q, and a write after that %q", read, write)
	}
}
