package register

import "github.com/regrid/regrid/internal/op"

// ownLane is one user's lane. Only within it does a later id let an earlier one's receipt go.
type ownLane struct {
	name uint64
	user op.User
}

func laneOf(id *op.ID) ownLane { return ownLane{id.Lane, id.User} }

// key places a lane in a table. It cannot stand for the lane, since a user can choose a name with any key.
func (l ownLane) key() uint64 { return l.name ^ uint64(l.user) }

// search is shown a register's receipts in any order, and keeps the one that says most of an id.
type search struct {
	lane    ownLane
	time    int64
	found   receipt
	bearing bearing
}

// bearing says how a receipt with the name of an id's lane stands to that id.
type bearing uint8

const (
	// othersLater may have superseded the id's receipt, if the id was first sent by that other user.
	othersLater bearing = iota + 1
	sameID
	ownLater
)

// settled reports whether older receipts need not be looked at.
func (s *search) settled() bool { return s.bearing >= sameID }

func (s *search) see(r receipt) {
	if r.lane() != s.lane.name || r.time() < s.time {
		return
	}
	b := othersLater
	if r.time() == s.time {
		b = sameID
	} else if r.user() == s.lane.user {
		b = ownLater
	}
	if b > s.bearing {
		s.found, s.bearing = r, b
	}
}

func (s *search) seeAll(list receiptList) {
	for _, r := range list.all {
		s.see(r)
	}
}
