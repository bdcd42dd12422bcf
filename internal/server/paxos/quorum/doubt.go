package quorum

import (
	"slices"

	"github.com/regrid/regrid/internal/server/table"
)

// CheckedSeq marks a naming by a takeover that has found its member in no doubt. No header names anyone at so low a seq.
const CheckedSeq = 1

// Doubts reports whether the naming may hide that a copy has had a member's place since its last grant. Earlier releases
// name a member that is superseded, and erase a disk's past. So any later naming may, unless it is the member's own, and checked.
func (n Naming) Doubts(runsAs uint64, lastGrant table.Ballot, ranAs []uint64) bool {
	checked := n[2] == CheckedSeq && (n[0] == runsAs || slices.Contains(ranAs, n[0]))
	return lastGrant.Epoch != 0 && lastGrant.Less(table.Ballot{Epoch: uint32(n[1]), Seq: n[2]}) && !checked
}
