package e2e

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
)

func TestLargeWritesThatArriveTogetherStopAtAPrefixsLimit(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 1})
	setPrefixes(t, grid, "{team}: 1MiB")
	var stored atomic.Int64
	var writers sync.WaitGroup
	for writer := range 4 {
		c := talkTo(t, "tcp", grid.Addrs()[0])
		var commands []string
		for i := range 16 {
			commands = append(commands, fmt.Sprintf("SETRANGE {team}:%d.%d 99999 x", writer, i))
		}
		writers.Go(func() {
			stored.Add(int64(strings.Count(fmt.Sprint(c.pipeline(commands...)), "100000")))
		})
	}
	writers.Wait()
	if count := stored.Load(); count == 0 || count > 11 {
		t.Errorf("%d values are stored, and the 11th reaches the limit", count)
	}
}

func TestAWriteThatPassesAPrefixsLimitCanStillGetItsExpiry(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 1})
	setPrefixes(t, grid, "team: 100KiB")
	addr := grid.Addrs()[0]
	insist(t, addr, "SETRANGE team:k 109999 x", "110000")
	eventually(t, "the prefix is full", func() bool { return strings.Contains(say(t, plain, addr, "APPEND team:k x"), prefixFull) })
	expect(t, plain, addr, "EXPIRE team:k 3600", "1")
}

func TestExpiriesDoNotTakeAPrefixPastItsLimit(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 1})
	setPrefixes(t, grid, "{team}: 128KiB")
	insist(t, grid.Addrs()[0], "SET {team}:0 1", "OK")
	c := talkTo(t, "tcp", grid.Addrs()[0])
	toAll := func(format string) string {
		var commands []string
		for i := range 3000 {
			commands = append(commands, fmt.Sprintf(format, i))
		}
		return fmt.Sprint(c.pipeline(commands...))
	}
	if !strings.Contains(toAll("SET {team}:%d 1"), prefixFull) || strings.Contains(toAll("EXPIRE {team}:%d 86400"), prefixFull) {
		t.Error("the limit must stop the keys, and not their expiries")
	}
	if percent := 100 * prefixGauge(t, grid.Nodes[0], "memory_bytes", "{team}:") / (128 << 10); percent < 95 || percent > 115 {
		t.Errorf("the prefix takes %d%% of its limit", percent)
	}
}
