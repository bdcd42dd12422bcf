package front

import (
	"context"
	"slices"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/script"
)

// This file asks the cluster for the script of an EVALSHA that the node does not know. See package loaded.

// maxLookups bounds what a session remembers of them.
const maxLookups = 64

// lookups are the scripts that a session has asked for. An answer will do for all the commands that had
// arrived by then, so a pipeline of one unknown script takes one round trip.
type lookups struct {
	digests []script.Digest
	// until is where those commands end in the input. resumed is set while the one that asked runs again.
	until   uint64
	resumed bool
	// failed says that the cluster could not tell of one.
	failed bool
}

// missesInOutage reports whether a stock client's command lacks a script that the cluster may have, so that its NOSCRIPT is a refusal.
func (s *session) missesInOutage(parsed *command.Parsed) bool {
	return parsed.LacksScript && !parsed.HasID && s.lookups != nil && s.lookups.failed && s.mayTell()
}

// looksUp reports whether a command that lacks its script has been put off for that.
func (s *session) looksUp(spec *command.Spec, args [][]byte, parsed *command.Parsed) bool {
	var o op.Op
	if !s.server.loaded.Ready() || s.lacksRight(parsed) != "" || !o.Decode(parsed.Op) {
		return false
	}
	digest := script.Digest(o.Value)
	if s.lookups == nil || !s.lookups.resumed && (s.arrivals.position() > s.lookups.until || len(s.lookups.digests) == maxLookups) {
		s.lookups = &lookups{until: s.arrivals.received}
	}
	asked := s.lookups
	if digest == (script.Digest{}) || slices.Contains(asked.digests, digest) {
		return false
	}
	asked.digests, args = append(asked.digests, digest), cloneArgs(args)
	waited, own := s.arrivals.waited(s.worker.now), s.scripts
	since := s.worker.now - waited
	waiting := &lookingUp{args}
	s.block(waiting)
	go func() {
		source, err := s.server.loaded.Source(context.WithValue(s.server.closing, waitingSince{}, since), digest)
		if source != nil {
			own.Remember(source)
		}
		s.socket.Do(func() {
			asked.failed = asked.failed || err != nil
			if l, _ := s.blocker.(*lookingUp); l == waiting {
				s.blocker = deferred{func() {
					s.arrivals.backdate(since)
					asked.resumed = true
					s.attempt(args, func() { s.dispatch(spec, args) })
					asked.resumed = false
				}, s.replyError}
			}
		})
	}()
	return true
}
