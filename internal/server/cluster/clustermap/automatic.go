package clustermap

import (
	"github.com/regrid/regrid/internal/server/engine"
)

// Automatic says who serves unasked after reboots. A map that does not say is strict. The other
// two spare the operator a command while a member stays away, and lose writes if volumes are put
// back to snapshots. See journal/bugs/two-reverted-volumes-lose-a-write.md.
func (c *Contents) Automatic() engine.Automatic {
	switch {
	case c.AutoResume:
		return engine.BareMajority
	case c.FourOfFive:
		return engine.FourOfFive
	}
	return engine.Strict
}

// SetAutomatic changes that.
func (d *Editor) SetAutomatic(a engine.Automatic) {
	if d.AutoResume && a != engine.BareMajority {
		d.OnUntil = d.Number
	}
	d.AutoResume, d.FourOfFive = a == engine.BareMajority, a == engine.FourOfFive
	d.Strict = false
}
