// Package ceiling says how full a node's memory or disk is. Both follow one rule.
//
// Data stops growing at a limit. Some writes must go on beyond it, though they leave a
// receipt: a lease must be renewed, and a key deleted. Each kind has a twentieth of the
// limit for that, and above those lies the ceiling, which nothing passes.
package ceiling

// Level is how full something is. Each level allows a part of what the one before it does.
type Level uint8

const (
	// Roomy allows everything.
	Roomy Level = iota
	// Full allows no new register and no longer value. Renewals, deletes, REG.RESOLVE and lanes that
	// acknowledge their earlier receipts may still add receipts.
	Full
	// Scarce lets only deletes add anything.
	Scarce
	// DeletesOnly allows no other write. It is for a disk whose node refuses any state that is
	// a byte longer, as an overwrite's can be.
	DeletesOnly
	// Reached allows only reads, and deletes that free more than they add.
	Reached
)

// Use is a number of bytes in use, and the part of them that is receipts.
type Use struct{ Total, Receipts int64 }

// NearlyFull reports whether a use has reached the last twentieth of a limit, which moves leave to clients.
func NearlyFull(used, limit int64) bool { return used >= limit-limit/20 }

// Level returns how full a limit is.
//
// Values alone can be over the ceiling, as after a start with a lower limit. Waiting would
// not mend that, so deletes then still have their twentieth.
func (u Use) Level(limit int64) Level {
	switch over, band := u.Total-limit, limit/20; {
	case over < 0:
		return Roomy
	case over < band:
		return Full
	case over < 2*band || u.Receipts <= band:
		return Scarce
	}
	return Reached
}
