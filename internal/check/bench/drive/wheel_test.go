//go:build linux

package drive

import (
	"slices"
	"testing"
	"time"
)

func TestAWheelKeepsWhatItsCallerLeaves(t *testing.T) {
	var w wheel[int]
	var added, listed []int
	for i := range 10 * lookAhead {
		w.add(time.Duration(i/(3*lookAhead))*tick, i)
		added = append(added, i)
	}
	for range added {
		for batch := range w.due(2 * tick) {
			listed = append(listed, batch...)
			break
		}
	}
	if !slices.Equal(listed, added[:9*lookAhead]) {
		t.Errorf("it has listed %v", listed)
	}
}
