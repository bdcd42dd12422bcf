package regridredis

import "slices"

// This file keeps a batch's calls on each key in order, through retries.

const (
	overtaken    = "TRYAGAIN a later command on the key went first, so this one did not take effect"
	behindUnread = "TRYAGAIN an earlier command that reads the key failed, so this command did not take effect"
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

// likeness has, for each key, the telling that some calls on it share, or else unlikeAny.
type likeness map[string]string

const unlikeAny = "\x00"

func (l likeness) add(c *call) {
	for _, key := range c.keys {
		if telling, met := l[key]; c.kind != write || met && telling != c.telling {
			l[key] = unlikeAny
		} else {
			l[key] = c.telling
		}
	}
}

// differs reports whether a call is a write that is unlike one of those calls on its keys.
func (l likeness) differs(c *call) bool {
	return len(l) > 0 && c.kind == write && slices.ContainsFunc(c.keys, func(key string) bool {
		telling, met := l[key]
		return met && telling != c.telling
	})
}

// unread reports whether a call has been given up that was to tell what its keys hold.
func (c *call) unread() bool {
	tells := c.kind == read || c.kind == write && c.telling != ""
	return tells && !c.open() && !c.served
}

func (c *call) stopBehindUnread() {
	c.behindUnread = true
	c.stop(behindUnread)
}

func (l likeness) noteUnread(c *call) {
	if c.unread() {
		l.add(c)
	}
}

func markExposed(batch []*call) {
	later := likeness{}
	for _, c := range slices.Backward(batch) {
		if c.updateKeys(); c.kind == write && c.open() {
			c.exposed = c.telling != "" && later.differs(c)
			later.add(c)
		}
	}
}

// outsideChains takes the last link of each key's chain. A call can join only those whose receipts are at its first key, which has its id.
func outsideChains(c *call, chains map[string]*call) bool {
	return slices.ContainsFunc(c.keys, func(key string) bool { return chains[key] != nil && chains[key].key() != c.key() })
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
//
// An exposed write starts a chain too. Without chaining, the writes that are unlike it wait.
func due(batch []*call, chaining bool) (calls []*call) {
	markExposed(batch)
	chains, unchained := map[string]*call{}, likeness{}
	type lookup struct{ key, name string }
	small, busy, reading, shut := map[lookup]bool{}, keySet{}, keySet{}, keySet{}
	for _, c := range batch {
		alone, like := c.keywise || c.given() || c.movable(), lookup{c.key(), c.command.lower(0)}
		outside := outsideChains(c, chains)
		wouldPass := unchained.differs(c) || c.kind == write && outside
		switch {
		case !c.open():
			small[like] = c.served && len(c.reply) <= smallReply
		case len(c.keys) == 0 || len(calls) > 0 && len(calls[0].keys) == 0:
			if len(calls) > 0 && (c.kind != repeatable || calls[0].kind != repeatable) {
				return calls
			}
			calls = append(calls, c)
		case shut.meets(c) || alone && busy.meets(c) || wouldPass:
			shut.add(c)
		default:
			c.saveReply(chaining && small[like] && !reading.meets(c) && !outside)
			if c.follows = nil; c.ordered() {
				c.follows = chains[c.key()]
			}
			link := c.follows // It falls with that one, so its other keys must not go on without it.
			if c.savesRead() || c.exposed && chaining {
				link = c
			} else if c.exposed || !c.ordered() {
				unchained.add(c)
			}
			if link != nil {
				for _, key := range c.keys {
					chains[key] = link
				}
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
// It stops the writes that could destroy what a call that has been given up was to tell.
func keepOrder(batch []*call) {
	fixed, unsettled, unread := keySet{}, keySet{}, likeness{}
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
		if c.open() && unread.differs(c) {
			c.stopBehindUnread()
		}
		unread.noteUnread(c)
	}
}
