package persist

import (
	"testing"

	"github.com/regrid/regrid/internal/server/paxos/delta"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/table"
)

// The last page may come at any step of the turn.
func TestATurnCarriesADraftsPartsOnce(t *testing.T) {
	const parts, size = 20, 1000
	key, ballot := []byte("uk"), table.Ballot{Epoch: 1, Seq: 100}
	state := table.Change{Key: key, Ballot: ballot, FirstBallot: ballot, Head: []byte("head")}
	for i := range uint64(parts) {
		state.Add = append(state.Add, table.Part{ID: table.Ballot{Epoch: 1, Seq: 10 + i}, Data: make([]byte, size)})
	}
	source := (&table.Table{BucketRecords: 16}).NewSlot()
	source.Propose(&state, table.When{})
	for lastAt := range 3 * parts {
		e := newMedium(t).join(t)
		owner := e.Connect(2)
		repair := func(c table.Change, add []table.Part, left delta.IDSpan) {
			c.Add = add
			m := msg.Repair{Page: msg.Page{State: msg.State{Change: c, Encoded: c.Append(nil)}, Left: left}}
			if err := e.Node.Step(owner.Peer, msg.Envelope{Epoch: 1}, &m); err != nil {
				t.Fatal(err)
			}
		}
		repair(table.Change{Key: key, Ballot: table.Ballot{Epoch: 1, Seq: 2}, Removed: true}, nil, delta.IDSpan{})
		repair(state, state.Add[:parts-1], delta.AllIDs)
		s := e.Node.Slot(0)
		c := carrier{node: e.Node, first: 1, file: &view{open: 2, watermark: mark{commit: 2}}}
		c.turns.Push(turn{slot: s})
		var payload []byte
		for step := 0; c.behind(); step++ {
			if step == lastAt {
				repair(state, state.Add[parts-1:], delta.IDSpan{})
			}
			c.credit = size
			payload = c.goOn(payload, s)
		}
		if len(payload) < (parts-1)*size || len(payload) > parts*size*11/10 {
			t.Errorf("with the last page at step %d, the turn takes %d bytes", lastAt, len(payload))
		}
	}
}
