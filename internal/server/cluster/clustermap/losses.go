package clustermap

import (
	"slices"

	"github.com/regrid/regrid/internal/server/cluster/slotset"
)

// maxLosses bounds the recoveries that a map remembers one by one.
const maxLosses = 4

// Loss is the slots that a recovery has given up.
type Loss struct {
	// At is in Unix seconds, and only for people.
	At       int64       `json:"at"`
	Salvaged slotset.Set `json:"salvaged,omitzero"`
	Emptied  slotset.Set `json:"emptied,omitzero"`
}

// NoteLoss remembers one. To make room it adds the oldest to the next, so that no slot is forgotten.
func (d *Editor) NoteLoss(loss Loss) {
	if loss.Salvaged.IsZero() && loss.Emptied.IsZero() {
		return
	}
	d.Losses = append(slices.Clone(d.Losses), loss)
	if len(d.Losses) > maxLosses {
		both := Loss{At: d.Losses[1].At}
		for _, old := range d.Losses[:2] {
			both.Salvaged.AddAll(old.Salvaged)
			both.Emptied.AddAll(old.Emptied)
		}
		d.Losses = slices.Replace(d.Losses, 0, 2, both)
	}
}
