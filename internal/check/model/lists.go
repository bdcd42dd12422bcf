package model

import "slices"

// span returns the items from one place to another, both included. A negative place counts from the end.
func span(items []string, from, to string) []string {
	size := int64(len(items))
	place := func(word string) int64 { return number(word) + size*flag(number(word) < 0) }
	if first, end := max(place(from), 0), min(place(to)+1, size); first < end {
		return items[first:end]
	}
	return nil
}

func replies(items []string) Reply {
	all := []Reply{}
	for _, item := range items {
		all = append(all, item)
	}
	return all
}

// lrange: key from to
func (x *run) lrange(args []string) Reply {
	return replies(span(x.at(args[0]).list(), args[1], args[2]))
}

// lpush: key item ...
func (x *run) lpush(args []string) Reply {
	v, front := x.at(args[0]), slices.Clone(args[1:])
	slices.Reverse(front)
	x.edit(v, list, append(front, v.list()...))
	return x.count(args)
}

// rpush: key item ...
func (x *run) rpush(args []string) Reply {
	v := x.at(args[0])
	x.edit(v, list, append(v.list(), args[1:]...))
	return x.count(args)
}

// lpop: key
func (x *run) lpop(args []string) Reply {
	v := x.at(args[0])
	items := v.list()
	if len(items) == 0 {
		return nil
	}
	x.edit(v, list, items[1:])
	return items[0]
}

// lrem: key 0 item
func (x *run) lrem(args []string) Reply {
	v := x.at(args[0])
	had := len(v.list())
	kept := slices.DeleteFunc(v.list(), func(item string) bool { return item == args[2] })
	if len(kept) < had {
		x.edit(v, list, kept)
	}
	return int64(had - len(kept))
}

// ltrim: key from to
func (x *run) ltrim(args []string) Reply {
	v := x.at(args[0])
	x.edit(v, list, span(v.list(), args[1], args[2]))
	return ok
}

// lmove: key other left right
func (x *run) lmove(args []string) Reply {
	item, _ := x.lpop(args).(string)
	if item != "" {
		x.rpush([]string{args[1], item})
	}
	return orNil(item)
}
