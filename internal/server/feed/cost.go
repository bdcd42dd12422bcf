package feed

// This file charges each feed to one of the users who watch it, so that package share can keep room for the others.

// What feeds take. Wide prefixes are those without a hash tag.
const (
	ofKeys = iota
	ofPrefixes
	ofWide
	ofBytes
	kindsOfCost
)

type cost [kindsOfCost]int64

// overhead is about what a feed takes besides its value and its two copies of the key.
const overhead = 1 << 10

// WatcherBytes is about what a watcher takes, with its place in a line.
const WatcherBytes = 256

// Reserve takes room that a user needs for its watchers, if there is that much.
func (h *Hub) Reserve(user string, bytes int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	fits := h.allows(user, cost{ofBytes: bytes})
	if fits {
		h.pools[ofBytes].Add(user, bytes)
	}
	return fits
}

// Release gives it back.
func (h *Hub) Release(user string, bytes int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.pools[ofBytes].Add(user, -bytes)
}

// isCrowded reports whether a quarter of the room for feeds is taken.
func (h *Hub) isCrowded() bool {
	return 4*h.pools[ofKeys].Total() >= MaxKeys || 4*h.pools[ofBytes].Total() >= h.maxBytes
}

func bytesFor(key []byte) int64 { return int64(overhead + 2*len(key)) }

func costOfKey(key []byte) cost { return cost{ofKeys: 1, ofBytes: bytesFor(key)} }

func costOfPrefix(text []byte, slots int) cost {
	return cost{ofPrefixes: 1, ofWide: int64(min(slots-1, 1)), ofBytes: int64(slots) * bytesFor(text)}
}

func (h *Hub) allows(user string, more cost) bool {
	for kind, limit := range (cost{MaxKeys, MaxPrefixes, MaxWide, h.maxBytes}) {
		if !h.pools[kind].Allows(user, more[kind], limit) {
			return false
		}
	}
	return true
}

// charge adds to what a feed takes, so many times.
func (h *Hub) charge(a *audience, more cost, times int64) {
	for kind, amount := range more {
		if amount != 0 {
			a.cost[kind] += times * amount
			h.pools[kind].Add(a.payer, times*amount)
		}
	}
}

func (h *Hub) setPayer(a *audience, user string) {
	if whole := a.cost; user != a.payer {
		h.charge(a, whole, -1)
		a.payer = user
		h.charge(a, whole, 1)
	}
}

// mayGrow reports whether any of a feed's users has room for so many more bytes. That one pays from then on.
func (h *Hub) mayGrow(a *audience, bytes int64) bool {
	more := cost{ofBytes: bytes}
	if h.allows(a.payer, more) {
		return true
	}
	return h.findPayer(a, func(user string) bool { return user != a.payer && h.allows(user, more) })
}

func (h *Hub) findPayer(a *audience, fits func(user string) bool) bool {
	for _, g := range [...]group{a.current, a.queued, a.checking, a.joining} {
		for _, w := range g {
			if fits(w.User) {
				h.setPayer(a, w.User)
				return true
			}
		}
	}
	return false
}
