package e2e

import (
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
)

// These are the lines from which redis_exporter takes keys, memory and commands.
func TestInfoGivesKeysMemoryAndCommands(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3, Flags: []string{"--max-memory", "1GiB"}})
	node := grid.Nodes[1]
	c := talkTo(t, "tcp", node.Addr)
	c.say("SET a 1; SET b 1 EX 9999; SET c 1; DEL c d; SET empty x; SETRANGE large 99999 x; MGET a b c")
	eventually(t, "INFO has the count", func() bool { return strings.Contains(say(t, plain, node.Addr, "INFO keyspace"), "db0:") })
	info := say(t, plain, node.Addr, "INFO ALL")
	for _, want := range []string{"db0:keys=4,expires=1,avg_ttl=0", "maxmemory:1073741824", "cmdstat_set:calls=4,usec=", "cmdstat_mget:calls=1,", "cmdstat_del:calls=1,"} {
		if !strings.Contains(info, "\r\n"+want) {
			t.Errorf("INFO ALL lacks %s:\n%s", want, info)
		}
	}
	if !strings.Contains(info, "\r\nused_memory:") || strings.Contains(info, "\r\nused_memory:0") {
		t.Errorf("INFO ALL has no memory:\n%s", info)
	}
	if got := c.say("MEMORY USAGE a; MEMORY USAGE large SAMPLES 0; MEMORY USAGE c"); got != "82\n112585\nnil\n" {
		t.Errorf("MEMORY USAGE gave %q", got)
	}

	grid.Nodes[0].Kill()
	grid.Nodes[2].Kill()
	eventually(t, "INFO leaves out what cannot be counted", func() bool {
		info := say(t, plain, node.Addr, "INFO ALL")
		return strings.Contains(info, "used_memory:") && !strings.Contains(info, "db0:")
	})
}
