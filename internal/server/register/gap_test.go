package register

import (
	"fmt"
	"testing"
	"time"
)

// It reports what each kind of key answers once the clocks have been an hour fast for four windows.
func TestRightIDsAfterFastClocks(t *testing.T) {
	for _, c := range []struct {
		name, form string
		perSecond  int
		deleted    bool
	}{{"quiet", "n%[1]d:%[2]d", 1, false}, {"busy", "n%[1]d:%[2]d", 100, false}, {"lanes", "ack~%[3]s@%[2]d", 1, false}, {"deleted", "n%[1]d:%[2]d", 1, true}} {
		o, n := newOwner(t), 0
		o.env.Window = 10 * time.Second
		work := func(lane string, seconds int) (refused int) {
			for range seconds {
				for range c.perSecond {
					n++
					if o.ask("ONCE", fmt.Sprintf(c.form, n, o.env.Wall, lane), "INCR", "k").Int == 0 {
						refused++
					}
				}
				o.pass(time.Second)
				o.tidy()
			}
			return refused
		}
		work("before", 40)
		o.pass(time.Minute)
		o.tidy()
		idle := len(o.stored().Head)
		o.env.Wall += 3600e6
		work("fast", 40)
		usual := o.stored().Parts.Bytes()
		if c.deleted {
			o.ask("DEL", "k")
			o.pass(time.Minute)
			o.tidy()
		}
		o.env.Wall -= 3600e6
		refused := work("right", 200)
		t.Logf("%s: %d of %d refused; idle head %d; receipts went from %d bytes to %d", c.name, refused, 200*c.perSecond, idle, usual, o.stored().Parts.Bytes())
	}
}
