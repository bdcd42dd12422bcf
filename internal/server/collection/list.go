package collection

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/regrid/regrid/internal/op"
)

// firstPosition leaves room for pushes at either end. Positions need only rise, so a removal leaves a gap.
const firstPosition = 1 << 63

var (
	errNoKey      = op.NewFailure("ERR no such key")
	errIndex      = op.NewFailure("ERR index out of range")
	errZeroRank   = op.NewFailure("ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative to start from the end of the list")
	errCountSign  = op.NewFailure("ERR COUNT can't be negative")
	errMaxLenSign = op.NewFailure("ERR MAXLEN can't be negative")
)

func (c *Collection) positionKey(position uint64) []byte {
	c.key = binary.BigEndian.AppendUint64(c.key[:0], position)
	return c.key
}

func (c *Collection) push() error {
	position, end, step := uint64(firstPosition), 0, -1
	if c.has(backward) {
		end, step = c.length()-1, 1
	}
	if c.length() > 0 {
		key, _ := c.entryAt(end)
		position = binary.BigEndian.Uint64(key)
	} else if c.has(ifPresent) {
		return c.replyInt(0)
	}
	for _, member := range c.args {
		position += uint64(step)
		c.putElement(position, member)
	}
	return c.replyInt(c.length())
}

func (c *Collection) putElement(position uint64, member []byte) {
	c.putEntry(c.positionKey(position), member)
	size := element{member: member}.size()
	c.size, c.largest = c.size+size, max(c.largest, size)
}

func popCountFor(name string) func(*request) error {
	errArity := op.NewFailure(op.ErrArity(name).Error())
	return func(r *request) error {
		if len(r.args) > 1 {
			return errArity
		}
		return parsePop(r)
	}
}

func (c *Collection) lpop() error {
	if c.length() == 0 {
		return c.replyNil()
	}
	c.startIfListed(c.available())
	return c.takeEnd(c.available())
}

// index reads the first argument as a rank.
func (c *Collection) index() (int, error) {
	if c.length() == 0 {
		return 0, errNoKey
	}
	index, err := op.IntArg(c.args[0])
	if index < 0 {
		index += int64(c.length())
	}
	if index < 0 || index >= int64(c.length()) {
		return 0, errIndex
	}
	return int(index), err
}

func (c *Collection) lindex() error {
	switch rank, err := c.index(); {
	case errors.Is(err, op.NotInteger):
		return err
	case err != nil:
		return c.replyNil()
	default:
		c.addElement(c.at(rank))
		return nil
	}
}

func (c *Collection) lset() error {
	rank, err := c.index()
	if err != nil {
		return err
	}
	key, old := c.entryAt(rank)
	c.size, c.largest = c.size+len(c.args[1])-len(old), element{member: c.args[1]}.size()
	c.putEntry(key, c.args[1])
	return c.replyOK()
}

func (c *Collection) ltrim() error {
	from, to := c.ranks()
	if count := c.length() - (to - from); count > to-from && from < to { // Of two cuts, the first might keep many.
		if err := c.mayCut(count); err != nil {
			return err
		}
		c.size = c.sizeOf(from, to)
		c.entries.Cut(to, c.length())
		c.entries.Cut(0, from)
	} else if err := cmp.Or(c.cut(to, c.length()), c.cut(0, from)); err != nil {
		return err
	}
	return c.replyOK()
}

// parseDirected reads a number whose sign says from which end to search, and returns its magnitude.
func (r *request) parseDirected(arg []byte) (int64, error) {
	n, err := parseSigned(arg)
	if r.options &^= backward; n < 0 {
		r.options |= backward
	}
	return max(n, -n), err
}

func parseRemoval(r *request) (err error) {
	r.count, err = r.parseDirected(r.args[0])
	return err
}

func parseSearch(r *request) (err error) {
	r.count = 1
	for args := r.args[1:]; len(args) > 0 && err == nil; args = args[2:] {
		switch word := args[0]; {
		case len(args) < 2:
			return errSyntax
		case op.Is(word, "rank"):
			if r.offset, err = r.parseDirected(args[1]); err == nil && r.offset == 0 {
				err = errZeroRank
			}
			r.offset--
		case op.Is(word, "count"):
			r.options |= listed
			r.count, err = parseCount(args[1], errCountSign)
		case op.Is(word, "maxlen"):
			r.reach, err = parseCount(args[1], errMaxLenSign)
		default:
			err = errSyntax
		}
	}
	return err
}

// search visits the ranks of an element in the order found, while visit returns true. A count or a reach of zero is no limit.
func (c *Collection) search(member []byte, visit func(rank int) bool) (found int, err error) {
	most, tooLong := c.mostWalked()
	rank, step, seen, more := 0, 1, int64(0), true
	if c.has(backward) {
		rank, step = c.length()-1, -1
	}
	c.walk(0, c.length(), c.has(backward), func(e element) bool {
		if seen == int64(most) {
			err = tooLong
			return false
		}
		if bytes.Equal(e.member, member) {
			if c.offset--; c.offset < 0 {
				found, more = found+1, visit(rank)
			}
		}
		rank, seen = rank+step, seen+1
		return more && seen != c.reach && (c.count == 0 || int64(found) < c.count)
	})
	return found, err
}

func (c *Collection) lpos() error {
	c.value = c.value[:0]
	found, err := c.search(c.args[0], func(rank int) bool {
		c.value = op.AppendInt(c.value, int64(rank))
		return len(c.value) <= op.MaxReply+c.allowance.ExtraReply
	})
	if err != nil {
		return err
	}
	if found == 0 && !c.has(listed) {
		return c.replyNil()
	}
	c.startIfListed(found)
	return c.replyWith(append(c.reply, c.value...))
}

func (c *Collection) lrem() error {
	from, to := c.length(), 0
	found, err := c.search(c.args[1], func(rank int) bool {
		from, to = min(from, rank), max(to, rank+1)
		return true
	})
	if err != nil {
		return err
	}
	if found > maxScattered && c.size > cutFreely {
		return op.RewritesTooMuch
	}
	c.size -= found * element{member: c.args[1]}.size()
	c.entries.DeleteFunc(from, to, c.mostRewritten(), func(_, value []byte) bool { return bytes.Equal(value, c.args[1]) })
	return c.replyInt(found)
}
