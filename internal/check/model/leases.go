package model

import (
	"slices"
	"strings"
	"time"
)

// The Line's items are its waiters' tickets. Each is a sign and a name.
const (
	// Waiting is the sign of one that has never left the line, and Returned that of any other.
	Waiting, Returned = ".", "+"
	// unseen is a ticket whose name nobody has been told.
	unseen = Waiting + "?"
	// leastTurn is for how long a free lease is left to a waiter, on a fast clock.
	leastTurn = 99 * time.Millisecond
)

// acquire: lease holder millis [ticket ticket]
func (x *run) acquire(args []string) Reply {
	if len(args) == 3 {
		return x.grantIf(x.keys[Lease].kind == absent, args)
	}
	ticket, _ := item(x.got, 3).(string)
	pause, _ := item(x.got, 4).(int64)
	line, place := x.enter(args[4], ticket)
	mayPass := x.slot.EarlyLeases || x.op.Return >= x.freed+leastTurn
	if x.keys[Lease].kind == absent && (place == 0 || mayPass && x.either()) {
		x.edit(&x.keys[Line], text, line[place+1:])
		return append(x.grantIf(true, args), "", int64(0))
	}
	if x.setLine(line); !strings.HasSuffix(ticket, line[place][1:]) {
		ticket = line[place]
	}
	return append(x.grantIf(false, args), ticket, pause)
}

func (x *run) grantIf(granted bool, args []string) []Reply {
	v := &x.keys[Lease]
	if granted {
		x.put(v, content{kind: text, items: args[1], expiry: x.deadline(args[2], x.slot.EarlyLeases)})
	}
	reply := append(x.verdict(granted, v), x.get(args))
	if granted && !v.blurred {
		x.token = v.version
	}
	return reply
}

// verdict is the start of a reply that says whether a key has been changed.
func (x *run) verdict(applied bool, v *value) []Reply {
	if applied {
		return []Reply{int64(1), v.told(item(x.got, 1))}
	}
	return []Reply{int64(0), v.visible(item(x.got, 1))}
}

func placeOf(line []string, ticket string) int {
	return slices.IndexFunc(line, func(other string) bool { return ticket != "" && other[1:] == ticket[1:] })
}

// enter returns the line with the waiter in it. A new one goes last, and one that returns before all that have never left.
func (x *run) enter(sent, issued string) (line []string, place int) {
	line = x.keys[Line].list()
	switch place = placeOf(line, sent); {
	case place >= 0:
		return line, place
	case sent != "":
		place = x.choose(1 + strings.Count(x.keys[Line].items, Returned))
		return slices.Insert(line, place, Returned+sent[1:]), place
	case issued == "" || placeOf(line, issued) >= 0:
		issued = unseen
	}
	return append(line, issued), len(line)
}

func (x *run) setLine(line []string) {
	if v := &x.keys[Line]; join(line) != v.items {
		x.edit(v, text, line)
	}
}

func (x *run) holds(token string) bool { return x.token != 0 && x.token == number(token) }

// renew: lease token millis
func (x *run) renew(args []string) Reply {
	v, held := &x.keys[Lease], x.holds(args[1])
	if c := v.content; held {
		c.expiry = max(c.expiry, x.deadline(args[2], x.slot.EarlyLeases))
		x.put(v, c)
	}
	return x.verdict(held, v)
}

// check: lease token
func (x *run) check(args []string) Reply {
	if x.holds(args[1]) {
		return "OK"
	}
	x.refused = true
	return Failure("ERR")
}

// release: lease token, or lease ticket ticket
func (x *run) release(args []string) Reply {
	v := &x.keys[Lease]
	if len(args) == 2 {
		held := x.holds(args[1])
		if held {
			x.remove(v)
		}
		return x.verdict(held, v)
	}
	line := x.keys[Line].list()
	place := placeOf(line, args[2])
	if place >= 0 {
		x.setLine(slices.Delete(line, place, place+1))
	}
	return []Reply{flag(place >= 0), v.visible(item(x.got, 1))}
}

// bind: key value bound lease token
func (x *run) bind(args []string) Reply {
	v, held := x.at(args[0]), x.holds(args[4])
	if held {
		x.put(v, content{kind: text, items: args[1], boundTo: x.token})
	}
	return x.verdict(held, v)
}
