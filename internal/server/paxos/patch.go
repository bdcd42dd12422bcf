package paxos

import (
	"slices"

	"github.com/regrid/regrid/internal/server/paxos/delta"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/table"
)

// This file is the short way through a takeover's merge. When an owner fails, its members differ
// mostly in how many of its last accepts they have had. Each is exactly what the owner held at some
// ballot, and says so in the survey. The one that is furthest along then has the state with the
// highest ballot for every register, so no listing is needed. Its answer brings the candidate the
// difference, and the sweep brings that to the others. Digests show whether it was enough.

// mergeByPatches tries to make the slot here equal to the latest copy, and reports whether it is.
func (c *candidate) mergeByPatches() bool {
	s, latest := c.slot, c.latestCopy()
	if latest == nil || c.basis != byTrust {
		return false
	}
	// The ages in the patches are as of their arrival.
	now := s.node.Date
	s.node.Date = latest.arrived
	s.acceptPatches(latest.Patches, table.Ballot{Epoch: c.epoch, Seq: adoptionSeq})
	s.node.Date = now
	if s.registers.Digest() != latest.Digest {
		return false
	}
	split := countRegisters(latest.Patches)
	for i := range c.electors {
		if el := &c.electors[i]; el.copy.Digest != latest.Digest && el.peer != s.node.self {
			el.arrears = &arrears{spans: c.differ.Spans(c.ranges), since: el.copy.Through}
			el.arrears.patches = s.patchesSince(el.copy.Through, el.arrears.spans)
			split = max(split, countRegisters(el.arrears.patches))
		}
	}
	s.node.Stats.RepairWrites += split
	return true
}

// surveyedCopy is an elector's account of its copy, with the date at which that arrived.
type surveyedCopy struct {
	msg.Copy
	arrived table.When
}

// latestCopy returns the copy that is exactly an owner's at a ballot above which no elector has
// accepted anything. It returns nil if there is none, or if some elector may lack more than the
// last accepts.
func (c *candidate) latestCopy() *surveyedCopy {
	latest := &c.electors[0].copy
	for i := range c.electors {
		if other := &c.electors[i].copy; latest.Through.Less(other.Through) {
			latest = other
		}
	}
	for i := range c.electors {
		if other := &c.electors[i].copy; other.Through.Epoch == 0 || latest.Through.Less(other.Highest) {
			return nil
		}
	}
	return latest
}

func countRegisters(patches msg.Patches) (count uint64) {
	for p := range patches.All {
		if p.Key[0] != HeaderSpace {
			count++
		}
	}
	return count
}

// describeCopy answers a candidate whose own copy is exact at a ballot, and differs in the marked ranges.
func (s *Slot) describeCopy(m *msg.Survey, marks delta.Marks) msg.Copy {
	answer := msg.Copy{Through: s.through, Highest: s.highest, Digest: s.registers.Digest()}
	if m.Through.Less(s.through) {
		answer.Patches = s.patchesSince(m.Through, marks.Spans(m.Ranges))
	}
	return answer
}

// patchesSince returns what has changed in some spans since a ballot, or nil if that is more than a page.
func (s *Slot) patchesSince(since table.Ballot, spans delta.Spans) (list msg.Patches) {
	limits, records := s.node.limits.Page, 0
	var p msg.Patch
	fits := true
	for _, span := range spans {
		s.registers.Walk(span.From, span.To, func(r table.Record) bool {
			records++
			fits = fits && records <= limits.Records
			if fits && since.Less(delta.ChangedAt(r)) {
				fits = s.describePatch(r, since, limits.Bytes-len(list), &p)
				list = p.Append(list)
			}
			return fits
		})
		if !fits {
			return nil
		}
	}
	return list
}

// describePatch sets p to a record's state, with the parts that are newer than a ballot. It reports
// whether there was room for all of them.
func (s *Slot) describePatch(r table.Record, since table.Ballot, room int, p *msg.Patch) bool {
	r.Describe(&p.Change)
	if p.Timed {
		p.Age = s.ageOf(r)
	}
	p.Kept, room = p.Kept[:0], room-len(p.Head)
	s.registers.Parts(r).Ascend(table.Ballot{}, func(part table.Part) bool {
		if !since.Less(part.ID) {
			p.Kept = append(p.Kept, part.ID)
		} else if room -= len(part.Data); room >= 0 {
			p.Add = append(p.Add, part)
		}
		return room >= 0 && len(p.Kept) <= s.node.limits.Page.Parts
	})
	return room >= 0 && len(p.Kept) <= s.node.limits.Page.Parts
}

// acceptPatches stores under a ballot those of the states that are not held already. As ever, a
// difference counts only if it leads to the state's hash.
func (s *Slot) acceptPatches(patches msg.Patches, ballot table.Ballot) {
	for p := range patches.All {
		held := s.registers.Get(p.Key)
		if held.FirstBallot() == p.FirstBallot {
			continue
		}
		p.Drop = p.Drop[:0]
		s.registers.Parts(held).Ascend(table.Ballot{}, func(part table.Part) bool {
			if _, kept := slices.BinarySearchFunc(p.Kept, part.ID, table.Ballot.Compare); !kept && p.Sum != 0 {
				p.Drop = append(p.Drop, part.ID)
			}
			return true
		})
		s.acceptAs(p.Change, ballot)
	}
}
