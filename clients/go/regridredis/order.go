package regridredis

import "slices"

// This file keeps a batch's calls on each key in order, through retries.

const (
	overtaken    = "TRYAGAIN a later command on the key went first, so this one did not take effect"
	behindUnread = "TRYAGAIN an earlier read of the key failed, so this command did not take effect"
)

// smallReply is the most that a register is asked to keep of a read.
const smallReply = 1 << 10

type keySet map[string]bool

func (s keySet) meets(c *call) bool {
	return len(s) > 0 && slices.ContainsFunc(c.keys, func(key string) bool { return s[key] })
}

func (s keySet) add(c *call) {
	for _, key := range c.keys {
		s[key] = true
	}
}

// wouldPassARead takes the last saved read of each key. A write can join only the chain of its first key, which has its id.
func wouldPassARead(c *call, reading keySet, chains map[string]*call) bool {
	return c.kind == write && slices.ContainsFunc(c.keys, func(key string) bool { return reading[key] || chains[key] != nil && key != c.key() })
}

// due returns the open calls that need not wait for an earlier one of their key.
//
// A call with no known keys keeps its place against every other. Only repeatable ones in a row go together.
//
// A keywise write, or a call under the caller's own id, goes alone. If it were in doubt beside another, only resolving
// could keep their order, and that would close an id for which there is no other. So does a movable one,
// which would be overtaken while it changed its form.
//
// A write waits for the reads before it, which would see it if they were sent again. With chaining, a read that is known
// to be small takes an id instead, which makes the register keep its reply. The calls behind it then have chained ids,
// so that the register runs none of them unless it has that reply.
func due(batch []*call, chaining bool) (calls []*call) {
	chains := map[string]*call{}
	type lookup struct{ key, name string }
	small, busy, reading, shut := map[lookup]bool{}, keySet{}, keySet{}, keySet{}
	for _, c := range batch {
		c.updateKeys()
		alone, like := c.keywise || c.given() || c.movable(), lookup{c.key(), c.command.lower(0)}
		switch {
		case !c.open():
			small[like] = c.served && len(c.reply) <= smallReply
		case len(c.keys) == 0 || len(calls) > 0 && len(calls[0].keys) == 0:
			if len(calls) > 0 && (c.kind != repeatable || calls[0].kind != repeatable) {
				return calls
			}
			calls = append(calls, c)
		case shut.meets(c) || alone && busy.meets(c) || wouldPassARead(c, reading, chains):
			shut.add(c)
		default:
			c.saveReply(chaining && small[like] && !reading.meets(c))
			if c.follows = nil; c.ordered() {
				c.follows = chains[c.key()]
			}
			if c.savesRead() {
				chains[c.key()] = c
			}
			calls = append(calls, c)
			if busy.add(c); alone {
				shut.add(c)
			} else if !c.ordered() {
				reading.add(c)
			}
		}
	}
	return calls
}

// plan returns which of those to send now: first those that are only to be resolved.
//
// A call in doubt may have run, or may yet run from a connection that was given up. So none of its key's
// other calls is sent until it is resolved. The last goes first, which leaves the earlier ones their chance.
func plan(calls []*call) (resolve, run []*call) {
	if !slices.ContainsFunc(calls, func(c *call) bool { return c.doubt }) {
		return nil, calls
	}
	ordered, shared, held := keySet{}, keySet{}, keySet{}
	for _, c := range calls {
		if !c.ordered() {
			continue
		}
		for _, key := range c.keys {
			shared[key] = ordered[key]
		}
		ordered.add(c)
	}
	for _, c := range slices.Backward(calls) {
		if c.doubt && (c.stopped != "" || shared.meets(c)) {
			resolve = append(resolve, c)
			held.add(c)
		}
	}
	for _, c := range calls {
		if held.meets(c) || c.doubt && c.stopped != "" {
			held.add(c)
		} else {
			run = append(run, c)
		}
	}
	return resolve, run
}

// keepOrder has a read asked again if an earlier call of its key is open, and stops a call that must be sent
// again from running after a later one.
//
// It stops the writes behind a read that has been given up, which could destroy what their caller has not seen.
func keepOrder(batch []*call) {
	fixed, unread, unsettled := keySet{}, keySet{}, keySet{}
	heldUp := false
	for _, c := range batch {
		if c.served && !c.ordered() && (unsettled.meets(c) || heldUp && len(c.keys) == 0) {
			c.reply, c.served, c.trouble = "", false, "TRYAGAIN an earlier command on the key was held up"
		}
		if c.open() {
			heldUp = true
			unsettled.add(c)
		}
	}
	for _, c := range slices.Backward(batch) {
		switch {
		case c.kind == repeatable:
		case c.kind == flush && c.open() && c.doubt:
			c.giveUp(c.trouble)
		case c.open() && fixed.meets(c):
			c.stop(overtaken)
		case !c.open() && c.ordered() && (c.served || c.doubt):
			fixed.add(c)
		}
	}
	for _, c := range batch {
		if c.kind == read && !c.open() && !c.served {
			unread.add(c)
		} else if c.kind == write && c.open() && unread.meets(c) {
			c.stop(behindUnread)
		}
	}
}
