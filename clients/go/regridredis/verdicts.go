package regridredis

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// This file gives a subscriber's answers, each only once a node has given its own.

// lasting are the refusals of a subscription that every node would give.
var lasting = []string{"ERR", "NOPERM"}

// noRoom is the refusal of one for which another node may have room.
const noRoom = "TRYAGAIN"

// owed is a subscription that no node has confirmed yet.
type owed struct {
	channel
	isNew        bool
	confirmation string
}

// ping marks the end of every listing, so a node that has all the subscriptions must answer first.
func (s *subscriber) ping(c command) string {
	for {
		ask := s.connect
		if s.connected() {
			ask = s.probe
		}
		err := ask()
		if err == nil {
			return s.takeNews() + s.pong(c)
		}
		if report := s.failOrReport(err); report != "" {
			return report
		}
		time.Sleep(time.Until(s.due))
	}
}

func (s *subscriber) confirm(taken func(channel) bool) {
	all := s.owed
	s.owed = nil
	for _, o := range all {
		if taken(o.channel) {
			s.verdicts.WriteString(o.confirmation)
		} else {
			s.owed = append(s.owed, o)
		}
	}
}

func (s *subscriber) forget(c channel) {
	delete(s.keys[c.family], c.key)
	delete(s.unseen, c.key)
	s.news.forget(c)
	s.owed = slices.DeleteFunc(s.owed, func(o owed) bool { return o.channel == c })
	if !s.active() {
		s.link.drop()
		s.failures = 0
	}
}

// restore gives a new link one family's subscriptions.
func (s *subscriber) restore(family string) error {
	keys := slices.Collect(maps.Keys(s.keys[family]))
	if len(keys) == 0 {
		return nil
	}
	switch refusal, err := s.request(family+"subscribe", keys); {
	case err != nil:
		return err
	case refusal == "":
		s.confirm(func(c channel) bool { return c.family == family })
		return nil
	case hasCode(refusal, lasting...) || hasCode(refusal, noRoom) && len(s.owed) > 0 && s.failures >= nodesAsked:
		return s.sift(family, keys)
	default:
		return s.blame(refusal)
	}
}

// sift ends only the subscriptions that are refused for good, and new ones that would crowd the others out of every node.
func (s *subscriber) sift(family string, keys []string) error {
	for _, key := range keys {
		c := channel{family, key}
		switch refusal, err := s.ask(command{family + "subscribe", key}); {
		case err != nil:
			return err
		case refusal == "":
			s.confirm(func(other channel) bool { return other == c })
		case hasCode(refusal, lasting...) || hasCode(refusal, noRoom) && s.crowds(c):
			s.forget(c)
			s.verdicts.WriteString(errorReply(fmt.Sprintf("%s (not subscribed: %s)", masked(refusal), key)) + s.inProtocol(unreadable(c).push))
		default:
			return s.blame(refusal)
		}
	}
	return nil
}

func (s *subscriber) crowds(c channel) bool {
	added := slices.DeleteFunc(slices.Clone(s.owed), func(o owed) bool { return !o.isNew })
	return slices.ContainsFunc(added, func(o owed) bool { return o.channel == c }) && len(added) < s.count("")+s.count("s")
}
