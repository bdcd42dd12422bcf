package moment

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/prefetch"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// Book is what a member knows of the clocks of one slot's tenures. It has an entry for each that a state or an undo still names.
// All that it holds are lower bounds on ages, which stay true whoever tells them and however late.
type Book struct {
	// newest lies in the slot itself, since nearly every write needs it. The earlier are in the order of their epochs.
	newest  tenure
	earlier []tenure
	// named counts the tenures that some state names.
	named int32
}

// tenureBytes is about what one takes of Go's heap, with its anchor and the slack of its list.
const tenureBytes = 128

// Bytes returns about what the book takes beyond its first tenure. That falls as states go.
func (b *Book) Bytes() int64 { return int64(max(b.named-1, 0)) * tenureBytes }

func (b *Book) tenures(yield func(*tenure) bool) {
	for i := range b.earlier {
		if !yield(&b.earlier[i]) {
			return
		}
	}
	if b.newest.epoch != 0 {
		yield(&b.newest)
	}
}

func (b *Book) search(epoch uint32) (at int, found bool) {
	return slices.BinarySearchFunc(b.earlier, epoch, func(t tenure, epoch uint32) int { return cmp.Compare(t.epoch, epoch) })
}

func (b *Book) find(epoch uint32) *tenure {
	if epoch == b.newest.epoch {
		return &b.newest
	}
	if at, found := b.search(epoch); found {
		return &b.earlier[at]
	}
	return nil
}

func (b *Book) open(epoch uint32) *tenure {
	if t := b.find(epoch); t != nil {
		return t
	}
	if epoch < b.newest.epoch {
		at, _ := b.search(epoch)
		b.earlier = slices.Insert(b.earlier, at, newTenure(epoch))
		return &b.earlier[at]
	}
	if b.newest.epoch != 0 {
		b.earlier = append(b.earlier, b.newest)
	}
	b.newest = newTenure(epoch)
	return &b.newest
}

// Prefetch starts to load what most writes need.
func (b *Book) Prefetch(ahead *prefetch.List) { prefetch.AddValue(ahead, b) }

// Hold counts a state that names a moment, which had come by the given date. It reports whether its age is known exactly.
func (b *Book) Hold(m Moment, when table.When) (exact bool) {
	t := b.name(m.Epoch)
	t.learn(mark{m.Reading, when.Stored - m.Reading, when.Exact})
	_, exact = t.date(m.Reading, when.Stored)
	return exact
}

// Keep is Hold for a moment that comes with no date, and may be zero.
func (b *Book) Keep(m Moment) {
	if !m.IsZero() {
		b.name(m.Epoch)
	}
}

func (b *Book) name(epoch uint32) *tenure {
	t := b.open(epoch)
	if t.states++; t.states == 1 {
		b.named++
	}
	return t
}

// Release undoes the count of Hold or Keep, unless the moment is zero.
func (b *Book) Release(m Moment) {
	if m.IsZero() {
		return
	}
	t := b.find(m.Epoch)
	if t.states--; t.states == 0 {
		b.named--
	}
}

// Clone returns a book that goes on giving the ages that this one gives now.
func (b *Book) Clone() *Book {
	twin := &Book{b.newest, slices.Clone(b.earlier), b.named}
	for t := range twin.tenures {
		if t.earlier = slices.Clone(t.earlier); t.loss != nil {
			t.loss = new(*t.loss)
		}
		if t.anchor != nil {
			t.anchor = new(*t.anchor)
		}
	}
	return twin
}

// Shrink gives back the room of the earlier tenures that no state names, once they are most.
func (b *Book) Shrink() {
	if len(b.earlier) > 2*int(b.named)+1 {
		b.earlier = append([]tenure(nil), slices.DeleteFunc(b.earlier, unnamed)...)
	}
}

func unnamed(t tenure) bool { return t.states == 0 }

// Prune forgets the earlier tenures that no state names, before the first state of a new one is held.
func (b *Book) Prune(next Moment) {
	if b.find(next.Epoch) == nil {
		b.earlier = slices.DeleteFunc(b.earlier, unnamed)
	}
}

// Age returns what is known of the time since a moment.
func (b *Book) Age(m Moment, now time.Duration) (age Age) {
	t := b.find(m.Epoch)
	if t == nil {
		return age
	}
	date, exact := t.date(m.Reading, now)
	age.Age = table.Age{Duration: now - date, Exact: exact}
	if l := t.loss; l != nil && !exact {
		age.Lost, age.FirstWall = l.from <= m.Reading && m.Reading < l.to, l.wallAtZero+now.Microseconds()
	}
	if !exact && t.anchor != nil {
		age.SetAt = t.anchor.wall + m.Reading.Microseconds()
	}
	return age
}

func (b *Book) hasTenure(such func(*tenure) bool) bool {
	for t := range b.tenures {
		if such(t) {
			return true
		}
	}
	return false
}

// InDoubt reports whether another member might know more about the age of a state that is held.
func (b *Book) InDoubt() bool {
	return b.hasTenure((*tenure).inDoubt)
}

// Len returns about how many tenures the book has.
func (b *Book) Len() int { return len(b.earlier) + 1 }

// Empty reports whether the book has nothing to say.
func (b *Book) Empty() bool {
	return !b.hasTenure(func(t *tenure) bool { return t.states > 0 })
}

// Append encodes the book as it stands now, in a form that needs no date.
func (b *Book) Append(dst []byte, now time.Duration) []byte {
	for t := range b.tenures {
		if t.states > 0 {
			dst = t.append(dst, now)
		}
	}
	return dst
}

func (t *tenure) append(dst []byte, now time.Duration) []byte {
	dst = append(binary.AppendUvarint(dst, uint64(t.epoch)), byte(len(t.earlier)+1))
	for m := range t.marks {
		dst = table.Age{Duration: now - m.zero - m.reading, Exact: m.exact}.Append(appendSpan(dst, m.reading))
	}
	if dst = wire.AppendBool(dst, t.loss != nil); t.loss != nil {
		dst = t.loss.append(dst, now)
	}
	return t.anchor.append(dst)
}

// Lesson is what has come of another member's book.
type Lesson struct {
	// Gained says that this one has changed, and Missed that it would have been surer still had the other come promptly.
	Gained, Missed bool
}

// Learn takes what another member's Append wrote by the given date, for the tenures that states here name.
func (b *Book) Learn(encoded []byte, when table.When) (lesson Lesson, _ error) {
	r := wire.NewReader(encoded)
	for r.Len() > 0 {
		theirs, sure := readTenure(&r, when)
		t := b.find(theirs.epoch)
		if r.Err() != nil || t == nil || t.states == 0 {
			continue
		}
		for _, m := range theirs.marks {
			if !m.exact { // No member has been asked about later readings, so they must not come to count as lost.
				m.reading = min(m.reading, t.undated().to-time.Microsecond)
			}
			lesson.Gained = t.learn(m) || lesson.Gained
		}
		lesson.Gained = t.learnAnchor(theirs.anchor) || lesson.Gained
		if t.loss != nil && theirs.loss != nil {
			lesson.Gained = t.loss.merge(*theirs.loss) || lesson.Gained
		} else if theirs.loss != nil {
			t.loss = theirs.loss
			t.dropNeedlessLoss()
			lesson.Gained = lesson.Gained || t.loss != nil
		}
		lesson.Missed = lesson.Missed || sure && !when.Exact && t.inDoubt()
	}
	return lesson, r.Err()
}

// Restore takes what this member's Append wrote at the given date. The states may follow.
func (b *Book) Restore(encoded []byte, when table.When) error {
	r := wire.NewReader(encoded)
	for r.Len() > 0 {
		if stored, _ := readTenure(&r, when); r.Err() == nil {
			t := b.open(stored.epoch)
			for _, m := range stored.marks {
				t.learn(m)
			}
			t.loss, t.anchor = stored.loss, stored.anchor
		}
	}
	return r.Err()
}

// entry is a tenure as it is told or stored.
type entry struct {
	epoch  uint32
	marks  []mark
	loss   *loss
	anchor *anchor
}

// readTenure also reports whether its writer knew anything exactly.
func readTenure(r *wire.Reader, when table.When) (t entry, sure bool) {
	if t.epoch = r.Uint32(); t.epoch == 0 {
		r.Fail()
	}
	for range r.Below(mostMarks + 1) {
		reading, age := readSpan(r), table.ReadAge(r)
		date := when.Before(age)
		t.marks, sure = append(t.marks, mark{reading, date.Stored - reading, date.Exact}), sure || age.Exact
	}
	if r.Bool() {
		t.loss = new(readLoss(r, when.Stored))
		t.loss.exact, sure = t.loss.exact && when.Exact, sure || t.loss.exact
	}
	t.anchor = readAnchor(r)
	return t, sure
}
