package dating

import (
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

// Take the highest ballot that any member had when its process started. If none of those processes has had an exact date
// for a state up to that ballot, none ever will. That also holds for the states that writes have replaced since, about which
// nobody can be asked: a member that could date one has either said so, or has restarted with a later ballot.
//
// Such a ballot is an outage. The owner stores it in the header, so that it outlasts any process.

func recall(s *paxos.Slot) msg.Recall {
	if s == nil {
		return msg.Recall{}
	}
	return *s.Recall()
}

// hear takes what came with an answer. An exact date is remembered beyond the look, since its member may leave.
func (d *Dater) hear(s *paxos.Slot, m *msg.Ages) {
	l := &d.standing(s).look
	l.loaded = l.loaded.Max(m.Recall.Loaded)
	s.Recall().Date(m.Recall.Dated)
}

func (d *Dater) candidate(s *paxos.Slot) table.Ballot {
	return d.standing(s).look.loaded.Max(s.Recall().Loaded)
}

// mayShowOutage reports whether the look needs every member's answer, even with no state to ask about.
func (d *Dater) mayShowOutage(s *paxos.Slot) bool {
	return s.HasOldTimed() && !s.Recall().Dates(d.candidate(s))
}

// StoreOutage puts in the header what the last look has shown, if the slot is served here and all its members have answered.
func (d *Dater) StoreOutage(s *paxos.Slot) {
	st, l := d.standing(s), s.Leader()
	if l.Serves() && !st.doubtful && st.look.members == fingerprint(s.Header()) && d.mayShowOutage(s) {
		l.Cover(quorum.Bases{Outage: d.candidate(s)})
	}
}
