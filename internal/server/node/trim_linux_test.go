// The race detector's shadow of the burst would stay resident.

//go:build !race

package node

import (
	"bytes"
	"os"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestTrimmingGivesBackABurstAndThePagesKeptReady(t *testing.T) {
	inChild(t, func() {
		synctest.Test(t, func(t *testing.T) {
			TuneRuntime()
			before := ownStatus(t).RssAnon
			var burst [][]byte
			for range 80 << 4 {
				burst = append(burst, bytes.Repeat([]byte{1}, 64<<10))
			}
			time.Sleep(trimEvery) // on a fake clock, which waits for keepPagesReady
			if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err == nil && heapRoom() >= 512<<20 && readyBytes.Load() == 0 {
				t.Fatal("no pages were kept ready")
			}
			runtime.KeepAlive(burst)
			if trimHeap(); ownStatus(t).RssAnon > before+16<<20 {
				t.Fatalf("%d MB are resident, and were %d before the burst", ownStatus(t).RssAnon>>20, before>>20)
			}
			os.Exit(0) // synctest would wait for keepPagesReady to end
		})
	})
}
