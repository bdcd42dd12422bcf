package front

import "testing"

func TestACallKeepsALargerBufferOnlyWhileItIsUsed(t *testing.T) {
	spare := spareCalls{kind: &sessionCalls}
	var sender session
	text := make([]byte, keptCallBytes/2)
	answer := func(size int) (inRoom bool) {
		c := spare.take()
		defer spare.give(c)
		c.session = &sender
		c.request.Reply = append(c.request.Reply, text[:size]...)
		return &c.request.Reply[0] == &c.request.Room.Reply[0]
	}
	mixed := func() {
		answer(len(text))
		answer(1)
		for range maxRun { // as for the writes that join a run
			spare.give(spare.take())
		}
	}
	if allocs := testing.AllocsPerRun(100, mixed); allocs != 0 {
		t.Errorf("commands of mixed sizes made %v allocations", allocs)
	}
	for range roomAfter {
		answer(1)
	}
	if !answer(1) {
		t.Error("small replies still lie outside the request")
	}
}
