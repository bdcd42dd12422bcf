package store

import (
	"slices"
	"sync/atomic"
)

const (
	// The margin is minMargin extents and one more for every marginShare of the window.
	minMargin   = 4
	marginShare = 8
	// maxReleases bounds the extents given back after one commit, and so the
	// delay that shrinking adds to it.
	maxReleases = 32
)

type extentState uint8

const (
	// hole may have no room on the disk behind it.
	hole extentState = iota
	// unwritten is free, and has room that is blank.
	unwritten
	// free holds only commits that are no longer needed.
	free
	inUse
)

func (e extentState) spare() bool { return e == free || e == unwritten }

// keptExtent is an extent in use, and the newest commit with a fragment in it.
type keptExtent struct {
	index  int
	newest uint64
}

// space tracks the extents of the file. It takes from the front and gives back
// from the end, so that the file can get shorter.
type space struct {
	file       File
	extentSize int64
	states     []extentState
	// kept lists the extents in use, oldest first.
	kept []keptExtent
	// spare counts the extents that are free or unwritten.
	spare int
	// unchecked is true of the extents that may have sectors which are not sound.
	unchecked map[int]bool
	// durable is how many extents the file has even after a power cut.
	durable int
	// live is the size of the states that the kept commits hold.
	live atomic.Int64
	// pledged is how many extents the file keeps in all, for Secure.
	pledged int
}

func (sp *space) offset(index int) int64 { return extentOffset + int64(index)*sp.extentSize }

func (sp *space) liveExtents() int { return int(sp.live.Load() / sp.extentSize) }

// window is the extents that the kept commits take, or will once overwrites have
// made them twice the live data.
func (sp *space) window() int { return max(len(sp.kept), 2*sp.liveExtents()) }

func (sp *space) margin() int { return minMargin + sp.window()/marginShare }

// reserve is the number of spare extents that let a node go on after its disk has filled up.
// Nothing is freed before it has been written again, so beyond the window there must be room
// to write all live data once more.
func (sp *space) reserve() int { return sp.window() - len(sp.kept) + sp.liveExtents() + sp.margin() }

// swell is the part of the reserve that is for a window beyond twice the live data. That does not make a disk
// full: it is mostly the copy that is being written, and goes when that is whole.
func (sp *space) swell() int {
	copied := min(sp.window()-2*sp.liveExtents(), sp.liveExtents())
	return copied + copied/marginShare
}

func (sp *space) synced() { sp.durable = len(sp.states) }

// provide allocates until n extents are spare.
func (sp *space) provide(n int) error {
	for index := 0; sp.spare < n; index++ {
		if index < len(sp.states) && sp.states[index] != hole {
			continue
		}
		if err := sp.file.Allocate(sp.offset(index), sp.extentSize); err != nil {
			return err
		}
		if index == len(sp.states) {
			sp.states = append(sp.states, hole)
		}
		sp.states[index] = unwritten
		sp.spare++
	}
	return nil
}

// reclaim finds the reserve of an earlier run, which has no heads. Asking for it again would not do: on a
// full disk, XFS refuses even room that the file has.
func (sp *space) reclaim() {
	for index, state := range sp.states {
		if state == hole && sp.file.Secured(sp.offset(index), sp.extentSize) {
			sp.states[index] = unwritten
			sp.spare++
		}
	}
}

// take makes a spare extent the newest in use, and reports if it is unwritten.
func (sp *space) take() (index int, isUnwritten bool) {
	index = slices.IndexFunc(sp.states, extentState.spare)
	was := sp.states[index]
	sp.use(index)
	return index, was == unwritten
}

func (sp *space) use(index int) {
	sp.states[index] = inUse
	sp.spare--
	sp.kept = append(sp.kept, keptExtent{index: index})
}

// extend notes that a commit goes into the newest extent, and returns its offset.
func (sp *space) extend(number uint64) int64 {
	newest := &sp.kept[len(sp.kept)-1]
	newest.newest = number
	return sp.offset(newest.index)
}

func (sp *space) freeBelow(keepFrom uint64) {
	n := 0
	for ; sp.kept[n].newest < keepFrom; n++ {
		sp.states[sp.kept[n].index] = free
	}
	sp.spare += n
	sp.kept = slices.Delete(sp.kept, 0, n)
}

// needed is the number of extents up to the last that is not a hole.
func (sp *space) needed() int {
	n := len(sp.states)
	for n > 0 && sp.states[n-1] == hole {
		n--
	}
	return n
}

// promise returns the number of extents that the next commit's header records, so that
// start-up can detect truncation. The file stays at least that long while that commit is the
// newest.
func (sp *space) promise() int { return min(sp.durable, sp.needed()) }

// shrink gives back spare extents beyond the reserve and a margin, and cuts holes off
// the end of the file as far as the newest commit's promise allows. Errors are
// ignored: they cost space, and no data.
func (sp *space) shrink(promised int) {
	sp.releaseExcess()
	// A spare extent at the end is swapped for a hole further forward.
	if n := sp.needed(); sp.endsInSpareAfterHole() && sp.provide(sp.spare+1) == nil {
		sp.release(n - 1)
	}
	if n := max(promised, sp.needed()); n < len(sp.states) {
		_ = sp.file.Truncate(sp.offset(n))
		sp.states, sp.durable = sp.states[:n], n
	}
}

func (sp *space) excess() int {
	return min(sp.spare-sp.reserve()-sp.margin(), len(sp.kept)+sp.spare-sp.pledged)
}

func (sp *space) releaseExcess() {
	excess := min(sp.excess(), maxReleases)
	for index := len(sp.states) - 1; excess > 0; index-- {
		if sp.states[index].spare() {
			sp.release(index)
			excess--
		}
	}
}

// Lend gives a spare extent to the file system while do runs, and then takes back what room it can.
func (s *Store) Lend(do func()) {
	if index := slices.IndexFunc(s.space.states, extentState.spare); index >= 0 && s.failed == nil && s.renewLease() == nil {
		s.space.release(index)
	}
	do()
	s.Replenish()
}

// giveBack goes on with what commits have left to release. It leaves the file's length to them, as their
// headers record it. Before the first, the size of live data is not known.
func (s *Store) giveBack() error {
	if s.commits.Load() == 0 || s.space.excess() <= 0 {
		return nil
	}
	if err := s.renewLease(); err != nil {
		return err
	}
	s.space.releaseExcess()
	s.refused = false
	s.publish(false)
	return nil
}

func (sp *space) endsInSpareAfterHole() bool {
	n := sp.needed()
	return n > len(sp.kept)+sp.spare && sp.states[n-1].spare()
}

// steady reports that a commit into the newest extent would leave no extent to free, take or give back.
func (sp *space) steady(keepFrom uint64) bool {
	return (len(sp.kept) == 1 || sp.kept[0].newest >= keepFrom) && sp.spare >= sp.reserve() && sp.excess() <= 0 &&
		sp.needed() == len(sp.states) && sp.durable == len(sp.states) && !sp.endsInSpareAfterHole()
}

func (sp *space) release(index int) {
	_ = sp.file.Release(sp.offset(index), sp.extentSize)
	sp.states[index] = hole
	sp.spare--
}
