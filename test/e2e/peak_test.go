package e2e

import (
	"encoding/json"
	"runtime"
	"strings"
	"testing"
)

func TestPeakSilencesAZoneAndBringsItBack(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("bench needs Linux")
	}
	t.Parallel()
	flags := "bench peak --rate 500 --registers 1000 --conns 50 --no-pin --warmup 0s --duration 3s --timeout 1m --json --dir " + t.TempDir()
	out, err := regrid(t, nil, strings.Fields(flags)...)
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	var result struct {
		Transport string
		TLS       bool
		Steps     []struct {
			Counters map[string]float64
			Events   []struct{ Node, Zone, What string }
			Worst    struct{ Classes []struct{ Class string } }
		}
	}
	must(t, json.Unmarshal([]byte(out[strings.Index(out, "{"):]), &result))
	events, nodesOf := result.Steps[0].Events, map[string]string{"z1": "n1,n4", "z2": "n2,n5"}
	if len(events) != 2 || events[0].What != "frozen" || events[1].What != "thawed" || events[0].Node != nodesOf[events[0].Zone] {
		t.Errorf("the events were %+v", events)
	}
	if !result.TLS || result.Transport != "udp" || result.Steps[0].Counters["register_accepts"] == 0 {
		t.Errorf("it had credentials: %t, went by %s, and read the counters %v", result.TLS, result.Transport, result.Steps[0].Counters)
	}
	if classes := result.Steps[0].Worst.Classes; len(classes) != 8 {
		t.Errorf("a peak with no hot registers has the classes %+v", classes)
	}
}
