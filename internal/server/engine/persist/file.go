package persist

import (
	"math"
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/pool"
	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/scratch"
	"github.com/regrid/regrid/internal/spin"
)

const (
	// commitFraming is about what the store adds to a payload.
	commitFraming = 88
	// lagPerRecord sets how far the watermark lags: about one and a half small records for each that is held.
	lagPerRecord = 96
	// fullShare is how many times its new bytes a commit carries while the disk is full.
	// That shrinks what is kept to little more than what is live.
	fullShare = 8
)

// Commit is a batch of records for the disk.
type Commit struct {
	Number uint64
	// Payload stays valid until it has been reported as stored.
	Payload []byte
	// KeepFrom is the oldest commit that holds the only copy of anything, once
	// this one is durable.
	KeepFrom uint64
	// LiveBytes is the size of all states.
	LiveBytes int64
}

// File joins the records of a node's engines into commits. One commit is under way at a time, and
// the next, which is open, takes the pieces that the engines add meanwhile. It is the only state
// that the engines share, and it is safe for concurrent use.
type File struct {
	blockBytes int
	// carryBytes of carried records make a commit by themselves. They leave room for new ones until then.
	carryBytes int

	mu spin.Mutex
	// parts has the last word of each engine, and granted the room for its step under way.
	parts   []part
	granted []int64
	full    bool
	room

	// open is the payload of commit number, and fresh how much of it is not carried.
	open   []byte
	number uint64
	fresh  int
	// due says that someone waits for the open commit.
	due bool
	// last is the commit before it, which is durable unless storing is set.
	last    Commit
	storing bool

	// written is the size of all commits before the open one. While the file is loaded, offsets
	// has that size as of each commit.
	written int64
	offsets []int64
	// earned is how many bytes the engines should have carried so far, all together.
	earned int64
	// watermark never falls. marks are some later commits, which it becomes in turn.
	watermark mark
	marks     fifo.Queue[mark]

	lifetime lifetime
}

// mark is a commit, and the size of all before it.
type mark struct {
	commit uint64
	offset int64
}

// holdings is what an engine holds, or all of them.
type holdings struct {
	slots, records, bytes, receiptBytes int64
	// largest bounds the turns that are under way at once, one in each engine.
	largest int64
	// saved is by how much skipped records have made the slots' last turns shorter, in bytes of the file.
	saved int64
}

// part is an engine's interest in the file.
type part struct {
	holdings
	// keepFrom is the oldest commit that it needs, once its pieces so far are durable.
	keepFrom uint64
	// keepOffset is the size of all commits before that one.
	keepOffset int64
	// stages is what its turns will write. Without them, it counts as having a single slot.
	stages []stage
}

// needsNothing is the keepFrom of an engine without slots.
const needsNothing = math.MaxUint64

// piece is the records of one step of an engine.
type piece struct {
	part
	records []byte
	// fresh is how much of them is not carried, and earned how much all engines are to carry for that.
	fresh  int
	earned int64
	// urgent asks for a commit even if they are all carried.
	urgent bool
}

// view is the file as of the start of an engine's step.
type view struct {
	// open is the number of the open commit, and stored that of the last durable one.
	open, stored uint64
	openBytes    int
	full         bool
	brim         brim
	// room is how many new bytes the step may add. passUntil is zero unless a pass is under way.
	room      int
	passUntil uint64
	order     order
	// wasteable is how much of a turn each engine may commit, and leave room for a restart to begin it again.
	wasteable int64
	toFork    int

	// window is the size of the commits that are kept.
	written, window, earned, capacity int64
	watermark                         mark
	total                             holdings
}

// NewFile returns a file with no commits and no engines.
func NewFile(limits limit.Limits) *File {
	return &File{blockBytes: limits.BlockBytes, carryBytes: min(limits.CarryBytes, limits.UnstoredBytes/2), number: 1}
}

// join returns the index of a new engine.
func (f *File) join() int {
	f.parts, f.granted = append(f.parts, part{keepFrom: needsNothing}), append(f.granted, 0)
	return len(f.parts) - 1
}

// Count notes the size of a commit that is being loaded. Call it for each, oldest first.
func (f *File) Count(payload []byte) {
	f.offsets = append(f.offsets, f.written)
	f.written += f.onDisk(len(payload))
}

func (f *File) onDisk(payload int) int64 {
	return int64(((payload+commitFraming)/f.blockBytes + 1) * f.blockBytes)
}

// loaded returns the mark of the kept commit that is nearest to the given one.
func (f *File) loaded(commit uint64) mark {
	m := mark{commit: min(max(commit, f.last.KeepFrom), max(f.last.Number, 1))}
	if back := int(f.number - m.commit); back > 0 && back <= len(f.offsets) {
		m.offset = f.offsets[len(f.offsets)-back]
	}
	return m
}

// SetFull says whether the disk is down to its reserve, so that old commits must go soon.
func (f *File) SetFull(full bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.full = full
}

// look begins an engine's step. It returns the file's state, and the date at which the boot's
// monotonic clock read mono.
func (f *File) look(engine int, boot uint64, mono time.Duration) (view, time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	total := f.total()
	f.foresee(total)
	f.planPass(total)
	v := view{
		open: f.number, stored: f.durable(), full: f.full, brim: f.brim(total), toFork: f.toFork(total),
		room: f.grant(engine, total), passUntil: f.pass.until, order: f.order(total), wasteable: f.slackInPass(total) / int64(len(f.parts)),
		written: f.written, window: f.written - f.keeping.offset, earned: f.earned, capacity: f.capacity, watermark: f.watermark, total: total,
	}
	if f.due { // Carried records that wait for company must not keep it out.
		v.openBytes = len(f.open)
	}
	return v, f.lifetime.dateAt(boot, mono)
}

// appendReading appends a record that serves only to cause a commit, which ends with a later one.
func (f *File) appendReading(dst []byte) []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.lifetime.appendRecord(dst)
}

func (f *File) total() (sum holdings) {
	for _, p := range f.parts {
		sum = holdings{sum.slots + p.slots, sum.records + p.records, sum.bytes + p.bytes, sum.receiptBytes + p.receiptBytes, sum.largest + p.largest, sum.saved + p.saved}
	}
	return sum
}

// add puts an engine's piece into the open commit. It returns that commit's number, and a buffer
// for the engine's next records.
func (f *File) add(engine int, p piece) (commit uint64, buffer []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.open) == 0 && len(p.records) > cap(f.open) {
		f.open, buffer = p.records, scratch.Return(f.open)
	} else {
		f.open, buffer = append(pool.Move(f.open, len(p.records)), p.records...), scratch.Return(p.records)
	}
	f.parts[engine] = p.part
	f.granted[engine] = 0
	f.pass.spent += int64(p.fresh)
	f.fresh += p.fresh
	f.earned += p.earned
	// Carried records wait for company. Otherwise each commit would earn the next.
	f.due = f.due || p.fresh > 0 || p.urgent && len(f.open) > 0 || len(f.open) >= f.carryBytes
	return f.number, buffer
}

// earnings is how much is to be carried for some new bytes.
func earnings(fresh int, full bool) int64 {
	if full {
		return fullShare * int64(fresh)
	}
	return int64(fresh)
}

// NextCommit closes the open commit, unless nothing waits for it or another is under way.
func (f *File) NextCommit() (commit Commit, due bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.storing || !f.due {
		return Commit{}, false
	}
	total, spare := f.total(), scratch.Return(f.last.Payload)
	if oldest := f.oldestNeeded(); oldest.commit > f.last.KeepFrom {
		f.keeping = oldest
	}
	f.last = Commit{f.number, f.lifetime.appendRecord(f.open), f.keeping.commit, total.bytes}
	if f.fresh > 0 {
		f.pass.spent += int64(f.blockBytes)
		// A small commit takes a whole block, so the next may carry half a block at no cost to the disk.
		f.earned += earnings(max(f.blockBytes/2-f.fresh, 0), f.full)
	}
	f.written += f.onDisk(len(f.last.Payload))
	f.open, f.number, f.fresh, f.due, f.storing, f.offsets = spare, f.number+1, 0, false, true, nil
	f.moveWatermark(lag(total, f.full || f.pass.until != 0))
	return f.last, true
}

func (f *File) oldestNeeded() mark {
	oldest := mark{f.number, f.written}
	for _, p := range f.parts {
		if p.keepFrom < oldest.commit {
			oldest = mark{p.keepFrom, p.keepOffset}
		}
	}
	return oldest
}

// lag is how far the watermark stays behind the end of the file. The file is that and one round of turns. So it
// can lag by as much more as skipping has shortened a round, which lets the next skip still more.
func lag(total holdings, full bool) int64 {
	if full {
		return 0
	}
	return total.records*lagPerRecord + min(total.saved, total.bytes*3/2)
}

func (f *File) moveWatermark(lag int64) {
	// An eighth of the lag is fine enough, and keeps the marks few.
	if f.marks.Len() == 0 || f.written-f.marks.Nth(f.marks.Len()-1).offset >= lag/8 {
		f.marks.Push(mark{f.number, f.written})
	}
	for f.marks.Len() > 0 && f.written-f.marks.Nth(0).offset >= lag {
		f.watermark = f.marks.Pop()
	}
}

// Stored reports that the commit under way is durable. Each engine hears of it with its next Advance.
func (f *File) Stored() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.storing, f.kept = false, f.keeping
}

// Durable returns the last commit that is.
func (f *File) Durable() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.durable()
}

func (f *File) durable() uint64 {
	if f.storing {
		return f.number - 2
	}
	return f.number - 1
}
