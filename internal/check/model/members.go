package model

import (
	"cmp"
	"maps"
	"slices"
)

// This file has the commands on hashes, sets and sorted sets. Scores are whole numbers.

// lookUp: key member
func (x *run) lookUp(args []string) Reply { return orNil(x.at(args[0]).members()[args[1]]) }

// count: key
func (x *run) count(args []string) Reply { return int64(len(x.at(args[0]).list())) }

// assign returns how many of the members are new. Only a hash may count it as a change if it has them all.
func (x *run) assign(key string, k kind, given map[string]string) int64 {
	v := x.at(key)
	old, members := v.members(), v.members()
	if maps.Copy(members, given); k == hash || !maps.Equal(members, old) {
		x.edit(v, k, pairs(members))
	}
	return int64(len(members) - len(old))
}

// dropMembers: key member ...
func (x *run) dropMembers(args []string) Reply {
	v := x.at(args[0])
	members := v.members()
	had := len(members)
	for _, member := range args[1:] {
		delete(members, member)
	}
	if len(members) < had {
		x.edit(v, v.kind, pairs(members))
	}
	return int64(had - len(members))
}

// replace stores the result of a union or the like, and returns its size.
func (x *run) replace(key string, k kind, members map[string]string) Reply {
	if v := x.at(key); len(members) == 0 {
		x.remove(v)
	} else {
		x.put(v, content{kind: k, items: join(pairs(members))})
	}
	return int64(len(members))
}

// hset: key field value ...
func (x *run) hset(args []string) Reply {
	given := map[string]string{}
	for pair := range slices.Chunk(args[1:], 2) {
		given[pair[0]] = pair[1]
	}
	return x.assign(args[0], hash, given)
}

// hincrby: key field delta
func (x *run) hincrby(args []string) Reply {
	total, isNumber := sum(x.at(args[0]).members()[args[1]], args[2])
	if !isNumber {
		return failed
	}
	x.assign(args[0], hash, map[string]string{args[1]: total})
	return number(total)
}

// sismember: key member
func (x *run) sismember(args []string) Reply { return flag(x.lookUp(args) != nil) }

// sadd: key member ...
func (x *run) sadd(args []string) Reply {
	given := map[string]string{}
	for _, member := range args[1:] {
		given[member] = "1"
	}
	return x.assign(args[0], set, given)
}

// spop: key
func (x *run) spop(args []string) Reply {
	members := slices.Sorted(maps.Keys(x.at(args[0]).members()))
	if len(members) == 0 {
		return nil
	}
	member := members[x.choose(len(members))]
	x.dropMembers([]string{args[0], member})
	return member
}

// smove: key other member
func (x *run) smove(args []string) Reply {
	moved := x.dropMembers([]string{args[0], args[2]})
	if moved == int64(1) {
		x.sadd(args[1:])
	}
	return moved
}

// combine returns a rule for: target first second
func combine(keeps func(inFirst, inSecond bool) bool) func(*run, []string) Reply {
	return func(x *run, args []string) Reply {
		first, second := x.at(args[1]).members(), x.at(args[2]).members()
		all := maps.Clone(first)
		maps.Copy(all, second)
		maps.DeleteFunc(all, func(member, _ string) bool { return !keeps(first[member] != "", second[member] != "") })
		return x.replace(args[0], set, all)
	}
}

// ranked returns a sorted set's members from one rank to another.
func (x *run) ranked(key, from, to string) []string {
	scores := x.at(key).members()
	return span(slices.SortedFunc(maps.Keys(scores), func(a, b string) int {
		return cmp.Or(cmp.Compare(number(scores[a]), number(scores[b])), cmp.Compare(a, b))
	}), from, to)
}

// zrange: key from to
func (x *run) zrange(args []string) Reply { return replies(x.ranked(args[0], args[1], args[2])) }

// zadd: key score member ...
func (x *run) zadd(args []string) Reply {
	v := x.at(args[0])
	members, changed := v.members(), false
	had := len(members)
	for pair := range slices.Chunk(args[1:], 2) {
		changed = changed || members[pair[1]] != pair[0]
		members[pair[1]] = pair[0]
	}
	if changed {
		x.edit(v, sortedSet, pairs(members))
	}
	return int64(len(members) - had)
}

// zincrby: key delta member
func (x *run) zincrby(args []string) Reply {
	total, _ := sum(x.at(args[0]).members()[args[2]], args[1])
	x.assign(args[0], sortedSet, map[string]string{args[2]: total})
	return total
}

// zpopmin: key
func (x *run) zpopmin(args []string) Reply {
	first := x.ranked(args[0], "0", "0")
	if len(first) == 0 {
		return []Reply{}
	}
	args = []string{args[0], first[0]}
	defer x.dropMembers(args)
	return []Reply{first[0], x.lookUp(args)}
}

// zremrangebyrank: key from to
func (x *run) zremrangebyrank(args []string) Reply {
	return x.dropMembers(append([]string{args[0]}, x.ranked(args[0], args[1], args[2])...))
}

// zunionstore: target 2 first second
func (x *run) zunionstore(args []string) Reply {
	all := x.at(args[2]).members()
	for member, score := range x.at(args[3]).members() {
		all[member], _ = sum(all[member], score)
	}
	return x.replace(args[0], sortedSet, all)
}
