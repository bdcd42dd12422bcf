package table

import "testing"

func TestALowerLimitDropsAssembledValuesAtOnce(t *testing.T) {
	var table Table
	table.LimitCache(1 << 20)
	s := table.NewSlot()
	parts := func(i uint64) *Parts { return s.Parts(s.Get([]byte{byte(i)})) }
	for i := range uint64(10) {
		id := Ballot{Epoch: 1, Seq: i + 2}
		s.Propose(&Change{Key: []byte{byte(i)}, Ballot: id, FirstBallot: id, Head: []byte("h"), Add: []Part{{ID: id, Data: []byte("data")}}}, When{})
		parts(i).SetAssembled(make([]byte, 1000))
	}
	table.LimitCache(3000)
	for i := range uint64(10) {
		if kept := parts(i).Assembled() != nil; kept != (i >= 7) {
			t.Errorf("value %d is kept: %t", i, kept)
		}
	}
}
