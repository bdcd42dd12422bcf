package front

import (
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/server/front/subscription"
)

// logOut gives the session the standing of a new connection.
func (s *session) logOut() {
	if s.server.config.Users == nil {
		s.become(acl.Anyone)
		return
	}
	s.user, s.checkedUsers = nil, nil
	s.server.places.giveToStranger(&s.place, func() { s.socket.Do(s.closeIfStranger) })
	s.closeAfter(loginTimeout)
}

func (s *session) closeIfStranger() {
	if s.isStranger() {
		s.close()
	}
}

// checkLoginAgain is called once the users have been replaced. New rights apply at once.
func (s *session) checkLoginAgain() {
	user, users, withdrawn := s.server.gate.CheckAgain(&s.profile, s.user, s.addr)
	s.become(user)
	if s.checkedUsers = users; withdrawn {
		s.withdraw()
	}
}

// withdraw ends a connection that has lost its password or a right. What has started
// is answered, and nothing more runs under the old rights.
func (s *session) withdraw() {
	if refuse := s.dropHeld(); refuse != nil {
		s.barAll(nil)
		refuse(errNoAuth)
	}
	if !s.unrepeatable || s.subscriber != nil { // Only the close tells a subscriber that it hears no more.
		s.leave()
		return
	}
	// Cut in the middle of a pipeline, this client would send writes again that took
	// effect. So it goes on, with what rights it has left, until it falls quiet.
	s.withdrawn = true
	s.transaction.Doom()
	time.AfterFunc(s.server.pipelineTime, func() {
		s.socket.Do(func() {
			if s.withdrawn {
				s.leave()
			}
		})
	})
}

func (s *session) quit([][]byte) {
	s.replyOK()
	s.leave()
}

func (s *session) reset([][]byte) {
	s.afterMessages(nil, s.startAfresh, subscription.Global, subscription.Sharded)
}

func (s *session) startAfresh() {
	s.resp3, s.profile.Name = false, ""
	s.transaction.Reset()
	s.endSubscriptions()
	if s.user != nil { // or RESET would extend the time to log in
		s.logOut()
	}
	s.replySimple("RESET")
}
