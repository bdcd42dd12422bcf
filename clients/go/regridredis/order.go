package regridredis

import "slices"

// This file keeps a batch's calls on each key in order, through retries.

const overtaken = "TRYAGAIN a later command on the key went first, so this one did not take effect"

type keySet map[string]bool

func (s keySet) meets(c *call) bool {
	return len(s) > 0 && slices.ContainsFunc(c.keys, func(key string) bool { return s[key] })
}

func (s keySet) add(c *call) {
	for _, key := range c.keys {
		s[key] = true
	}
}

// due returns the open calls that need not wait for an earlier one of their key.
//
// A call with no known keys keeps its place against every other. Only repeatable ones in a row go together.
//
// A keywise write, or a call under the caller's own id, goes alone. If it were in doubt beside another, only resolving
// could keep their order, and that would close an id for which there is no other. So does a movable one,
// which would be overtaken while it changed its form.
//
// A write waits for the reads before it, which would see it if they were sent again.
func due(batch []*call) (calls []*call) {
	busy, reading, shut := keySet{}, keySet{}, keySet{}
	for _, c := range batch {
		c.updateKeys()
		alone := c.keywise || c.given() || c.movable()
		switch {
		case !c.open():
		case len(c.keys) == 0 || len(calls) > 0 && len(calls[0].keys) == 0:
			if len(calls) > 0 && (c.kind != repeatable || calls[0].kind != repeatable) {
				return calls
			}
			calls = append(calls, c)
		case shut.meets(c) || alone && busy.meets(c) || c.kind == write && reading.meets(c):
			shut.add(c)
		default:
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

// keepOrder stops a call that must be sent again from running after a later one of
// its key, and has a later read asked again.
func keepOrder(batch []*call) {
	fixed, unsettled := keySet{}, keySet{}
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
}
