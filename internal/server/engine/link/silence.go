package link

import (
	"time"

	"github.com/regrid/regrid/internal/server/engine/timing"
)

// This file is the failure detector. It judges a silent peer in two steps.
//
// A suspect is still sent everything, and is cleared by its next frame. But its slots may
// be taken over if a majority suspects it. Being wrong about that costs little, so it
// happens soon. A peer that stays silent is lost: its answers are forgotten, and it must
// be caught up in every slot.

const (
	// heartbeatAfter is a little under an idle tick, so that a node at rest sends all its heartbeats in one waking.
	heartbeatAfter = 40 * time.Millisecond
	// For briskLasts after a message to a neighbour, a node sends it a frame every briskHeartbeat.
	briskHeartbeat = 10 * time.Millisecond
	briskLasts     = 200 * time.Millisecond
	// pauseHalfLife is how fast a peer's longest pause is forgotten.
	pauseHalfLife = 5 * time.Second
	// loseAfter leaves time for a resent packet, and yet to refuse requests at timing.CutOffAfter.
	loseAfter = timing.CutOffAfter - timing.IdleTick
	// unheardAfter is the silence after which a peer that is at rest is suspected, and one that is lost is told so.
	unheardAfter = 200 * time.Millisecond
)

type silence struct {
	// briskUntil is when this node's own heartbeats to the peer slow down again.
	briskUntil time.Duration
	// Each frame with messages puts paidUntil off by briskHeartbeat.
	paidUntil time.Duration
	// pause is the longest silence that the peer has come back from, as of pauseAt.
	pause, pauseAt time.Duration
}

// noteMessages starts or extends a brisk spell. In a large cluster most links have a message now and
// then, and many nodes share a machine, whose packets would be nine parts heartbeats. So there a link
// is brisk only while its messages alone are about as frequent.
func (s *Set) noteMessages(l *link) {
	now, q := s.clock.Awake, &l.silence
	q.paidUntil = min(max(q.paidUntil, now)+briskHeartbeat, now+briskLasts)
	if s.Crowd() == 0 || q.paidUntil-now >= briskLasts/2 {
		q.briskUntil = now + briskLasts
		s.clock.TickBy(now + briskHeartbeat)
	}
}

func (s *Set) brisk(l *link) bool { return s.clock.Awake < l.silence.briskUntil }

func (s *Set) heartbeatDue(l *link) bool {
	idle := s.clock.Awake - l.sentAt
	// The last frame said that the next would follow soon, so it must, even if the brisk spell
	// has ended since.
	if l.sentAt < l.silence.briskUntil {
		s.clock.TickBy(s.clock.Awake + timing.BusyTick)
		return idle >= briskHeartbeat
	}
	return (s.needs(l) || s.clock.Awake < l.listensUntil) && idle >= heartbeatAfter
}

// noteSilence learns from a frame how long the peer's pauses can be.
func (s *Set) noteSilence(l *link, next flags) {
	now, q := s.clock.Awake, &l.silence
	if next&flagBrisk != 0 {
		s.clock.TickBy(now + timing.BusyTick)
	}
	if pause := now - l.usedAt; l.Alive && l.says(flagBrisk) && pause > q.longestPause(now) {
		q.pause, q.pauseAt = pause, now
	}
}

func (q *silence) longestPause(now time.Duration) time.Duration {
	return q.pause >> ((now - q.pauseAt) / pauseHalfLife)
}

// patience is the silence after which the peer is suspected, on a link without delay.
func (s *Set) patience(l *link) time.Duration {
	switch {
	case !l.neighbour && s.needs(l):
		// Requests await it, and it is asked for a heartbeat at every tick. Suspecting it costs
		// little: this node only asks the slot's members whether there is a new owner.
		return min(timing.IdleTick+s.limits.Suspicion, unheardAfter)
	case !l.says(flagBrisk):
		return unheardAfter
	}
	return min(max(s.limits.Suspicion, 2*l.silence.longestPause(s.clock.Awake)), unheardAfter)
}

// allowance is the silence that the network may be to blame for. A queue must not look like
// a failure. A long path delays all frames alike, and so leaves no gap between them, unless
// the peer is no neighbour and has to be asked for its heartbeats first.
func (s *Set) allowance(l *link) time.Duration {
	path := min(l.delay.base, longestBase)
	allowed := 4 * max(l.delay.standing-path, s.congestion.recent)
	if !l.neighbour {
		allowed += path
	}
	return allowed
}

func (s *Set) judgeSilence(l *link) {
	total := s.clock.Awake - l.heardAt
	silent := total - s.allowance(l)
	switch {
	case silent >= unheardAfter && (total >= loseAfter || !l.neighbour || l.via != nil):
		s.lose(l, Silenced)
		if l.via != nil && s.needs(l) {
			s.failTunnel(l)
		}
	case l.Suspect:
	case silent >= s.patience(l):
		l.Suspect = true
		s.emit(Suspected, l)
	case l.says(flagBrisk):
		// Suspect it on time: a member that suspects later than the candidate refuses its
		// pre-vote.
		s.clock.TickBy(s.clock.Awake + min(timing.BusyTick, s.patience(l)-silent))
	}
}

// overdue reports whether a peer has been silent for so long that its link may be cut.
func (s *Set) overdue(l *link) bool {
	return !l.Alive || l.Suspect && s.clock.Awake-l.heardAt >= unheardAfter
}

// unheard reports whether to tell the peer that its frames do not arrive. Any frame ends
// that, also one that says the same, so two nodes cannot keep each other waiting.
func (s *Set) unheard(l *link) bool {
	return s.needs(l) && s.overdue(l) && s.clock.Awake-l.usedAt >= unheardAfter
}
