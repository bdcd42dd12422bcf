package persist

import (
	"testing"

	"github.com/regrid/regrid/internal/server/bundle"
	"github.com/regrid/regrid/internal/server/table"
)

// The mark's head is ballots, whose bytes could pass for any register's flags.
func TestTheMarkOfBundlesIsNotLoadedAsARegister(t *testing.T) {
	m, e := serveAlone(t)
	key := []byte(bundle.MarkKey)
	for epoch := range uint32(32) {
		e.leader.Propose(&table.Change{Key: key, Head: table.Ballot{Epoch: epoch, Seq: 256}.Append(nil)}, table.HashOf(key))
		e.Until("the mark is chosen", e.leader.Idle)
		next := newMedium(t).join(t)
		for _, payload := range m.commits {
			if err := next.disk.Load(payload); err != nil {
				t.Fatal(err)
			}
		}
		if r := next.Node.Slot(0).Registers().Get(key); !r.Live() || r.Timed() {
			t.Fatalf("the mark of epoch %d is missing, or has an expiry", epoch)
		}
	}
}
