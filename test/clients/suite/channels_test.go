package suite

import (
	"fmt"
	"time"
)

// This file has the cases on channels.

const channelPrefix = "channel:"

// publish sends what a driver takes for a state with that value.
func (s *scene) publish(value any) {
	_, err := s.direct.Publish(s.Context(), s.key, fmt.Append(nil, "0 ", value))
	must(s.T, err)
}

// tuneIn returns once the subscriber has had all that was published so far. Its node then loses its messages, and freezes.
func (s *scene) tuneIn() <-chan []result {
	_, err := s.direct.Query(s.Context(), "REGRID", "channels", fmt.Sprintf(`{"add": [%q]}`, channelPrefix))
	must(s.T, err)
	s.key = channelPrefix + s.key
	s.open(request{})
	latest := s.noteNodeOf("SUBSCRIBE")
	answers := s.start(request{Op: "listen"})
	s.eventually("a message comes", func() bool {
		s.publish("early")
		time.Sleep(10 * time.Millisecond)
		return len(answers) > 0
	})
	s.publish("ready")
	s.awaitValue(answers, s.key+"=ready")
	node := latest()
	node.Mute(s.key)
	s.afflict(node, s.frozen)
	return answers
}

func channelResumes(s *scene) {
	const messages = 20
	answers := s.tuneIn()
	for i := range messages {
		s.publish(i)
	}
	for i := range 2 * messages {
		if i >= messages {
			s.publish(i)
		}
		if got, want := s.next(answers)[0], fmt.Sprint(s.key, "=", i); got.Value != want {
			s.Fatalf("got %+v, want %s", got, want)
		}
	}
}

func channelHasAGap(s *scene) {
	answers := s.tuneIn()
	s.publish("lost")
	_, err := s.direct.Delete(s.Context(), s.key)
	must(s.T, err)
	if got := s.next(answers)[0]; got.Value != nil && got.Value != s.key+"=lost" {
		s.Fatalf("got %+v, want an error or the end", got)
	}
}
