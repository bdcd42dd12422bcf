package prefix

import (
	"bytes"
	"maps"
	"math"
	"slices"
)

const (
	// MaxKeys bounds the keys under a prefix. A reader may be as many changes behind a deletion.
	MaxKeys = 1 << 16
	// entryBytes is about what a key takes besides its name and value.
	entryBytes = 192
	// recentChanges is how far a reader may be behind before it looks through all the keys.
	recentChanges = 1024
	// leastForgotten is how many deletions are worth a look at the readers.
	leastForgotten = 64
)

// View is the copy: one state for each key, and the deletions that some reader has yet to see.
// The zero value is empty. Reader.Next may run beside itself, and nothing else may.
type View struct {
	// places has each key at one index for as long as it is known, and vacant those that are free.
	places []place
	vacant []int32
	// changes counts them, and recent has the places of the last, in a ring.
	changes uint64
	recent  []int32
	// forgotten is the last deletion that is no longer in its place.
	forgotten uint64
	// deletions counts those since the last look at the readers.
	keys, deletions int
	bytes           int64
	readers         map[*Reader]bool
	// lasting counts the keys that have been present ever since the change marked.
	lasting int
	marked  uint64
}

type place struct {
	Entry
	// part is nil if the place is vacant.
	part *Part
	// change is the view's count as of this state, and listing the part's as of the key's last page.
	change, listing uint64
	// made is the change that last made the key present.
	made uint64
}

// Part is one slot's share of a view. The zero value has yet to be read.
type Part struct {
	cursor   Cursor
	places   map[string]int32
	listings uint64
}

// Cursor returns that of the part's next page.
func (p *Part) Cursor() Cursor { return p.cursor }

// Keys counts those that are present.
func (v *View) Keys() int { return v.keys }

// Mark starts a count of the keys that last.
func (v *View) Mark() { v.lasting, v.marked = v.keys, v.changes }

// Lasting counts the keys that have been present ever since Mark. Pages are of different moments, so Keys may count a
// key under two names. But those that last until every part has had a new round were all there at once.
func (v *View) Lasting() int { return v.lasting }

// Bytes returns about how much memory the keys take.
func (v *View) Bytes() int64 { return v.bytes + int64(len(v.places))*entryBytes }

// Changes rises whenever readers have news.
func (v *View) Changes() uint64 { return v.changes }

// End lets the keys go, though readers may remain. Those are lost.
func (v *View) End() { *v = View{forgotten: math.MaxUint64} }

// Apply takes the page that was read at a cursor. It reports false, and does nothing, if another has overtaken it.
func (v *View) Apply(p *Part, at Cursor, page Page) bool {
	if at != p.cursor {
		return false
	}
	if page.Lists {
		p.listings++
	}
	for _, e := range page.Entries {
		v.learn(p, e)
	}
	if p.cursor = page.Next; p.cursor.Whole() && (page.Lists || at.Since == 0) {
		v.deleteUnlisted(p)
	}
	if v.deletions >= max(leastForgotten, len(v.places)/8) {
		v.forget()
	}
	return true
}

func (v *View) learn(p *Part, e Entry) {
	i, known := p.places[e.Key]
	if !e.Present && (!known || !v.places[i].Present) {
		return
	}
	if !known {
		i = v.add(p, e.Key)
	}
	held := &v.places[i]
	if held.listing = p.listings; e.Stamp == held.Stamp && e.Present == held.Present {
		return
	}
	wentBack := e.Stamp <= held.Stamp
	if v.set(i, State{e.Stamp, e.Present, bytes.Clone(e.Value)}); wentBack {
		v.forgotten = v.changes // Only a recovery that has lost writes does this. All readers must start again.
	}
}

func (v *View) add(p *Part, key string) (i int32) {
	if len(v.vacant) == 0 {
		v.vacant, v.places = append(v.vacant, int32(len(v.places))), append(v.places, place{})
	}
	if p.places == nil {
		p.places = map[string]int32{}
	}
	i, v.vacant = v.vacant[len(v.vacant)-1], v.vacant[:len(v.vacant)-1]
	v.places[i], p.places[key] = place{Entry: Entry{Key: key}, part: p}, i
	v.bytes += int64(len(key))
	return i
}

func (v *View) set(i int32, s State) {
	held := &v.places[i]
	if !s.Present {
		v.keys, v.deletions = v.keys-1, v.deletions+1
		if held.made <= v.marked {
			v.lasting--
		}
	} else if !held.Present {
		v.keys, held.made = v.keys+1, v.changes+1
	}
	if len(v.recent) < recentChanges {
		v.recent = append(v.recent, i)
	}
	v.recent[v.changes%recentChanges] = i
	v.changes++
	v.bytes += int64(len(s.Value) - len(held.Value))
	held.State, held.change = s, v.changes
}

// deleteUnlisted ends a listing. A deletion takes a version, so the next after a key's last is less than any later value's.
func (v *View) deleteUnlisted(p *Part) {
	for _, i := range slices.Sorted(maps.Values(p.places)) { // in an order that can be replayed
		if held := &v.places[i]; held.Present && held.listing != p.listings {
			v.set(i, State{Stamp: held.Stamp + 1})
		}
	}
}

// forget frees the places of the deletions that all readers have seen, or have had their time to.
func (v *View) forget() {
	seen := v.changes
	for r := range v.readers {
		if !r.Lost() {
			seen = min(seen, r.needsAfter())
		}
	}
	seen, v.deletions = max(seen, v.changes-min(v.changes, MaxKeys)), 0
	for i, held := range v.places {
		if held.part != nil && !held.Present && held.change <= seen {
			delete(held.part.places, held.Key)
			v.forgotten, v.bytes = max(v.forgotten, held.change), v.bytes-int64(len(held.Key))
			v.places[i], v.vacant = place{}, append(v.vacant, int32(i))
		}
	}
}
