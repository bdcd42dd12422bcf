package register

import (
	"strings"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/ceiling"
	"github.com/regrid/regrid/internal/server/collection"
	"github.com/regrid/regrid/internal/server/joint"
)

// This file says what an operation that has just run costs in room, for a node, a disk and a prefix alike.

const (
	// recordCost is about what a key takes beside its name and its value, and bindingCost what a binding takes beside its lease's name.
	recordCost  = 64
	bindingCost = 12
	// expiryCost is about what an expiry takes, with its date.
	expiryCost = 32
)

// cost is that of an operation on the keys that share a limit, without its receipt.
type cost struct {
	// freed is negative if they have grown. A deleted key's record stays for a while, and so is not freed.
	freed int
	// added counts only the keys that have grown, and times is how many have got their first expiry.
	added, times int
	// Each of these holds for some key. It adds if it is new or larger, and shrinks if it is deleted or has lost members.
	changes, adds, shrinks bool
}

// footprint is what the content takes beside its record. A sorted set holds each member twice.
func (c *content) footprint() int {
	size := c.size()
	if c.kind == op.SortedSet {
		size += c.valueSize()
	}
	if c.arrival.kind == op.SortedSet {
		size += int(c.arrival.size)
	}
	if c.binding != nil {
		size += bindingCost + len(c.binding.Lease)
	}
	return size
}

// growthSince is negative if the key has shrunk.
func (r *Register) growthSince(footprint int, present bool) int {
	if r.present && !present {
		footprint -= recordCost + len(r.key)
	}
	return r.footprint() - footprint
}

// TakeGrowth returns what operations have added to keys since the last call, or since Open. A group's leader has that of all its keys.
func (r *Register) TakeGrowth() (bytes int) {
	bytes, r.grown = r.grown, 0
	return bytes
}

func (r *Register) deletedBy(o *op.Op, before *content) bool {
	return before.present && !r.present || (o.CancelsPages() || isDelete(o)) && before.arrival.isSet() && !r.arrival.isSet()
}

func isDelete(o *op.Op) bool {
	return o.Code == op.Delete || o.Code == op.Joint && joint.Command(o.Number) == joint.Del
}

// onlyRemoves reports whether an operation is a delete, a pop or the like, whether or not it has found anything.
// The receipts of all those are priced alike, so that clients can empty their keys, and wait on them, at any limit.
func onlyRemoves(o *op.Op, whole cost) bool {
	switch o.Code {
	case op.Collect:
		c := collection.CommandOf(o)
		return c != nil && c.Traits&(collection.Writes|collection.Grows) == collection.Writes
	case op.Joint:
		switch joint.Command(o.Number) {
		case joint.BLPop, joint.BRPop, joint.BZPopMin, joint.BZPopMax:
			return true
		case joint.LMove, joint.RPopLPush:
			return !whole.changes
		}
	}
	return isDelete(o)
}

// count adds a key that the operation has led from before to its present content.
func (c *cost) count(o *op.Op, r *Register, before *content) {
	freed := -r.growthSince(before.footprint(), before.present)
	c.freed, c.added = c.freed+freed, c.added+max(-freed, 0)
	if r.expiry.set && !before.expiry.set {
		c.times++
	}
	c.changes = c.changes || r.changed
	c.adds = c.adds || freed < 0 || r.present && !before.present
	c.shrinks = c.shrinks || r.deletedBy(o, before) || before.kind != op.String && r.kind == before.kind && freed > 0
}

// exceeds reports whether the cost, with a receipt, is more than a full node, disk or prefix allows. First expiries count only once room
// is scarce, so that a key which has just been made can still get its own.
func (c *cost) exceeds(env *Env, receipt int) bool {
	scarce := env.Fullness >= ceiling.Scarce
	urgent := scarce && env.nodeFull() // What is freed goes only a little later, so a node must have some room left.
	if c.times > 0 && scarce {
		return urgent || c.freed < receipt+c.times*expiryCost
	}
	return c.adds && (urgent || c.freed < receipt)
}

// cost is for an operation that has just run under the outermost checkpoint, which the leader entered as before.
// It counts the keys within a full prefix, or all if that is empty.
func (g *Group) cost(o *op.Op, before *content, prefix string) (whole cost) {
	for i := range g.members {
		switch m := &g.members[i]; {
		case !strings.HasPrefix(m.env.FullPrefix, prefix):
		case i == 0:
			whole.count(o, m.Register, before)
		case len(m.saved) > 0:
			whole.count(o, m.Register, &m.saved[0].content)
		}
	}
	return whole
}

// lacksRoom returns the first key of such an operation for whose change or receipt there is no room, or nil.
func (g *Group) lacksRoom(o *op.Op, before *content, c claim, reply int) *Register {
	prefix, whole := "", g.cost(o, before, "")
	added := whole.added
	receipt, was := g.members[0].receiptSize(o, c, reply, whole.changes), before
	for i := range g.members {
		m := &g.members[i]
		if i > 0 {
			if len(m.saved) == 0 || !m.changed {
				continue
			}
			c, receipt, was = noClaim, 0, &m.saved[0].content
		}
		if m.env.FullPrefix != prefix {
			prefix, whole = m.env.FullPrefix, g.cost(o, before, m.env.FullPrefix)
		}
		if !m.hasRoom(o, was, whole, c, receipt) {
			return m.Register
		}
	}
	g.members[0].grown += added
	return nil
}
