package register

import (
	"strings"

	"github.com/regrid/regrid/internal/op"
)

// This file says what an operation that has just run costs in room, for a node, a disk and a prefix alike.

const (
	// recordCost is about what a key takes beside its name and its value, and bindingCost what a binding takes beside its lease's name.
	recordCost  = 64
	bindingCost = 12
)

// cost is that of an operation on the keys that share a limit, without its receipt.
type cost struct {
	// freed is negative if they have grown. A deleted key's record stays for a while, and so is not freed.
	freed int
	// unindexed is what sorted sets have freed beyond that, since they hold each member twice.
	unindexed int
	// Each of these holds for some key. It adds if it is new or larger, and shrinks if it is deleted or has lost members.
	changes, adds, shrinks bool
}

// footprint is what the content takes beside its record.
func (c *content) footprint() int {
	if c.binding != nil {
		return c.size() + bindingCost + len(c.binding.Lease)
	}
	return c.size()
}

func (r *Register) deletedBy(o *op.Op, before *content) bool {
	return before.present && !r.present || (o.CancelsPages() || isDelete(o)) && before.arrival.isSet() && !r.arrival.isSet()
}

// count adds a key that the operation has led from before to its present content.
func (c *cost) count(o *op.Op, r *Register, before *content) {
	freed, created := before.footprint()-r.footprint(), r.present && !before.present
	if created {
		freed -= recordCost + len(r.key)
	}
	if c.freed += freed; before.kind == op.SortedSet {
		c.unindexed += max(freed, 0)
	}
	c.changes = c.changes || r.changed
	c.adds = c.adds || freed < 0 || created
	c.shrinks = c.shrinks || r.deletedBy(o, before) || before.kind != op.String && r.kind == before.kind && freed > 0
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
	return nil
}
