package persist

import "math"

// This file keeps a commit from ever lacking room. What an engine has accepted cannot be taken
// back, and no old commit is freed before its states have been written again. So a file that ran
// out would stay so, whatever was deleted.
//
// The rule is that there is always room for a pass: every slot has its turn without waiting for
// writes, which frees all earlier commits. Engines take no more records than that allows, and before
// they run short, the file makes one. Live data stops growing while it still fits beside the
// headroom that a pass needs, so after a pass there is room for records again.

const (
	// recordCost is the room that a new byte can take: itself, what is carried beside it, and a
	// byte more of headroom.
	recordCost = 3
	// One part in cushionShare of the capacity is for what is not refused or not counted:
	// promises, the record that passes a limit, and the error in the size of live data.
	cushionShare = 16
	// A record that stands for a whole draft may take half of that.
	atOnceShare = 2 * cushionShare
	// One part in leastShare is allowed in any case, so that deletes reach a file which has lost
	// the room that it counted on.
	leastShare = 256
	// At the brim, deletes may have ids until receipts take one part in receiptShare.
	receiptShare = 100
	// At the brim, the slot of the cluster map may still grow to one part in systemShare.
	systemShare = 64
	// slotBytes is about what a slot's turn writes beside its registers.
	slotBytes = 32
)

// room is the file's account of the disk. All sizes are in bytes.
type room struct {
	// capacity is the most that the kept commits can take, or zero if that is not known.
	capacity int64
	// kept is the oldest commit on disk, and keeping what it will be after the commit under way.
	kept, keeping mark
	pass          pass
	// headroom is the most by which a pass that began now would add to the file, before that shrinks.
	headroom int64
	// excess is what the last pass left on disk beyond the size at which live data is reckoned.
	excess int64
}

// pass writes again all that lies before a commit.
type pass struct {
	// until is that commit, or zero if there is no pass.
	until uint64
	// total and allowed are the holdings and the allowance when it began. spent is the new bytes since.
	total          holdings
	allowed, spent int64
	ended          bool
}

// SetCapacity says how many bytes of commits the disk has room for, those that are kept included.
func (f *File) SetCapacity(bytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.capacity = bytes
}

func (f *File) used() int64 { return f.written - f.kept.offset + int64(len(f.open)) }

func (h holdings) live() int64 { return h.bytes + h.slots*slotBytes }

// brim says whether live data may grow no further, and what room deletes then have for receipts.
type brim struct {
	// reached has owners propose only deletes, and the node take other states only into its reserve.
	reached bool
	// invitesReceipts lets owners propose such deletes. takesReceipts holds for as much again, so
	// that those which are under way are not refused.
	invitesReceipts, takesReceipts bool
	systemSlotRoom                 int64
	// distance is by how much live data can surely grow before it is reached.
	distance int64
	// reserve is the same for nine tenths of the capacity, where a pass still fits.
	reserve int64
}

func (f *File) brim(total holdings) brim {
	share, left := f.capacity/receiptShare, int64(math.MaxInt64)
	if f.capacity > 0 {
		left = f.capacity*4/5 - f.leastUse(total)
	}
	return brim{
		reached:         left <= 0,
		distance:        max(left, 0) / 2,
		reserve:         max(f.capacity*9/10-f.leastUse(total), 0) / 2,
		invitesReceipts: total.receiptBytes <= share,
		takesReceipts:   total.receiptBytes <= 2*share,
		systemSlotRoom:  f.capacity / systemShare,
	}
}

// leastUse is the room that live data needs just after a pass, with the headroom for the next. That
// is a second copy if one slot has it all, and little if it is spread.
func (f *File) leastUse(total holdings) int64 {
	return total.live() + min(total.live(), total.largest+f.excess+headroomStrides*f.stride())
}

// slack is the room that is left beside so many bytes.
func (f *File) slack(used int64) int64 { return f.capacity - f.capacity/cushionShare - used }

// slackInPass is the least room that a pass would leave if it began now.
func (f *File) slackInPass(total holdings) int64 {
	return f.slack(max(f.used(), total.live()) + f.headroom)
}

// allowanceBeforePass is how many new bytes leave room for a pass that begins now, and for the next.
func (f *File) allowanceBeforePass(total holdings) int64 {
	return max(f.slackInPass(total)/recordCost, f.capacity/leastShare, 1)
}

func (f *File) allowance(total holdings) int64 {
	p := &f.pass
	if p.until == 0 {
		return f.allowanceBeforePass(total)
	}
	// A pass frees old commits as it goes, but what comes meanwhile stays until the next.
	freed := min(f.slackInPass(total)/recordCost, f.slack(f.leastUse(p.total))/recordCost-p.spent)
	return max(p.allowed-p.spent, freed)
}

// toFork returns the size of the largest register that may get a draft on disk. Each byte of it costs as much as a new one,
// with no record that a grant would count. So it leaves half of the allowance to those.
func (f *File) toFork(total holdings) int {
	if f.capacity == 0 {
		return math.MaxInt
	}
	return int(max(f.allowance(total)/2, 0))
}

// passAbove is the use beyond which a pass begins. If it can, it leaves room for two, since a restart
// begins the turn of a very large slot again.
func (f *File) passAbove(total holdings) int64 {
	live, cushion := total.live(), f.capacity/cushionShare
	return max(min(f.capacity/2, f.slack(2*live)), min(live+f.excess+cushion, f.slack(f.headroom+cushion)))
}

// planPass lets each pass run to its end. Another would gain nothing unless new bytes have come.
func (f *File) planPass(total holdings) {
	p := &f.pass
	if p.until != 0 && f.kept.commit >= p.until && !p.ended {
		p.ended, f.excess = true, max(f.used()-p.spent-max(p.total.live(), total.live()), 0)
	}
	switch {
	case f.kept.commit < p.until:
	case f.capacity == 0 || f.used() <= f.passAbove(total):
		*p = pass{}
	case p.until == 0 || p.spent > 0:
		f.moveWatermark(0)
		*p = pass{until: f.watermark.commit, total: total, allowed: f.allowanceBeforePass(total)}
		if len(f.open) > 0 { // What the open commit has could not be freed if the turns went into it too.
			p.until, f.due = f.number+1, true
		}
	}
}

// grant returns how many new bytes an engine may add in the step that it begins. Steps can
// overlap, so the grant counts against the others until its piece has been added.
// Half of the allowance is kept for the engines in equal parts, and the rest goes to the first to ask. With only its
// own part, a busy one among many would refuse what its owner may propose, and catch up more slowly than that.
func (f *File) grant(engine int, total holdings) int {
	if f.capacity == 0 {
		return math.MaxInt
	}
	all := f.allowance(total)
	left, common, sharing := all, all/2, 2*int64(len(f.parts))
	own := (all + sharing - 1) / sharing
	for i, p := range f.parts {
		if i != engine && p.slots > 0 {
			left, common = left-f.granted[i], common-max(f.granted[i]-own, 0)
		}
	}
	f.granted[engine] = max(min(own+max(common, 0), left), 0)
	return int(f.granted[engine])
}
