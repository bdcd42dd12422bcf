package backup

import (
	"fmt"
	"path/filepath"
	"strconv"
	"testing"
)

func TestAKeySetKeepsFewOfItsKeysInMemory(t *testing.T) {
	const keys = 2 * blockListings << binBits
	for _, hasTemp := range []bool{true, false} {
		t.Run(fmt.Sprint("TMPDIR exists: ", hasTemp), func(t *testing.T) {
			if !hasTemp {
				t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
			}
			all, some := new(keySet), new(keySet)
			defer all.close()
			for i := range keys {
				all.add(strconv.Itoa(i), i+1)
			}
			all.add(strconv.Itoa(keys-7), keys+1)
			all.add("5", keys+2)
			if found, err := all.sort(); err != nil || found != (repeat{keys - 6, keys + 1}) {
				t.Errorf("the first repeat is %+v: %v", found, err)
			}
			if held := all.blocksInMemory(); hasTemp && held > keptBlocks+len(all.bins) {
				t.Errorf("%d blocks are in memory", held)
			}
			lookUp := all.finder()
			for i := 0; i < 2*keys; i += 101 {
				l, has, err := lookUp(strconv.Itoa(i))
				if err != nil || has != (i < keys) || has && l.line != i+1 {
					t.Fatalf("key %d gives %+v, %t, %v", i, l, has, err)
				} else if has {
					some.add(strconv.Itoa(i), 0)
				}
			}
			_, _ = some.sort()
			if covers, err := all.covers(some); !covers || err != nil {
				t.Errorf("the set does not cover its own keys: %v", err)
			}
			if covers, err := some.covers(all); covers || err != nil {
				t.Errorf("a part covers the whole: %v", err)
			}
		})
	}
}

func (s *keySet) blocksInMemory() (count int) {
	for _, bin := range &s.bins {
		for _, b := range bin {
			if b.data != nil {
				count++
			}
		}
	}
	return count
}
