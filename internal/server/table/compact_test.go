package table

import (
	"fmt"
	"testing"
)

func TestAShareOfACompactionsStepIsAsMuchShorter(t *testing.T) {
	compact := func(shares int) (steps int, used int64) {
		const registers = 60_000
		table := &Table{BucketRecords: 64}
		s := table.NewSlot()
		for i := range registers {
			s.Propose(&Change{Key: fmt.Append(nil, i), Head: make([]byte, 200)}, When{})
		}
		for i := 0; i < registers; i += 2 {
			s.Propose(&Change{Key: fmt.Append(nil, i), Removed: true}, When{})
		}
		for table.Compact(shares) {
			steps++
		}
		return steps, table.Memory().Used
	}
	whole, wholeUsed := compact(1)
	shared, sharedUsed := compact(4)
	if whole == 0 || shared < 3*whole || sharedUsed != wholeUsed {
		t.Errorf("%d whole steps left %d bytes in use, and %d quarters %d", whole, wholeUsed, shared, sharedUsed)
	}
}
