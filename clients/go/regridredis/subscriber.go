package regridredis

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	// After probeAfter without a message the node must read a key, which one that is cut
	// off cannot, though it answers PING.
	probeAfter     = 750 * time.Millisecond
	probePatience  = time.Second
	leastPatience  = 500 * time.Millisecond // for a node that is tried at the end of the timeout
	keysPerCommand = 1000
)

// subscriber keeps one connection's subscriptions on a node that can read their keys, so that
// silence means no change. Its link speaks RESP3, where a subscriber may read. The client's
// confirmations are made here.
type subscriber struct {
	link    *link
	timeout time.Duration
	keys    map[string]map[string]bool // by the prefix of their commands
	unseen  map[string]bool            // the keys whose state the present node has yet to give
	news    strings.Builder

	due      time.Time // when to probe, or to connect again
	failures int
	servedAt time.Time // when silence last meant no change, or the caller was told otherwise
}

func newSubscriber(l *link, timeout time.Duration) *subscriber {
	return &subscriber{link: l, timeout: timeout, keys: map[string]map[string]bool{"": {}, "s": {}}}
}

func (s *subscriber) active() bool { return len(s.keys[""])+len(s.keys["s"]) > 0 }

func (s *subscriber) timeLeft() time.Duration { return s.timeout - time.Since(s.servedAt) }

func (s *subscriber) patience() patience {
	if s.failures == 0 {
		return patience{silence: probePatience}
	}
	return patience{silence: min(probePatience, max(s.timeLeft(), leastPatience))}
}

// run returns the replies to a command that subscribes or unsubscribes, or to a PING.
func (s *subscriber) run(c command) string {
	name := c.lower(0)
	if name == "ping" {
		return s.pong(c)
	}
	if family, leaving := strings.CutSuffix(name, "unsubscribe"); leaving {
		return s.unsubscribe(c, family)
	}
	if !s.active() {
		s.servedAt = time.Now()
	}
	if refusal := s.try(c); refusal != "" {
		return s.takeNews() + errorReply(masked(refusal))
	}
	var replies strings.Builder
	held := s.keys[strings.TrimSuffix(name, "subscribe")]
	for _, key := range c[1:] {
		held[key] = true
		replies.WriteString(s.confirmation(name, bulk(key), len(held)))
	}
	return replies.String() + s.takeNews()
}

func (s *subscriber) unsubscribe(c command, family string) string {
	held, counted, keys := s.keys[family], s.keys[strings.TrimPrefix(family, "p")], c[1:] // there are no patterns
	if len(held) > 0 && s.link.wire != nil {
		s.try(c)
	}
	if len(keys) == 0 {
		keys = slices.Sorted(maps.Keys(held))
	}
	for _, key := range keys {
		delete(held, key)
		delete(s.unseen, key)
		s.news.WriteString(s.confirmation(c.lower(0), bulk(key), len(counted)))
	}
	if len(keys) == 0 {
		s.news.WriteString(s.confirmation(c.lower(0), "", len(counted)))
	}
	if !s.active() {
		s.link.drop()
		s.failures = 0
	}
	return s.takeNews()
}

// confirmation takes an encoded key, or "" for none.
func (s *subscriber) confirmation(name, key string, count int) string {
	start, null := "*", "$-1\r\n"
	if s.link.greeting.resp3() {
		start, null = ">", "_\r\n"
	}
	return fmt.Sprintf("%s3\r\n%s%s:%d\r\n", start, bulk(name), cmp.Or(key, null), count)
}

func (s *subscriber) pong(c command) string {
	switch {
	case !s.link.greeting.resp3():
		return "*2\r\n" + bulk("pong") + bulk(c.word(1))
	case len(c) > 1:
		return bulk(c[1])
	}
	return "+PONG\r\n"
}

func (s *subscriber) takeNews() string {
	defer s.news.Reset()
	return s.news.String()
}

// listen returns the messages that come in that time, or an error if no node has served for the whole timeout.
func (s *subscriber) listen(span time.Duration) string {
	var err error
	switch {
	case s.link.wire != nil:
		err = s.hear(span)
	case time.Now().Before(s.due):
		time.Sleep(span)
	default:
		err = s.connect()
	}
	if err != nil {
		if trouble := s.fail(err); s.failures > 1 && s.timeLeft() <= 0 {
			s.servedAt = time.Now()
			s.news.WriteString(errorReply(masked(trouble)))
		}
	}
	return s.takeNews()
}

func (s *subscriber) hear(span time.Duration) error {
	replies, err := s.link.receive(1, 0, patience{silence: span})
	if err == nil {
		s.note(replies[0])
	} else if !isSilence(err) {
		return err
	}
	if time.Now().After(s.due) {
		return s.probe()
	}
	return nil
}

func (s *subscriber) note(push string) {
	if !strings.HasPrefix(push, ">3\r\n$7\r\nmessage\r\n") && !strings.HasPrefix(push, ">3\r\n$8\r\nsmessage\r\n") {
		return
	}
	key := wordsOf(push)[1]
	awaited := len(s.unseen) == 0 || s.unseen[key] // Other keys' changes must not put the probe off.
	delete(s.unseen, key)
	if !s.link.greeting.resp3() {
		push = "*" + push[1:]
	}
	s.news.WriteString(push)
	if awaited {
		s.succeed()
	}
}

// succeed allows for a node that reads some keys and not others. It then closes the
// connection, and must not count as having served.
func (s *subscriber) succeed() {
	s.due = time.Now().Add(probeAfter)
	if len(s.unseen) == 0 {
		s.link.worked()
		s.failures, s.servedAt = 0, time.Now()
	}
}

func (s *subscriber) fail(err error) (trouble string) {
	// A caller that has not listened for a while has lost no time.
	if earliest := time.Now().Add(-probeAfter - probePatience); s.failures == 0 && s.servedAt.Before(earliest) {
		s.servedAt = earliest
	}
	s.due = time.Now().Add(min(pauseAfter(s.failures), s.timeLeft()))
	s.failures++
	return s.link.broke(err)
}

// try returns a node's refusal. If none answers, the next one will be asked for whatever is subscribed by then.
func (s *subscriber) try(c command) (refusal string) {
	var err error
	if s.link.wire == nil {
		err = s.connect()
	}
	if err == nil {
		refusal, err = s.ask(c)
	}
	if err != nil {
		s.fail(err)
	}
	return refusal
}

func (s *subscriber) connect() error {
	if err := s.link.ready(s.patience()); err != nil {
		return err
	}
	if _, err := s.link.ask([]command{{"HELLO", "3"}}, s.patience()); err != nil {
		return err
	}
	s.due = time.Now().Add(probeAfter)
	if s.failures > 0 {
		s.due = time.Now()
	}
	s.unseen = maps.Clone(s.keys[""])
	maps.Copy(s.unseen, s.keys["s"])
	for family, held := range s.keys {
		for keys := range slices.Chunk(slices.Collect(maps.Keys(held)), keysPerCommand) {
			if refusal, err := s.ask(append(command{family + "subscribe"}, keys...)); err != nil || refusal != "" {
				return cmp.Or(err, errors.New(refusal))
			}
		}
	}
	return nil
}

func (s *subscriber) probe() error {
	var key string
	for _, held := range []map[string]bool{s.keys["s"], s.keys[""], s.unseen} { // the last that has one
		for key = range held {
			break
		}
	}
	switch refusal, err := s.ask(command{"EXISTS", key}); {
	case err != nil:
		return err
	case refusal != "" && !hasCode(refusal, "TRYAGAIN", "NOPERM"):
		s.link.proven = false // the node is to blame
		return errors.New(refusal)
	}
	s.succeed()
	return nil
}

// ask returns the command's error, if any. The PING marks the end of its replies.
func (s *subscriber) ask(c command) (refusal string, err error) {
	if err := s.link.wire.send([]command{c, {"PING"}}, s.patience()); err != nil {
		return "", err
	}
	for {
		replies, err := s.link.receive(1, 0, s.patience())
		if err != nil {
			return "", err
		}
		refusal = cmp.Or(refusal, errorOf(replies[0]))
		if hasCode(refusal, "NOAUTH") { // which the PING gets too
			s.link.drop()
		}
		if s.link.wire == nil || replies[0] == "+PONG\r\n" {
			return refusal, nil
		}
		s.note(replies[0])
	}
}
