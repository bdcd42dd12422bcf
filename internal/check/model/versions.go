package model

// This file has the commands on stamps and floors, and those that backups use.

// Dump is the reply to REG.DUMP of a key that is present.
type Dump struct {
	Version int64
	Type    string
	// Items has a string's value, a list's items or the Line's tickets. For other collections
	// it has member=value in the order of the members, where a set's values are 1.
	Items   []string
	Expires bool
	// Token is that of a lease, and BoundTo that to which a key is bound.
	Token, BoundTo int64
}

// dump: key
func (x *run) dump(args []string) Reply {
	v := x.at(args[0])
	got, seen := x.got.(Dump)
	if v.kind == absent {
		return nil
	} else if seen {
		v.told(got.Version)
	}
	d := Dump{Version: v.version, Type: string(v.kind), Items: v.list(), Expires: v.expiry != 0, BoundTo: v.boundTo}
	switch v {
	case &x.keys[Lease]:
		if x.token == 0 {
			x.token = got.Token
		}
		d.Token = x.token
	case &x.keys[Line]:
		for i := range min(len(d.Items), len(got.Items)) {
			if d.Items[i] == unseen {
				d.Items[i] = Waiting + got.Items[i][1:]
			}
		}
		v.items, d.Expires = join(d.Items), true
	}
	return d
}

// stamp: key
func (x *run) stamp(args []string) Reply { return x.at(args[0]).stamped(x.got) }

func (v *value) stamped(got Reply) int64 {
	if v.kind != absent {
		return v.told(got)
	}
	stamp, _ := got.(int64)
	v.stamp = max(v.stamp, v.version, stamp)
	return v.stamp
}

// readFloor: key
func (x *run) readFloor([]string) Reply {
	got, _ := x.got.(int64)
	x.floor = max(x.floor, got)
	return x.floor
}

// raiseFloor: key version. The floor follows only shortly, but the key's own stamp at once.
func (x *run) raiseFloor(args []string) Reply {
	v := x.at(args[0])
	v.stamp = max(v.stamp, number(args[1]))
	return []Reply{int64(1), v.stamped(item(x.got, 1))}
}

// restore: key version value
func (x *run) restore(args []string) Reply {
	v := x.at(args[0])
	x.put(v, content{kind: text, items: args[2]})
	v.version = max(v.version, number(args[1]))
	return x.verdict(true, v)
}
