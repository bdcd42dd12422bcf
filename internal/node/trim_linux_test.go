// The race detector's shadow of the burst would stay resident.

//go:build !race

package node

import (
	"bytes"
	"os"
	"runtime"
	"testing"
	"time"
)

func TestTrimmingGivesBackABurstAndThePagesKeptReady(t *testing.T) {
	inChild(t, func() {
		TuneRuntime()
		before := ownStatus(t).RssAnon
		var burst [][]byte
		for range 80 << 4 {
			burst = append(burst, bytes.Repeat([]byte{1}, 64<<10))
		}
		if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err == nil && heapRoom() >= 512<<20 {
			for readyBytes.Load()+smallHeap < heapInUse()+readyAhead {
				time.Sleep(readyEvery)
			}
			time.Sleep(2 * readyEvery)
		}
		runtime.KeepAlive(burst)
		if trimHeap(); ownStatus(t).RssAnon > before+16<<20 {
			t.Errorf("%d MB are resident, and were %d before the burst", ownStatus(t).RssAnon>>20, before>>20)
		}
	})
}
