package regridredis

import "slices"

// This file keeps a batch's calls on each key in order, through retries.

const overtaken = "TRYAGAIN a later command on the key went first, so this one did not take effect"

// smallReply is the most that a register is asked to keep of a read.
const smallReply = 1 << 10

// due returns the open calls that need not wait for an earlier one of their key.
//
// A call under the caller's own id goes alone. If it were in doubt beside another, only resolving could keep their
// order, and that would close an id for which there is no other.
//
// A write waits for the reads before it, which would see it if they were sent again. A read that is known to be small
// takes an id instead, which makes the register keep its reply.
func due(batch []*call) (calls []*call) {
	type lookup struct{ key, name string }
	small, busy, reading, shut := map[lookup]bool{}, map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, c := range batch {
		given, like := c.id != "" && c.lane == 0, lookup{c.key, c.command.lower(0)}
		switch {
		case !c.open():
			small[like] = c.served && len(c.reply) <= smallReply
		case c.kind == repeatable || c.kind == flush:
			calls = append(calls, c)
		case shut[c.key] || given && busy[c.key] || c.kind == write && reading[c.key]:
			shut[c.key] = true
		default:
			if c.spareLane != 0 && !c.ordered() && small[like] && !reading[c.key] {
				c.identify(c.spareLane)
			}
			calls = append(calls, c)
			busy[c.key], shut[c.key], reading[c.key] = true, given, reading[c.key] || !c.ordered()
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
	ordered, held := map[string]int{}, map[string]bool{}
	for _, c := range calls {
		if c.ordered() {
			ordered[c.key]++
		}
	}
	for _, c := range slices.Backward(calls) {
		if c.doubt && (c.stopped != "" || ordered[c.key] > 1) {
			resolve, held[c.key] = append(resolve, c), true
		}
	}
	return resolve, slices.DeleteFunc(slices.Clone(calls), func(c *call) bool { return held[c.key] })
}

// keepOrder stops a call that must be sent again from running after a later one of
// its key, and has a later read asked again.
func keepOrder(batch []*call) {
	fixed, unsettled := map[string]bool{}, map[string]bool{}
	for _, c := range slices.Backward(batch) {
		switch {
		case c.kind == repeatable:
		case c.kind == flush && c.open() && c.doubt:
			c.giveUp(c.trouble)
		case c.open() && fixed[c.key]:
			c.stop(overtaken)
		case !c.open() && c.ordered() && (c.served || c.doubt):
			fixed[c.key] = true
		}
	}
	for _, c := range batch {
		switch {
		case c.kind == repeatable:
		case c.open():
			unsettled[c.key] = true
		case c.served && !c.ordered() && unsettled[c.key]:
			c.reply, c.served, c.trouble = "", false, "TRYAGAIN an earlier command on the key was held up"
		}
	}
}
