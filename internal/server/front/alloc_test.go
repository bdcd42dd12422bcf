// The race detector makes sync.Pool drop calls at random.

//go:build !race

package front

import "testing"

func TestRequestAllocatesNothing(t *testing.T) {
	c := startRig(t, withUsers(t, "user u on >p ~a* ~[b] +@all")).dial()
	c.converse("AUTH u p -> OK")
	commands := []byte(encode("GET a") + encode("ONCE lane:1799152840123456 REG.ADD b 1 MAX 10"))
	allocs := testing.AllocsPerRun(2000, func() {
		_, err := c.Write(commands)
		must(t, err)
		must(t, c.read().Err())
		must(t, c.read().Err())
	})
	if allocs != 0 {
		t.Errorf("%v allocations for two requests", allocs)
	}
}
