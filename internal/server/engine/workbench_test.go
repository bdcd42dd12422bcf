package engine

import (
	"fmt"
	"testing"

	"github.com/regrid/regrid/internal/op"
)

func TestABusyRegisterAmongIdleOnesTakesFewStates(t *testing.T) {
	const idle = 600
	g := newSlotRig(t)
	owner, add := g.nodes[g.owner()], (&op.Op{Code: op.Add, Number: 1, Shape: op.Sum}).Append(nil)
	var requests []*Request
	for i := range idle {
		requests = append(requests, &Request{Kind: Write, Key: fmt.Appendf(nil, "uidle%d", i), Op: add})
		if i%4 == 0 {
			requests = append(requests, &Request{Kind: Write, Key: []byte("ubusy"), Op: add})
		}
	}
	before := owner.paxos.Stats.Accepts
	owner.SubmitAll(requests)
	g.until("all are answered", func() bool { return len(g.done) == len(requests) })
	// It is sealed early only when another key needs its place.
	if states, writes := int(owner.paxos.Stats.Accepts-before)-idle, len(requests)-idle; states < 1 || states > writes/6 {
		t.Errorf("%d writes made %d states", writes, states)
	}
}
