package prefix

// Reader is one subscriber's place in a view. It holds no states, so a slow one only skips more of them.
//
// While it is near the view's last change it goes in their order. Otherwise it sweeps through the places,
// since in that order a key that keeps changing would always be last.
type Reader struct {
	view *View
	// It has had every change up to since, and needs no deletion up to spared. Its listing ends at opened.
	since, spared, opened uint64
	// A sweep is at the place next, and will bring since to upTo.
	sweeping bool
	next     int
	upTo     uint64
	// early has, for each place that a sweep found changed beyond upTo, the change that it found.
	early map[int32]uint64
}

// Open returns a reader that starts with every key that is present.
func (v *View) Open() *Reader {
	r := &Reader{view: v, spared: v.changes, opened: v.changes, sweeping: true, upTo: v.changes}
	if v.readers == nil {
		v.readers = map[*Reader]bool{}
	}
	v.readers[r] = true
	return r
}

// Inherit adds to a new reader's listing the deletions that an earlier reader of its view has yet to see.
func (r *Reader) Inherit(earlier *Reader) { r.spared = min(r.spared, earlier.needsAfter()) }

// Close lets the view forget the deletions that the reader has not seen.
func (r *Reader) Close() { delete(r.view.readers, r) }

func (r *Reader) needsAfter() uint64 { return max(r.since, r.spared) }

// Lost reports whether the reader may have missed a deletion. It then gets nothing more.
func (r *Reader) Lost() bool { return r.needsAfter() < r.view.forgotten }

// Listed reports whether it has had each key that has been present ever since it was opened.
func (r *Reader) Listed() bool { return r.since >= r.opened }

// Next returns the state of a key that has changed since the reader last had it, if there is one.
func (r *Reader) Next() (Entry, bool) {
	for v := r.view; !r.Lost(); {
		var i int32
		switch behind := v.changes - r.since; {
		case r.sweeping && r.next < len(v.places):
			i = int32(r.next)
			if r.next++; v.places[i].change <= r.since {
				continue
			}
		case r.sweeping:
			r.sweeping, r.since = false, r.upTo
			continue
		case behind > recentChanges:
			r.sweeping, r.next, r.upTo = true, 0, v.changes
			continue
		case behind > 0:
			i = v.recent[r.since%recentChanges]
			if r.since++; v.places[i].change != r.since {
				continue
			}
		default:
			r.early = nil
			return Entry{}, false
		}
		if r.takes(i) {
			return v.places[i].Entry, true
		}
	}
	return Entry{}, false
}

// takes reports whether a place that has changed is news to the reader.
func (r *Reader) takes(i int32) bool {
	held := &r.view.places[i]
	if !held.Present && held.change <= r.spared || r.early[i] == held.change {
		return false
	}
	if r.sweeping && held.change > r.upTo {
		if r.early == nil {
			r.early = map[int32]uint64{}
		}
		r.early[i] = held.change
	}
	return true
}
