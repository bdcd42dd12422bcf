package model

import "slices"

// This file has the commands on strings, and those on keys of any type.

const ok, failed = "OK", Failure("ERR")

// get: key
func (x *run) get(args []string) Reply {
	if v := x.at(args[0]); v.kind == text {
		return v.items
	}
	return nil
}

// mget: key ...
func (x *run) mget(args []string) Reply {
	var values []Reply
	for i := range args {
		values = append(values, x.get(args[i:]))
	}
	return values
}

// exists: key ...
func (x *run) exists(args []string) Reply {
	var count int64
	for _, key := range args {
		count += flag(x.at(key).kind != absent)
	}
	return count
}

// set: key value [px millis]
func (x *run) set(args []string) Reply {
	c := content{kind: text, items: args[1]}
	if len(args) > 2 {
		c.expiry = x.deadline(args[3], x.slot.EarlyExpiries)
	}
	x.put(x.at(args[0]), c)
	return ok
}

// mset: key value ...
func (x *run) mset(args []string) Reply {
	for pair := range slices.Chunk(args, 2) {
		x.set(pair)
	}
	return ok
}

// msetnx: key value key value
func (x *run) msetnx(args []string) Reply {
	free := x.at(args[0]).kind == absent && x.at(args[2]).kind == absent
	if free {
		x.mset(args)
	}
	return flag(free)
}

// incrby: key delta
func (x *run) incrby(args []string) Reply {
	v := x.at(args[0])
	total, isNumber := sum(v.items, args[1])
	if !isNumber {
		return failed
	}
	x.edit(v, text, []string{total})
	return number(total)
}

// getdel: key
func (x *run) getdel(args []string) Reply {
	defer x.remove(x.at(args[0]))
	return x.get(args)
}

// passLimit is for a command that would make a value longer than regrid allows, and Redis does not.
func (x *run) passLimit([]string) Reply {
	x.refused = true
	return failed
}

// del: key ...
func (x *run) del(args []string) Reply {
	var count int64
	for _, key := range args {
		count += flag(x.at(key).kind != absent)
		x.remove(x.at(key))
	}
	return count
}

// rename: key other
func (x *run) rename(args []string) Reply {
	from := x.at(args[0])
	if from.kind == absent {
		return failed
	}
	x.put(x.at(args[1]), from.content)
	x.remove(from)
	return ok
}

// copy: key other [replace]
func (x *run) copy(args []string) Reply {
	from, to := x.at(args[0]), x.at(args[1])
	copies := from.kind != absent && (to.kind == absent || len(args) > 2)
	if copies {
		x.put(to, from.content)
	}
	return flag(copies)
}

// pexpire: key millis
func (x *run) pexpire(args []string) Reply {
	v := x.at(args[0])
	if c := v.content; c.kind != absent {
		c.expiry = x.deadline(args[1], x.slot.EarlyExpiries)
		x.put(v, c)
	}
	return flag(v.kind != absent)
}

// persist: key
func (x *run) persist(args []string) Reply {
	v := x.at(args[0])
	c, expires := v.content, v.expiry != 0
	if c.expiry = 0; expires {
		x.put(v, c)
	}
	return flag(expires)
}

// pttl: key. It takes the time that is left as it is given.
func (x *run) pttl(args []string) Reply {
	switch v := x.at(args[0]); {
	case v.kind == absent:
		return int64(-2)
	case v.expiry == 0:
		return int64(-1)
	}
	left, _ := x.got.(int64)
	return max(left, 1)
}
