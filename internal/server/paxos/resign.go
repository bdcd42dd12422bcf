package paxos

import (
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file ends a tenure: at a higher promise, for lack of a majority, or by a hand-over.

// onReject learns of a higher promise. If its holder got as far as a sweep, it owns
// the slot. If it is gone, its campaign failed, and this owner prepares again.
func (l *Leader) onReject(f *follower, m *msg.Reject) {
	s := l.slot
	if m.SweptEpoch > l.epoch && m.RivalHeard {
		l.end(nil, Refused)
		return
	}
	if !m.RivalHeard {
		s.highestPromise = max(s.highestPromise, m.Promise)
		l.HandOver(s.node.self)
	}
	if f != nil {
		f.rejects = true
		l.leaveBehind(f, Refused)
		l.checkMajority()
	}
}

// loseFollower forgets a member's answers, which count only from the run that gave them.
func (l *Leader) loseFollower(p *quorum.Peer) {
	if f := l.follower(p); f != nil {
		f.forget()
		l.regroup()
		l.checkMajority()
	}
}

// missFollower keeps a silent member's answers if it lacks nothing. The next question to the others forgets them.
func (l *Leader) missFollower(p *quorum.Peer) {
	if f := l.follower(p); f == nil || f.state != Current || !f.trusted || !l.Idle() || !l.Steady() {
		l.loseFollower(p)
		return
	}
	l.regroup()
	l.checkMajority()
}

func (f *follower) forget() { *f = follower{peer: f.peer, roles: f.roles} }

// checkMajority steps down if no trusted majority can answer any more.
func (l *Leader) checkMajority() {
	if !l.slot.header.Majority(func(m *quorum.Member) bool { return m.Present() && !l.follower(m.Peer).rejects }) {
		l.end(nil, NoQuorum)
	}
}

// HandOver starts to give the slot to a successor, which may be nil.
func (l *Leader) HandOver(successor *quorum.Peer) {
	if l.leaving == staying {
		l.leaving = stopping
		l.emit(Leaving, successor, 0)
	}
}

// Resign answers the event Leaving. The tenure ends once every barrier is passed.
func (l *Leader) Resign(successor *quorum.Peer) {
	l.leaving, l.successor = resigning, successor
	l.resignIfIdle()
}

func (l *Leader) resignIfIdle() {
	if l.leaving != resigning || !l.Idle() || l.ended {
		return
	}
	s := l.slot
	s.node.Stats.Handovers++
	l.end(l.successor, Resigned)
	if !s.header.Has(s.node.self) {
		s.drop(l.ballot(), s.registers.Get(headerKey).Head())
	}
}

// StepDown ends the tenure at once. What is proposed and not chosen may yet be finished by the next owner.
func (l *Leader) StepDown() { l.end(nil, Interrupted) }

// close is the part of a tenure's end that concerns this node alone.
func (l *Leader) close(why Reason) {
	s := l.slot
	s.assert(s.leader == l, "a tenure ends once")
	l.ended, s.leader = true, nil
	s.node.Stats.OwnedSlots--
	l.emit(Deposed, nil, why)
}

func (l *Leader) end(successor *quorum.Peer, why Reason) {
	s := l.slot
	l.close(why)
	for i := range l.followers {
		s.sendResign(l.followers[i].peer, l.epoch, successor)
	}
	for _, p := range l.departed {
		s.sendResign(p, l.epoch, nil)
	}
	s.vacate(successor, l.epoch, why)
}
