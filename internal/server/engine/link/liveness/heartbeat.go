package liveness

import (
	"time"

	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file is the sender's side: it says when a peer must be sent a frame, so as not to suspect this node.

const (
	// heartbeatAfter is a little under an idle tick, so that a node at rest sends all its heartbeats in one waking.
	heartbeatAfter = 40 * time.Millisecond
	// For briskLasts after a message to a neighbour, a node sends it a frame every briskHeartbeat.
	briskHeartbeat = 10 * time.Millisecond
	briskLasts     = 200 * time.Millisecond
	// listeningLasts is how long a peer's wish for heartbeats is met. It repeats the wish in its own.
	listeningLasts = 2 * timing.IdleTick
)

// haste is how much sooner than brisk heartbeats a link's frames follow each other, over about the last hasteFrames.
type haste time.Duration

const hasteFrames = 8

func (h *haste) note(gap time.Duration) { *h += (haste(max(briskHeartbeat-gap, 0)) - *h) / hasteFrames }

// usualGap returns that between frames, in whole ticks.
func (h *haste) usualGap() time.Duration {
	return (briskHeartbeat - time.Duration(*h)).Round(timing.BusyTick)
}

type heartbeats struct {
	sentAt   time.Duration
	ownHaste haste
	// listensUntil is set while the peer wants heartbeats.
	listensUntil time.Duration
	// briskUntil is when heartbeats slow down again.
	briskUntil time.Duration
	// Each frame with messages puts paidUntil off by briskHeartbeat. So it runs ahead of the
	// clock only while messages come more often than brisk heartbeats would.
	paidUntil time.Duration
}

// busy reports whether messages have lately left more often than brisk heartbeats would.
func (h *heartbeats) busy(now time.Duration) bool { return h.paidUntil-now >= briskLasts/2 }

// Write fills in the detector's part of a frame that is about to leave.
func (d *Detector) Write(to *quorum.Peer, prefix *frame.Prefix, hasMessages bool) {
	c, now := d.of(to), d.clock.Awake
	if hasMessages && c.neighbour {
		d.rouse(c)
		d.extendBriskSpell(c)
	}
	c.ownHaste.note(now - c.sentAt)
	c.sentAt = now
	d.ask(c)
	prefix.Flags |= d.sendProbe(c)
	prefix.Flags |= frame.Resting.If(d.mayRest(c)) |
		frame.Listening.If(d.listensTo(to)) |
		frame.Brisk.If(now < c.briskUntil && d.pacer.Gap(to, c.neighbour) < briskHeartbeat) |
		frame.Unheard.If(d.unheard(to)) |
		frame.Owner.If(d.Owner) |
		frame.Adrift.If(d.Adrift(d.self))
}

// listensTo reports whether to ask for heartbeats. A forward that is answered in good time should cost none.
func (d *Detector) listensTo(p *quorum.Peer) bool {
	c := d.of(p)
	return c.neighbour || d.Needs(p) && d.clock.Awake-c.heardAt >= heartbeatAfter/2
}

// extendBriskSpell follows a frame with messages. In a large cluster most links have a message now and
// then, and nine packets in ten would be heartbeats. So there a link is brisk only while its messages
// alone are about as frequent.
func (d *Detector) extendBriskSpell(c *contact) {
	now := d.clock.Awake
	c.paidUntil = min(max(c.paidUntil, now)+briskHeartbeat, now+briskLasts)
	if !d.LargeCluster || c.busy(now) {
		c.briskUntil = now + briskLasts
		d.clock.TickBy(now + briskHeartbeat)
	}
}

// HeartbeatDue reports whether the peer must be sent a frame now.
func (d *Detector) HeartbeatDue(p *quorum.Peer) bool {
	c, now := d.of(p), d.clock.Awake
	if d.probeDue(c) {
		return true
	}
	// If the last frame said that the next would follow soon, it must, even if the brisk spell has ended since.
	if c.sentAt < c.briskUntil {
		d.clock.TickBy(now + timing.BusyTick)
		if c.ownHaste.usualGap() == 0 { // The peer is used to more frames, and so has less patience.
			return now-c.sentAt >= timing.BusyTick
		}
		return now-c.sentAt >= briskHeartbeat
	}
	return d.inTouch(p) && now-c.sentAt >= heartbeatAfter && (d.Slack(p) == 0 || d.clock.BeatSince(c.sentAt))
}

// inTouch reports whether either of the two nodes needs the other.
func (d *Detector) inTouch(p *quorum.Peer) bool {
	return d.Needs(p) || d.clock.Awake < d.of(p).listensUntil
}
