package quorum

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
)

func TestNoKeysHorizonFallsOrRisesWithoutNeed(t *testing.T) {
	for seed := range uint64(100) {
		random, asked := rand.New(rand.NewPCG(seed, 0)), map[string]int64{}
		var h Header
		for range 30 {
			prefix, time := strconv.Itoa(random.IntN(15)), random.Int64N(20)
			raise := HorizonUnder([]byte(prefix), time)
			if prefix == "0" {
				prefix, raise = "", Bases{Horizon: time}
			}
			h.Bases, asked[prefix] = h.Max(raise), max(asked[prefix], time)
			if parsed, err := new(Directory).ParseHeader(h.Append(nil)); err != nil || parsed.Bases != h.Bases || h.Max(raise) != h.Bases {
				t.Fatalf("%+v is not stable: %+v, %v", h, parsed, err)
			}
			for n := range 30 {
				key, want := strconv.Itoa(n), int64(0)
				for prefix, time := range asked {
					if strings.HasPrefix(key, prefix) {
						want = max(want, time)
					}
				}
				if got := max(h.Horizon, h.Prefixes.Of([]byte(key))); got < want || got > want && len(asked) <= MostPrefixHorizons {
					t.Fatalf("after %v, %s has the horizon %d", asked, key, got)
				}
			}
		}
	}
}
