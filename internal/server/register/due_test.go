package register

import (
	"fmt"
	"testing"
	"time"
)

// The harness checks that SoonestDue is never late. Here it must not be early either, or
// an owner would keep looking through slots in which nothing is due.
func TestASealedStateSaysWhenToLookAgain(t *testing.T) {
	o := newOwner(t)
	for _, c := range []struct {
		after   time.Duration
		command []string
		want    time.Duration
	}{
		{0, []string{"SET", "k", "1"}, Never},
		{time.Hour, []string{"ONCE", "ID", "INCR", "k"}, window + windowMargin},
		{time.Second, []string{"PEXPIRE", "k", "5000"}, 5051 * time.Millisecond},
		{time.Second, []string{"PERSIST", "k"}, window + windowMargin - 2*time.Second},
	} {
		o.pass(c.after)
		if c.command[0] == "ONCE" {
			c.command[1] = fmt.Sprintf("ack~1@%d", o.env.Wall)
		}
		o.open()
		reply := o.apply(c.command...)
		o.seal()
		if got := o.register.SoonestDue(); got != c.want {
			t.Errorf("after %q, which got %s: %v, want %v", c.command, reply, got, c.want)
		}
	}
}
