package collection

import (
	"bytes"

	"github.com/regrid/regrid/internal/op"
)

func (c *Collection) sadd() error {
	before := c.length()
	for _, member := range c.args {
		if s := c.find(member); !s.place.Found {
			c.put(&s, nil)
		}
	}
	return c.replyInt(c.length() - before)
}

func (c *Collection) spop() error {
	count := c.available()
	if c.has(listed) {
		c.reply = op.AppendGroup(c.reply, op.AsSet, count)
	} else if count == 0 {
		return c.replyNil()
	}
	if c.drawsTooMany(count) {
		return errManyDraws
	}
	if count == c.length() {
		c.all(c.addElement)
		c.Clear()
		return nil
	}
	if c.worthGathering(count) {
		c.popInOnePass(count)
		return nil
	}
	drawn := c.drawDistinct(count)
	for i, e := range drawn {
		if !c.addElement(e) {
			return nil
		}
		drawn[i].member = bytes.Clone(e.member)
	}
	for _, e := range drawn {
		c.remove(e.member)
	}
	return nil
}

// popInOnePass takes each member with the chance that is still needed.
func (c *Collection) popInOnePass(wanted int) {
	unseen := c.length()
	if c.tail.count > 0 {
		c.tailIndex()
	}
	c.entries.DeleteFunc(0, unseen, c.mostRewritten(), func(key, value []byte) bool {
		taken := c.draw(unseen) < wanted && c.replyFits()
		if unseen--; taken {
			e := c.decode(key, value)
			c.addElement(e)
			c.leave(key)
			c.size, wanted = c.size-e.size(), wanted-1
		}
		return taken
	})
}
