package model

import (
	"time"

	"github.com/regrid/regrid/internal/check/history"
)

// run is one way in which an operation goes.
type run struct {
	state
	*choices
	slot *Slot
	op   *history.Op
	// got is the present command's real reply, or nil if nobody saw it. A rule takes from it only what the server may pick, such as a version.
	got Reply
	// refused says that a command has met one of regrid's own limits.
	refused bool
}

// choices goes through all the answers to a run's questions, where the manual allows more than one.
type choices struct {
	made  []struct{ taken, of int }
	asked int
}

// choose returns a number below n.
func (c *choices) choose(n int) int {
	if c.asked == len(c.made) {
		c.made = append(c.made, struct{ taken, of int }{0, n})
	}
	c.asked++
	return c.made[c.asked-1].taken
}

func (c *choices) either() bool { return c.choose(2) == 1 }

// advance prepares the next run, and reports false if there is none.
func (c *choices) advance() bool {
	for c.asked = 0; len(c.made) > 0; c.made = c.made[:len(c.made)-1] {
		if last := &c.made[len(c.made)-1]; last.taken+1 < last.of {
			last.taken++
			return true
		}
	}
	return false
}

// age may end the named keys whose time has come. Others are left until someone looks.
func (x *run) age(named uint) {
	for k := range Line {
		v := &x.keys[k]
		if named>>k&1 == 0 {
			continue
		} else if v.boundTo != 0 {
			named |= 1 << Lease
		}
		if v.expiry != 0 && x.op.Return >= v.expiry && x.either() {
			x.removeAt(v, v.expiry)
		}
	}
}

// deadline is the earliest end of a term of so many milliseconds.
func (x *run) deadline(millis string, early bool) time.Duration {
	if early {
		return x.op.Call
	}
	return x.op.Call + time.Duration(number(millis))*time.Millisecond
}

func (x *run) operation(o *Operation, got Reply) Reply {
	if o.Form == Alone {
		return x.command(o.Commands[0], got)
	}
	for _, g := range o.Guards {
		if !x.unchanged(&x.keys[g.Key], g.Stamp) {
			return nil
		}
	}
	before, replies := x.state, []Reply{}
	for i, c := range o.Commands {
		reply := x.command(c, item(got, i))
		if _, failed := reply.(Failure); failed && (x.refused || o.Form == Script) {
			x.state = before
			return reply
		}
		replies = append(replies, reply)
	}
	if o.Form == FailingScript {
		x.state = before
		return Failed
	}
	return replies
}

// unchanged may deny an absent key that never changed, and one that was written with what it had.
func (x *run) unchanged(v *value, stamp int64) bool {
	if v.kind != absent && !v.blurred {
		return v.version == stamp
	}
	return v.version <= stamp && x.either()
}

// rule is what one command does.
type rule struct {
	do    func(x *run, args []string) Reply
	reads bool
	// needs, unless absent, is the type that its keys must have. With replaces the first may have any.
	// With moves the second may, if the first is absent.
	needs           kind
	replaces, moves bool
}

func (x *run) command(c Command, got Reply) Reply {
	r, args := rules[c[0]], c[1:]
	for i, word := range args {
		k, isKey := KeyOf(word)
		exempt := !isKey || r.needs == absent || r.replaces && i == 0 || r.moves && x.at(args[0]).kind == absent
		if has := x.keys[k].kind; !exempt && has != absent && has != r.needs && (c[0] != "zunionstore" || has != set) {
			return Failure("WRONGTYPE")
		}
	}
	x.got = got
	return r.do(x, args)
}

// item returns nil if there is none.
func item(list Reply, i int) Reply {
	if items, _ := list.([]Reply); i < len(items) {
		return items[i]
	}
	return nil
}
