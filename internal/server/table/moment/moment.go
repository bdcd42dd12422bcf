// Package moment says how long ago a slot's owners did things.
//
// Each tenure has a clock: its owner's monotonic one. An expiry names the reading at which it was set, and never changes. A
// member dates tenures and not keys: to know when that clock read x is to know the age of all that was set up to x. It says
// nothing of later readings, since the clock may have stood still. The package reads no clock; "now" is on the member's own.
//
// Each such dating is a mark. It is exact if it is late by no more than the network's delay. A member gets marks from:
//
//   - a proposal that sets an expiry: exact if the frame came promptly;
//   - a copy of a state, which comes with its age, or another member, whom it asks whenever an expiry has no exact
//     mark: exact if theirs was, and the frame came promptly;
//   - its disk: exact if it was, and the machine has not rebooted.
//
// Only a command that sets or renews an expiry names a new reading. A renewal always does, since a member may know that less
// was left than the owner thinks. If the old term seems longer and has no exact mark, a lease keeps both, and ends with the later.
//
// An expiry with an exact mark ends by it. While it has none and a member has yet to answer, it still does, but its key is
// refused from its deadline on. Once it is lost (loss.go), it also ends when both times of day have passed its deadline, and
// is refused once either has. A lease never goes by the time of day.
package moment

import (
	"encoding/binary"
	"time"

	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// Moment is a reading of a tenure's clock, in whole microseconds. No tenure has epoch zero.
type Moment struct {
	Epoch   uint32
	Reading time.Duration
}

// IsZero reports whether m is no moment.
func (m Moment) IsZero() bool { return m.Epoch == 0 }

// Append encodes m.
func (m Moment) Append(dst []byte) []byte {
	return appendSpan(binary.AppendUvarint(dst, uint64(m.Epoch)), m.Reading)
}

// Read decodes what Moment.Append wrote.
func Read(r *wire.Reader) Moment { return Moment{r.Uint32(), readSpan(r)} }

// Finder returns the moments from which a state's time is counted, given its head. The first is the later. Both are zero
// for a head of a format before 6, whose time is counted from its own proposal.
type Finder func(head []byte) (latest, prior Moment)

// Age is what a member knows of the time since a moment.
type Age struct {
	table.Age
	// Lost says that no member knows it exactly, or ever will, as after all have rebooted.
	Lost bool
	// FirstWall is the time of day in Unix microseconds, by the wall clocks as they first stood after the outage.
	// It may be zero unless the age is lost.
	FirstWall int64
	// SetAt is the moment's time of day, likewise, by the wall clocks as they last stood before the outage.
	// It may be zero if they have not stepped since the moment, or if the age is exact.
	SetAt int64
}

// longestSpan keeps sums of spans from overflowing.
const longestSpan = 50 * 365 * 24 * time.Hour

func appendSpan(dst []byte, d time.Duration) []byte {
	return binary.AppendUvarint(dst, uint64(min(max(d, 0), longestSpan).Microseconds()))
}

func readSpan(r *wire.Reader) time.Duration {
	return time.Duration(r.Below(uint64(longestSpan.Microseconds())+1)) * time.Microsecond
}
