package paxos

import (
	"math/bits"
	"slices"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// followerSet is a summary of a leader's followers: who they are, and which of them are sent accepts and are
// trusted. It never changes, and thousands of leaders share a few. So it is in the processor's
// cache where their own followers are not, and their answers can be counted together.
type followerSet struct {
	followerKey
	// own is the owner's seat, if it has one.
	own seats
	// wins has a bit for each set of the first tabledSeats that is a majority.
	wins uint32
	// open has the cohorts of the batch that is open, for each kind of question.
	open [questionKinds]*cohort
}

// followerKey is what tells followerSets apart.
type followerKey struct {
	peers [quorum.MaxMembers]*quorum.Peer
	roles [quorum.MaxMembers]quorum.Roles
	// following are those that are not Behind.
	all, following, current, trusted seats
}

// seats has a bit for each of some members, by their places in the header.
type seats uint16

const _ = seats(1 << (quorum.MaxMembers - 1))

func (s seats) each(yield func(int) bool) {
	for s != 0 && yield(bits.TrailingZeros16(uint16(s))) {
		s &= s - 1
	}
}

func seatIf(holds bool, place int) seats {
	if holds {
		return 1 << place
	}
	return 0
}

func (p *followerSet) seatOf(peer *quorum.Peer) seats {
	place := slices.Index(p.peers[:], peer)
	return seatIf(place >= 0, place)
}

// others returns the trusted members beside the owner.
func (p *followerSet) others() seats { return p.trusted &^ p.own }

// decides reports whether those of some members that are trusted are a majority.
func (p *followerSet) decides(agree seats) bool { return p.majority(agree & p.trusted) }

const tabledSeats = 5

func (p *followerSet) majority(agree seats) bool {
	if agree < 1<<tabledSeats {
		return p.wins>>agree&1 != 0
	}
	return p.count(agree)
}

func (p *followerSet) tabulate() {
	for agree := range seats(1 << tabledSeats) {
		if p.count(agree) {
			p.wins |= 1 << agree
		}
	}
}

func (p *followerSet) count(agree seats) bool {
	var t quorum.Tally
	for i := range p.all.each {
		t.Vote(p.roles[i], agree&(1<<i) != 0)
	}
	return t.Won()
}

// even reports whether the trusted members are a majority, and none of them is being left out or caught up.
// If one is, the caller of Leader.Follower needs to know how far each has come.
func (p *followerSet) even() bool { return p.trusted&^p.current == 0 && p.decides(p.trusted) }

// regroup must go with each change of the followers, or of one's state or trust.
func (l *Leader) regroup() { l.set, l.swornIn = nil, 0 }

// seated returns the leader's set of followers.
func (l *Leader) seated() *followerSet {
	if l.set == nil {
		l.seat()
	}
	return l.set
}

func (l *Leader) seat() {
	n, p := l.slot.node, followerSet{}
	for i := range l.followers {
		f := &l.followers[i]
		if !f.peer.Alive {
			f.forget()
		}
		p.peers[i], p.roles[i] = f.peer, f.roles
		p.all |= 1 << i
		p.following |= seatIf(f.state != Behind, i)
		p.current |= seatIf(f.state == Current, i)
		p.trusted |= seatIf(f.trusted, i)
		p.own |= seatIf(f.peer == n.self, i)
	}
	l.set = n.sent.share(&p)
}

// Members returns how many the slot has.
func (l *Leader) Members() int { return bits.OnesCount16(uint16(l.seated().all)) }

// SameMembers reports whether two leaders are known to have the same, in the same roles. The other may be nil.
func (l *Leader) SameMembers(other *Leader) bool { return other != nil && l.seated() == other.set }

// Majority is quorum.Header.Majority, without a look at the slot's own list of members, which is seldom cached.
func (l *Leader) Majority(agrees func(*quorum.Peer) bool) bool {
	p, agreed := l.seated(), seats(0)
	for i := range p.all.each {
		agreed |= seatIf(agrees(p.peers[i]), i)
	}
	return p.majority(agreed)
}
