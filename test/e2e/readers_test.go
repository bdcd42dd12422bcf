package e2e

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/resp"
)

// slowLink reads about 15 MB a second.
type slowLink struct{ io.Reader }

func (l slowLink) Read(p []byte) (int, error) {
	n, err := l.Reader.Read(p)
	time.Sleep(time.Duration(n) * time.Second / 15e6)
	return n, err
}

// A stock ioredis sends all that is unanswered again if its connection ends, so none may end.
// The rounds begin with short reads, which lead the node to expect no long ones.
func TestASmallNodeKeepsSteadyReadersOfLongPipelines(t *testing.T) {
	t.Parallel()
	const clients, shortRounds, rounds = 8, 1000, 6000
	grid := found(t, local.Options{Nodes: 1, Flags: []string{"--max-memory", "256MiB"}})
	node, document, value := grid.Nodes[0], strings.Repeat("d", 20_000), strings.Repeat("v", 1500)
	listen(t, node).pipeline("SET document " + document + "\n")
	var all sync.WaitGroup
	for k := range clients {
		conn := listen(t, node).conn
		var commands []byte
		for i := range rounds {
			read := "document"
			if i < shortRounds {
				read = "absent"
			}
			commands = resp.AppendCommand(commands, "INCR", fmt.Sprint("n", k))
			commands = resp.AppendCommand(commands, "SET", fmt.Sprint("s", k), value)
			commands = resp.AppendCommand(commands, "GET", read)
		}
		all.Go(func() { _, _ = conn.Write(commands) }) // The reader reports a connection that ends.
		all.Go(func() {
			defer conn.Close()
			replies, counted := resp.NewReader(slowLink{conn}), int64(0)
			for i := range 3 * rounds {
				_ = conn.SetDeadline(time.Now().Add(patience))
				switch reply, err := replies.Read(); {
				case err != nil:
					t.Errorf("client %d, reply %d: %v", k, i, err)
					return
				case reply.Kind == resp.Error && strings.HasPrefix(string(reply.Bytes), "ERR TRYAGAIN "):
				case i%3 == 0 && reply.Int == counted+1:
					counted++
				case i%3 == 1 && string(reply.Bytes) == "OK":
				case i%3 == 2 && (string(reply.Bytes) == document || i/3 < shortRounds && reply.Kind != resp.Error):
				default:
					t.Errorf("client %d, reply %d, at a count of %d: %.100s", k, i, counted, reply)
					return
				}
			}
			if counted < rounds/10 {
				t.Errorf("client %d had all but %d of its counts refused", k, counted)
			}
		})
	}
	all.Wait()
}
