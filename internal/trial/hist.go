package trial

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

// These are the delays that are timed.
const (
	Unsent = iota
	Write
	Unheard
	OneWay
	ToShard
	Round
	Period
	SpeakGap
	Commit
	CommitGap
	kinds
)

var names = strings.Fields("unsent write unheard oneway toshard round period speakgap commit commitgap")

var hists [16][kinds][1000]atomic.Uint32

var place atomic.Int64

var born = time.Now()

// Now is a cheap clock.
func Now() time.Duration { return time.Since(born) }

// Note counts one, in steps of 10 µs.
func Note(kind int, d time.Duration) {
	hists[place.Load()][kind][min(max(d/(10*time.Microsecond), 0), 999)].Add(1)
}

func dump(variants int) {
	var out strings.Builder
	for v := range variants {
		for k, name := range names {
			var n, sum, seen float64
			for i := range hists[v][k] {
				c := float64(hists[v][k][i].Load())
				n, sum = n+c, sum+c*(float64(i)+.5)
			}
			fmt.Fprintf(&out, "%s %.0fk %.0f", name, n/1000, 10*sum/n)
			ps := []float64{.99, .999}
			for i := range hists[v][k] {
				for seen += float64(hists[v][k][i].Load()); len(ps) > 0 && n > 0 && seen >= ps[0]*n; ps = ps[1:] {
					fmt.Fprintf(&out, "/%d", 10*i)
				}
			}
			out.WriteString(" ")
		}
		out.WriteString("\n")
	}
	_ = os.WriteFile(fmt.Sprintf("/tmp/trial-hist.%d", os.Getpid()), []byte(out.String()), 0o644)
}
