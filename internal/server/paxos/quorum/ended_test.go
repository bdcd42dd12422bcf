package quorum

import (
	"testing"

	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/server/table/spans"
)

func TestAHeaderKeepsTheEndsOfCounts(t *testing.T) {
	for _, h := range []Header{{}, {AlwaysThree: true, Chosen: table.Ballot{Epoch: 2, Seq: 3}, Bases: HorizonUnder([]byte("p"), 7)}} {
		h.Bases = h.Max(Bases{Ended: spans.Of(5, 9)}).Max(Bases{Version: 1})
		got, err := new(Directory).ParseHeader(h.Append(nil))
		if err != nil || got.Bases != h.Bases || got.Chosen != h.Chosen || got.AlwaysThree != h.AlwaysThree || !got.Ended.Has(9) {
			t.Errorf("%+v became %+v: %v", h, got, err)
		}
	}
}
