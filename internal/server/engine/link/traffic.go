package link

import (
	"time"

	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/link/health"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file takes each frame past the parts that read or write its prefix.

// Receive opens a frame from a direct link. One that counts for nothing has no messages.
func (s *Set) Receive(from quorum.NodeID, data []byte) (frame.Inbound, error) {
	p := s.directPeer(from)
	if p == nil {
		return frame.Inbound{}, nil
	}
	if !s.Liveness.Neighbour(p) {
		s.Pacer.CountStranger(p)
	}
	s.Lanes.Arrived(p, len(data))
	return s.unpack(p, data)
}

// Arriving reports bytes on a direct link, after its last frame.
func (s *Set) Arriving(from quorum.NodeID) {
	if p := s.directPeer(from); p != nil {
		s.Liveness.Arriving(p)
		s.Paths.Arriving(p)
	}
}

// OpenPacket handles the next relayed packet of the frame that has just been dealt with, and
// returns its messages, if any.
func (s *Set) OpenPacket() (in frame.Inbound, found bool) {
	arrival, found := s.Paths.OpenPacket()
	switch {
	case arrival.Opened:
		s.connect(arrival.From, arrival.Incarnation, arrival.Run)
	case arrival.From != nil:
		var err error
		in, err = s.unpack(arrival.From, arrival.Frame)
		if err != nil {
			s.Paths.CloseTunnel(arrival.From)
		}
	}
	return in, found
}

func (s *Set) unpack(from *quorum.Peer, data []byte) (frame.Inbound, error) {
	in, prefix, err := s.Outbox.Unpack(from, data)
	if in.From == nil || in.Late {
		return in, err
	}
	s.Pacer.Count(from, 0, len(data))
	trip, delay := s.Pacer.Read(from, &prefix)
	if in.Usual = timing.Never; trip > 0 {
		in.Delay, in.Usual = delay, s.Pacer.RoundTrip(from)
		s.Time.Read(from, prefix.Wall, trip)
		s.Liveness.Echoed(from, &prefix, trip)
	}
	s.hear(from, prefix.Flags, in.Delay)
	return in, nil
}

func (s *Set) hear(from *quorum.Peer, flags frame.Flags, delay time.Duration) {
	if (flags^s.Health.Said(from))&^health.OfLink != 0 {
		s.Changed = append(s.Changed, from)
	}
	s.Health.Read(from, flags)
	wasAlive := from.Alive
	if s.Liveness.Read(from, flags, delay) {
		s.Outbox.Touch(from)
	}
	if from.Alive && !wasAlive && s.Liveness.Neighbour(from) {
		s.Time.VoterJoined()
	}
}

// Flush adds to Frames one for each direct link that is owed one, and returns how soon any that it
// has held back is due. It holds none back unless paced is set. A frame lasts until the next call.
func (s *Set) Flush(paced bool) (due time.Duration) {
	s.Outbox.LetGo()
	s.Lanes.LetGo()
	// Strain matters only under load, and then the next frame is near.
	if flags := s.Health.Flags() &^ frame.Strained; flags != s.said {
		s.said = flags
		s.Liveness.Rouse()
	}
	// A tunnel's frame becomes a message to its relay, so the longest tunnels go first.
	for relays := 2; relays > 0; relays-- {
		for _, p := range s.Outbox.Due() {
			if s.Paths.Relays(p) == relays {
				s.Paths.SendThroughTunnel(p, s.pack(p))
			}
		}
	}
	due = timing.Never
	s.Outbox.Drain(func(p *quorum.Peer) (done bool) {
		if !s.Paths.Direct(p) {
			return true
		}
		if wait := s.Pacer.Admit(p, s.Liveness.Neighbour(p), s.Outbox.Size(p)); wait > 0 && paced {
			s.Paced++
			due = min(due, wait)
			return false
		}
		s.packDirect(p)
		return true
	})
	return due
}

// packDirect adds the peer's next frame to Frames, with those of its lane.
func (s *Set) packDirect(to *quorum.Peer) {
	add := func(data []byte) { s.Frames = append(s.Frames, frame.Outbound{To: to.ID, Data: data}) }
	s.Lanes.Answer(to)
	if !s.Lanes.Due(to) {
		add(s.pack(to))
		return
	}
	head, pieces := s.Lanes.Burst(to, s.Outbox.Size(to))
	add(s.Outbox.PackOwn(to, s.prefix(to), head))
	add(s.pack(to))
	if pieces != nil {
		add(s.Outbox.PackOwn(to, s.prefix(to), pieces))
	}
}

func (s *Set) pack(to *quorum.Peer) []byte {
	return s.Outbox.Pack(to, s.prefix(to), s.Liveness.Neighbour(to))
}

func (s *Set) prefix(to *quorum.Peer) frame.Prefix {
	prefix := frame.Prefix{Flags: s.Health.Flags(), Wall: s.clock.OwnWall}
	s.Liveness.Write(to, &prefix, s.Outbox.Size(to) > frame.PrefixSize)
	s.Pacer.Write(to, &prefix)
	s.Pacer.Count(to, s.Outbox.Size(to), 0)
	return prefix
}
