package collection

import (
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/script"
)

// This file has the commands that several types share, and the pieces of replies.

func (c *Collection) card() error { return c.replyInt(c.length()) }

func (c *Collection) removeEach() error {
	before := c.length()
	for _, member := range c.args {
		c.remove(member)
	}
	return c.replyInt(before - c.length())
}

func (c *Collection) contains() error {
	c.startIfListed(len(c.args))
	for _, member := range c.args {
		c.reply = op.AppendBool(c.reply, c.find(member).place.Found)
	}
	return nil
}

func (c *Collection) values() error {
	c.startIfListed(len(c.args))
	for _, member := range c.args {
		if !c.replyFits() {
			return op.ReplyTooLong
		}
		if s := c.find(member); s.place.Found {
			c.addValue(s.value)
		} else {
			c.reply = op.AppendNil(c.reply)
		}
	}
	return nil
}

func (c *Collection) whole() error {
	switch {
	case c.kind == op.PlainSet:
		c.reply = op.AppendGroup(c.reply, op.AsSet, c.length())
	case c.width() == 2:
		c.reply = op.AppendGroup(c.reply, op.AsMap, 2*c.length())
	default:
		c.reply = op.AppendArray(c.reply, c.length())
	}
	c.all(c.addElement)
	return nil
}

// ranged lists a range of a sorted set or a list.
func (c *Collection) ranged() error {
	from, to := c.limited(c.ranks())
	c.startElements(to - from)
	c.walk(from, to, c.has(backward), c.addElement)
	return nil
}

// takeEnd removes elements from one end, and adds them to the reply.
func (c *Collection) takeEnd(count int) error {
	from, to := 0, count
	if c.has(backward) {
		from, to = c.length()-count, c.length()
	}
	if c.walk(from, to, c.has(backward), c.addElement); !c.replyFits() {
		return op.ReplyTooLong
	}
	return c.cut(from, to)
}

// available returns how many of the members asked for there are.
func (c *Collection) available() int { return int(min(c.count, int64(c.length()))) }

// width returns the number of items in the reply for each element.
func (c *Collection) width() int {
	if c.has(withValues) && !c.has(noMembers) {
		return 2
	}
	return 1
}

func (c *Collection) startElements(count int) {
	if c.width() == 2 {
		c.reply = op.AppendGroup(c.reply, op.AsPairs, 2*count)
	} else {
		c.reply = op.AppendArray(c.reply, count)
	}
}

func (c *Collection) startIfListed(count int) {
	if c.has(listed) {
		c.startElements(count)
	}
}

// addElement reports whether to go on with a walk.
func (c *Collection) addElement(e element) bool {
	if !c.has(noMembers) {
		c.reply = op.AppendText(c.reply, op.Bulk, e.member)
	}
	if c.has(withValues) {
		c.addValue(e.value)
	}
	return c.replyFits()
}

func (c *Collection) addValue(value []byte) {
	if c.kind == op.SortedSet {
		c.addScore(readScore(value))
	} else {
		c.reply = op.AppendText(c.reply, op.Bulk, value)
	}
}

func (c *Collection) addScore(score float64) {
	kind := op.Double
	if c.has(scoresAsText) {
		kind = op.Bulk
	}
	c.spend(1, scoreWork)
	c.reply = op.AppendText(c.reply, kind, script.AppendDouble(make([]byte, 0, 32), score))
}

// These end a command, and return nil for its error.

func (c *Collection) replyInt(n int) error { return c.replyWith(op.AppendInt(c.reply, int64(n))) }
func (c *Collection) replyOK() error       { return c.replyWith(op.AppendOK(c.reply)) }

// replyNil stands in for an array if the reply would have been one.
func (c *Collection) replyNil() error {
	if c.has(listed) {
		return c.replyWith(op.AppendNilArray(c.reply))
	}
	return c.replyWith(op.AppendNil(c.reply))
}

func (c *Collection) replyWith(reply []byte) error {
	c.reply = reply
	return nil
}
