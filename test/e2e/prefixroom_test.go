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

func TestExpiriesTakeAPrefixOnlyALittlePastItsLimit(t *testing.T) {
	t.Parallel()
	const limit = 64 << 10
	grid := found(t, local.Options{Nodes: 1})
	setPrefixes(t, grid, "team: 64KiB")
	addr := grid.Addrs()[0]
	s := session{addr: addr}
	defer s.close()
	for i := range fillPrefix(t, addr, "SET team:%d 1") {
		if _, err := s.do("EXPIRE", fmt.Sprint("team:", i), "86400"); err != nil && (i == 0 || !strings.HasPrefix(err.Error(), prefixFull)) {
			t.Fatalf("expiry %d: %v", i, err)
		}
	}
	if used := prefixGauge(t, grid.Nodes[0], "memory_bytes", "team:"); used < limit || used > limit*106/100 {
		t.Errorf("the prefix takes %d bytes", used)
	}
}
