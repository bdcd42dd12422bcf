package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// The rules in this file use the versions in the replies, which put all
// operations on a present register in one order without any search.

// byVersion returns the operations that name a version, in the order in which
// they must have taken effect.
func byVersion(known []*Op) []*Op {
	chain := make([]*Op, 0, len(known))
	for _, op := range known {
		if op.Version != 0 {
			chain = append(chain, op)
		}
	}
	slices.SortFunc(chain, func(a, b *Op) int {
		if a.Version != b.Version {
			return cmp.Compare(a.Version, b.Version)
		}
		return cmp.Compare(a.rank(), b.rank())
	})
	return chain
}

// rank puts first the write that made a version, then whatever shows its value.
func (o *Op) rank() int {
	switch {
	case o.Applied:
		return 0
	case o.showsValue():
		return 1
	}
	return 2
}

// precedes reports whether the versions prove that o took effect before other.
func (o *Op) precedes(other *Op) bool {
	if o.Version == other.Version {
		return o.Applied && !other.Applied
	}
	return o.Version < other.Version
}

// maxVersion keeps versions exact in a double.
const maxVersion = 1<<53 - 1

func checkVersions(chain []*Op, before State) error {
	for i, op := range chain {
		switch {
		case op.Version > maxVersion:
			return breach(UniqueVersions, "a version is 2^53 or more", op)
		case op.Version <= before.Version && op.Applied:
			return breach(UniqueVersions, fmt.Sprintf("the register had already reached version %d", before.Version), op)
		case op.Version <= before.Version && !before.Present:
			return breach(StaysDeleted, fmt.Sprintf("the register was absent after version %d", before.Version), op)
		case op.Version < before.Version:
			return breach(Linearizable, fmt.Sprintf("stale: the register had already reached version %d", before.Version), op)
		case i > 0 && chain[i-1].Version == op.Version && op.Applied:
			return breach(UniqueVersions, "two writes made the same version", chain[i-1], op)
		}
	}
	return nil
}

// checkRealTime finds an operation that saw an older version than one that had
// ended before it began.
func checkRealTime(chain []*Op, _ State) error {
	var latest *Op // began last of those that surely precede op
	next := 0
	for _, op := range chain {
		for ; chain[next].precedes(op); next++ {
			if latest == nil || chain[next].Call > latest.Call {
				latest = chain[next]
			}
		}
		if latest == nil || op.Return >= latest.Call {
			continue
		}
		if op.Applied && op.removes() {
			return breach(StaysDeleted, "a version from before a delete came back after it", op, latest)
		}
		return breach(Linearizable, "stale: an older version followed a newer one", op, latest)
	}
	return nil
}

func (o *Op) removes() bool { return o.Kind == Del || o.Kind == Release }

// checkConnections takes operations sorted by their place on a connection. Only
// on a register that is never deleted does "absent" come before every version.
func checkConnections(known []*Op, neverDeleted bool) error {
	var last *Op
	for _, op := range known {
		if op.Conn == 0 || (op.Version == 0 && !neverDeleted) {
			continue
		}
		if last != nil && last.Conn == op.Conn && op.precedes(last) {
			return breach(ConnectionOrder, "the second command took effect before the first", last, op)
		}
		last = op
	}
	return nil
}

func checkQuota(chain []*Op, _ State) error {
	for _, op := range chain {
		if op.Kind == Add && !op.allows(op.Seen) {
			return breach(QuotaHolds, "the number is out of bounds", op)
		}
	}
	return nil
}

func (c *Command) allows(number int64) bool {
	return c.Limit == 0 || (number >= 0 && number <= c.Limit)
}

// checkLeases goes through the grants in the order of their tokens. Each must
// arrive only after the holder before it has seen its own time run out, or has
// begun to let go. Together with checkRealTime, that makes tokens rise.
func (e *effects) checkLeases(chain []*Op, before State) error {
	var holder *Op
	var until time.Duration
	if before.Token != 0 {
		holder, until = &Op{Answer: Answer{Version: before.Token}, Earlier: true}, before.Expiry
	}
	for _, op := range chain {
		switch {
		case !op.Applied:
		case op.Kind == Acquire && op.Return < until && !e.mayHaveEnded(holder.Version, op.Return):
			return breach(LeasesExclude, fmt.Sprintf("the first holder's stopwatch ran until %v", until), holder, op)
		case op.Kind == Acquire:
			holder, until = op, op.Call+op.TTL
		case op.Kind == Renew && holder != nil && op.If == holder.Version:
			until = max(until, op.Call+op.TTL)
		case op.removes():
			until = min(until, op.Call)
		}
	}
	return nil
}

// mayHaveEnded reports whether a write with no reply could have ended a lease by then.
func (e *effects) mayHaveEnded(token uint64, by time.Duration) bool {
	return slices.ContainsFunc(e.open, func(op *Op) bool {
		return op.Call <= by && (op.Kind == Del || op.Kind == Release && op.If == token)
	})
}
