package transport

import "testing"

func TestAReviewEndsJustTheLinksThatAreNoLongerAllowed(t *testing.T) {
	d := &directory{cluster: 1}
	a, b, c := newEnd(t, Config{ID: 1, Directory: d}), newEnd(t, Config{ID: 2, Directory: d}), newEnd(t, Config{ID: 3, Directory: d})
	connect(t, a, b)
	connect(t, a, c)
	d.banned = 3
	a.Review()
	a.Send(3, []byte("new"))
	a.Send(2, []byte("new"))
	until(t, func() bool { return len(b.received) > 0 && c.downs+len(c.received) > 0 }, a, b, c)
	if len(c.received) > 0 || b.downs > 0 {
		t.Errorf("the node that is shut out got %q, and the other lost %d links", c.received, b.downs)
	}
}
