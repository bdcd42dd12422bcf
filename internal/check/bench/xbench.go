package bench

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/check/bench/drive"
	"github.com/regrid/regrid/internal/x"
)

func flip(step *Step, phase drive.Phase, servers []server) (report func()) {
	l, n := x.List(), step.Warmup+step.Seconds
	ticks, done := make([]float64, n+1), make(chan bool)
	go func() {
		defer close(done)
		for i := 0; i <= n; i++ {
			time.Sleep(phase.Start + time.Duration(i)*time.Second - drive.Now())
			if i >= step.Warmup && i < n {
				x.Set(l[i%len(l)], i%len(l))
			} else {
				x.Set(l[0], 11)
			}
			for _, s := range servers {
				b, _ := os.ReadFile(fmt.Sprint("/proc/", s.pid(), "/stat"))
				if f := strings.Fields(string(b)); len(f) > 14 {
					u, _ := strconv.Atoi(f[13])
					k, _ := strconv.Atoi(f[14])
					ticks[i] += float64(u + k)
				}
			}
		}
	}()
	return func() {
		<-done
		out, err := os.OpenFile(os.Getenv("X_FILE")+".out", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
		if err != nil {
			return
		}
		for v := range l {
			var cols [4][]float64
			for i := step.Warmup; i < min(n, len(step.Series)); i++ {
				if p := step.Series[i]; i%len(l) == v {
					for c, f := range []float64{float64(p.Completed) / 1000, float64(p.P50), float64(p.P99), (ticks[i+1] - ticks[i]) * 1e4 / float64(p.Completed)} {
						cols[c] = append(cols[c], f)
					}
				}
			}
			m := func(c int) float64 {
				slices.Sort(cols[c])
				k := len(cols[c])
				return (cols[c][k/2] + cols[c][(k-1)/2]) / 2
			}
			fmt.Fprintf(out, "%d: %.0fk %.2f/%.2f %.2fus%s\n", l[v], m(0), m(1), m(2), m(3), x.Line(v, len(cols[0])))
		}
	}
}
