package regridredis

import "slices"

// This file keeps a batch's calls on each key in order, through retries.

const overtaken = "TRYAGAIN a later command on the key went first, so this one did not take effect"

// plan returns the open calls to send now: first those that are only to be resolved.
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
