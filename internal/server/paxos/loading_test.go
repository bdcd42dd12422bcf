package paxos

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/server/table/moment"
	"github.com/regrid/regrid/internal/wire"
)

func loneNode() *Node {
	peers := new(quorum.Directory)
	n := NewNode(peers.Peer(1), peers, Limits{}, rand.New(rand.NewPCG(1, 1)))
	n.Table.BucketRecords, n.Boot = 16, 1
	return n
}

func load(t *testing.T, n *Node, records []byte) {
	for r := wire.NewReader(records); r.Len() > 0; {
		var record Record
		record.Read(&r)
		if record.Hash = table.HashOf(record.Key()); r.Err() != nil || n.Restore(&record) != nil {
			t.Fatal("a record is refused")
		}
	}
}

func TestTheMarkThatAnUndoGivesIsStored(t *testing.T) {
	n, restarted, restated := loneNode(), loneNode(), moment.Moment{Epoch: 1}
	n.Undone = func([]byte) ([]byte, moment.Moment) { return nil, restated }
	n.open(0).dateOwn(&table.Change{Add: []table.Part{{Data: []byte{table.UndoKind}}}})
	load(t, restarted, n.Output.Records)
	if age := restarted.open(0).Dates().Age(restated, time.Hour); !age.Exact || age.Round(time.Second) != time.Hour {
		t.Errorf("the age is %+v", age)
	}
}

// A file that has turned over has all dates before the states that name them.
func TestLoadingKeepsTheTenuresWhoseStatesAreYetToCome(t *testing.T) {
	const tenures = 6
	n := loneNode()
	momentOf := func(i byte) moment.Moment { return moment.Moment{Epoch: uint32(i) + 1} }
	n.Moments = func(head []byte) (latest, prior moment.Moment) { return momentOf(head[0]), prior }

	s := n.open(0)
	var book moment.Book
	var states []byte
	for i := range byte(tenures) {
		book.Hold(momentOf(i), table.When{Exact: true})
		states = s.AppendChange(states, &table.Change{Key: []byte{'u', i}, Head: []byte{i}, Timed: true}, table.When{Stored: time.Minute})
	}
	load(t, n, append(s.appendTenures(nil, book.Append(nil, 0)), states...))
	for i := range byte(tenures) {
		if age := s.Dates().Age(momentOf(i), time.Hour); !age.Exact || age.Round(time.Second) != time.Hour {
			t.Errorf("the age of tenure %d is %+v", i, age)
		}
	}
}
