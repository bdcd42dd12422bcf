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
	// After probeAfter without a message the node must read a key. One that is cut off
	// cannot, though it answers PING, confirms and refuses.
	probeAfter     = 750 * time.Millisecond
	probePatience  = time.Second
	leastPatience  = 500 * time.Millisecond // for a node that is tried at the end of the timeout
	mostPatience   = 4 * time.Second        // for a node that is silent while no other answers, during which the caller is kept
	keysPerCommand = 1000
	nodesAsked     = 3 // for room for more keys
	// Messages pile up in the socket while the caller is away. After skipAfter away in all, they are read until there is a gap.
	skipAfter, gap = 10 * time.Millisecond, time.Millisecond
)

// listingSign comes each second from a node that is reading a prefix.
const listingSign = ">1\r\n$7\r\nlisting\r\n"

// families are the prefixes of the commands that subscribe.
var families = []string{"", "s", "p"}

// subscriber keeps one connection's subscriptions on a node that can read their keys, so that
// silence means no change. Its link speaks RESP3, where a subscriber may read. The client's
// confirmations are made here, once a node has given its own.
type subscriber struct {
	link    *link
	timeout time.Duration
	keys    map[string]map[string]bool // by the prefix of their commands
	unseen  map[string]time.Time       // the keys whose state the present node has yet to give, and since when
	news    news
	mirrors mirrors
	owed    []owed
	// verdicts are the confirmations and refusals that go before the news.
	verdicts strings.Builder

	due      time.Time // when to probe, or to connect again
	failures int
	opening  int       // that of the link which has the subscriptions
	servedAt time.Time // when silence last meant no change, or the caller was told otherwise
	warned   bool      // whether it was the latter

	leftAt time.Time     // when the caller last listened
	behind time.Duration // for how long it has been away since the socket was last emptied

	heardOut time.Duration // for how long the last silence was put up with
}

func newSubscriber(l *link, timeout time.Duration) *subscriber {
	return &subscriber{link: l, timeout: timeout, keys: map[string]map[string]bool{"": {}, "s": {}, "p": {}}, mirrors: mirrors{}}
}

func (s *subscriber) active() bool { return s.count("")+s.count("s") > 0 }

// count is as a family's confirmations have it.
func (s *subscriber) count(family string) int {
	if family == "s" {
		return len(s.keys["s"])
	}
	return len(s.keys[""]) + len(s.keys["p"])
}

func (s *subscriber) connected() bool { return s.link.wire != nil && s.link.openings == s.opening }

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
		return s.ping(c)
	}
	if family, leaving := strings.CutSuffix(name, "unsubscribe"); leaving {
		return s.unsubscribe(c, family)
	}
	if !s.active() {
		s.servedAt, s.leftAt = time.Now(), time.Now()
	}
	var replies strings.Builder
	family := strings.TrimSuffix(name, "subscribe")
	held := s.keys[family]
	added := slices.DeleteFunc(slices.Clone(c[1:]), func(key string) bool { return held[key] })
	if refusal := s.subscribe(family, c[1:], added); refusal != "" {
		replies.WriteString(s.takeNews() + errorReply(masked(refusal)))
		for _, key := range added {
			replies.WriteString(s.inProtocol(unreadable(channel{family, key}).push))
		}
		return replies.String()
	}
	for _, key := range c[1:] {
		isNew := !held[key]
		held[key] = true
		s.news.forget(channel{family, key})
		if family == "p" {
			s.mirrors.tellAgain(key)
		}
		s.owed = append(s.owed, owed{channel{family, key}, isNew, s.confirmation(name, bulk(key), s.count(family))})
	}
	if s.connected() {
		s.confirm(func(channel) bool { return true })
	}
	return s.takeNews()
}

func (s *subscriber) unsubscribe(c command, family string) string {
	held, keys := s.keys[family], c[1:]
	if len(held) > 0 && s.connected() {
		if _, err := s.request(c[0], keys); err != nil {
			s.fail(err)
		}
	}
	var replies strings.Builder
	replies.WriteString(s.takeNews())
	if len(keys) == 0 {
		keys = slices.Sorted(maps.Keys(held))
	}
	for _, key := range keys {
		s.forget(channel{family, key})
		replies.WriteString(s.confirmation(c.lower(0), bulk(key), s.count(family)))
	}
	if len(keys) == 0 {
		replies.WriteString(s.confirmation(c.lower(0), "", s.count(family)))
	}
	return replies.String() + s.takeNews()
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
	var pushes strings.Builder
	pushes.WriteString(s.verdicts.String())
	s.verdicts.Reset()
	for push := range s.news.take(s.keys) {
		pushes.WriteString(s.inProtocol(push))
	}
	for _, push := range s.mirrors.take(s.keys["p"]) {
		pushes.WriteString(s.inProtocol(push))
	}
	return pushes.String()
}

func (s *subscriber) inProtocol(push string) string {
	if s.link.greeting.resp3() {
		return push
	}
	return "*" + push[1:]
}

// listen returns the messages that come in that time, or an error if no node has served for the whole timeout.
// Nothing is done while the caller is away. So one that comes seldom is kept until a node serves, and has the whole timeout for that.
func (s *subscriber) listen(span time.Duration) string {
	away := time.Since(s.leftAt)
	defer func() { s.leftAt = time.Now() }()
	s.behind += min(away, probePatience)
	seldom := away > probeAfter
	if seldom && s.failures > 0 {
		s.servedAt = s.servedAt.Add(min(away, time.Since(s.servedAt)))
	}
	for {
		replies := s.step(span)
		if replies != "" || !seldom || s.failures == 0 || s.link.life.Err() != nil || s.connected() && s.timeLeft() <= 0 {
			return replies
		}
	}
}

func (s *subscriber) step(span time.Duration) string {
	var err error
	switch {
	case s.connected():
		err = s.hear(span)
	case time.Now().Before(s.due):
		time.Sleep(span)
	default:
		err = s.connect()
	}
	if err != nil {
		if report := s.failOrReport(err); report != "" {
			return report
		}
	}
	return s.takeNews()
}

// failOrReport returns the caller's error, if its time is up.
func (s *subscriber) failOrReport(err error) string {
	trouble := s.fail(err)
	if (s.failures == 1 || s.timeLeft() > 0) && !s.link.loginRefused && s.link.life.Err() == nil {
		return ""
	}
	s.servedAt, s.warned = time.Now(), true
	for family, held := range s.keys {
		for key := range held {
			s.news.add(unreadable(channel{family, key}))
		}
	}
	for pattern := range s.keys["p"] {
		s.mirrors.tellAgain(pattern)
	}
	return errorReply(masked(trouble)) + s.takeNews()
}

func (s *subscriber) hear(span time.Duration) error {
	err := s.hearOne(span)
	if err == nil && s.behind > skipAfter {
		until := time.Now().Add(min(s.behind, probePatience))
		for s.behind = 0; err == nil && time.Now().Before(until); {
			err = s.hearOne(gap)
		}
	}
	if err != nil && !isSilence(err) {
		return err
	}
	if time.Now().After(s.due) {
		return s.probe()
	}
	return nil
}

func (s *subscriber) hearOne(span time.Duration) error {
	replies, err := s.link.receive(1, 0, patience{silence: span})
	if err == nil {
		s.note(replies[0])
	}
	return err
}

func (s *subscriber) note(push string) {
	if c, ok := parseConfirmation(push); ok { // What came before is older than the state that must follow ours.
		delete(s.news.waiting, c)
	}
	if m, ok := parseMessage(push); ok {
		s.news.add(m)
		delete(s.unseen, m.key)
	} else if !s.mirrors.note(push) {
		return
	}
	if len(s.unseen) == 0 { // Other keys must not put the probe off.
		s.succeed()
	}
}

// endListings follows a PONG, which a node sends after the last key of a new pattern.
func (s *subscriber) endListings() {
	for _, pattern := range s.mirrors.endListings() {
		s.news.forget(channel{"p", pattern})
		if delete(s.unseen, pattern); len(s.unseen) == 0 {
			s.succeed()
		}
	}
}

// succeed allows for a node that reads some keys and not others. It then closes the
// connection, and must not count as having served.
func (s *subscriber) succeed() {
	s.due = time.Now().Add(probeAfter)
	if len(s.unseen) == 0 {
		s.link.worked()
		s.failures, s.servedAt, s.warned = 0, time.Now(), false
	}
}

func (s *subscriber) fail(err error) (trouble string) {
	// A caller that has not listened for a while has lost no time.
	if earliest := time.Now().Add(-probeAfter - max(probePatience, s.heardOut)); s.failures == 0 && s.servedAt.Before(earliest) {
		s.servedAt = earliest
	}
	s.due = time.Now().Add(min(pauseAfter(s.failures), s.timeLeft()))
	s.failures++
	s.news.waiting = nil // They may be old by the time they are told, and the next node gives every state.
	s.mirrors.lose()
	return s.link.broke(err)
}

// subscribe returns a refusal, and then has none of the added keys. If no node serves them, the next will be asked.
// So it will if a node has no room, unless that could crowd out other keys: then a few are asked at once.
func (s *subscriber) subscribe(family string, keys, added []string) (refusal string) {
	for asked := 1; ; asked++ {
		var err error
		if refusal, err = s.connectAndSubscribe(family, keys, added); err != nil {
			s.fail(err)
			return ""
		}
		if !hasCode(refusal, noRoom) || asked == nodesAsked {
			break
		}
		if s.fail(s.blame(refusal)); !s.active() {
			return ""
		}
	}
	if refusal == "" {
		return ""
	}
	for _, key := range added {
		delete(s.unseen, key)
	}
	if len(keys) > keysPerCommand { // the node may have taken some
		s.link.drop()
		s.due = time.Now()
	}
	return refusal
}

func (s *subscriber) connectAndSubscribe(family string, keys, added []string) (refusal string, err error) {
	for !s.connected() { // A link is dropped with its last subscription.
		if err := s.connect(); err != nil {
			return "", err
		}
	}
	s.expect(added)
	return s.request(family+"subscribe", keys)
}

func (s *subscriber) expect(keys []string) {
	now := time.Now()
	for _, key := range keys {
		s.unseen[key] = now
	}
}

// blame returns an error with which the node is left, as after a silence.
func (s *subscriber) blame(refusal string) error {
	s.link.proven = false
	return errors.New(refusal)
}

func (s *subscriber) connect() error {
	if err := s.hearingOut(s.link.ready); err != nil {
		return err
	}
	s.opening = s.link.openings
	if err := s.link.wire.send([]command{{"HELLO", "3"}}, s.patience()); err != nil { // Its reply goes with the next command's.
		return err
	}
	s.due = time.Now().Add(probeAfter)
	if s.failures > 0 {
		s.due = time.Now()
	}
	s.unseen = map[string]time.Time{}
	for _, held := range s.keys {
		s.expect(slices.Collect(maps.Keys(held)))
	}
	for _, family := range families {
		if err := s.restore(family); err != nil {
			return err
		}
	}
	return nil
}

func (s *subscriber) probe() error {
	key := s.keyToProbe()
	refusal, err := s.ask(command{"EXISTS", key})
	if hasCode(refusal, "TRYAGAIN", "NOPERM") {
		refusal, err = s.subscribeAgain(key)
	}
	switch {
	case err != nil:
		return err
	case refusal != "":
		return s.blame(refusal)
	}
	s.succeed()
	return nil
}

// keyToProbe returns the one that has been owed longest, or else any.
func (s *subscriber) keyToProbe() string {
	if len(s.unseen) > 0 {
		return slices.MinFunc(slices.Collect(maps.Keys(s.unseen)), func(a, b string) int { return s.unseen[a].Compare(s.unseen[b]) })
	}
	for _, family := range families {
		for key := range s.keys[family] {
			return key
		}
	}
	return ""
}

// subscribeAgain has the node give a key's state, or returns why not. Unlike EXISTS, this
// needs no other right, but has the value sent. For a prefix that would be every value, so the node is left to close by itself.
func (s *subscriber) subscribeAgain(key string) (refusal string, err error) {
	name := "subscribe"
	if s.keys["s"][key] {
		name = "ssubscribe"
	} else if !s.keys[""][key] {
		return "", nil
	}
	s.expect([]string{key})
	if refusal, err = s.ask(command{name, key}); refusal != "" || err != nil {
		return refusal, err
	}
	for until := s.patience().until(0); !s.unseen[key].IsZero(); {
		if time.Now().After(until) {
			return "the node gave no state of a key", nil
		}
		owed := len(s.unseen)
		replies, err := s.receive(false)
		if err != nil {
			return "", err
		}
		if s.note(replies[0]); len(s.unseen) < owed {
			until = s.patience().until(0)
		}
	}
	return "", nil
}

// request sends a command on any number of keys, and returns the first refusal.
func (s *subscriber) request(name string, keys []string) (refusal string, err error) {
	for at := 0; at < max(len(keys), 1) && refusal == "" && err == nil; at += keysPerCommand {
		refusal, err = s.ask(append(command{name}, keys[at:min(at+keysPerCommand, len(keys))]...))
	}
	return refusal, err
}

// ask returns the command's error, if any. The PING marks the end of its replies.
// An outage is no refusal but the node's failure: it says CLUSTERDOWN, or closes the connection after its error.
func (s *subscriber) ask(c command) (refusal string, err error) {
	if err := s.link.wire.send([]command{c, {"PING"}}, s.patience()); err != nil {
		return "", err
	}
	for began := time.Now(); ; {
		replies, err := s.receive(c.lower(0) == "psubscribe")
		if err != nil && refusal != "" {
			return "", s.blame(refusal)
		} else if err != nil {
			return "", err
		}
		if replies[0] == listingSign && time.Since(began) >= mostPatience && s.active() && s.timeLeft() <= 0 && !s.warned {
			return "", errors.New("the prefix is still being read") // The next try is heard out, once the caller knows.
		}
		refusal = cmp.Or(refusal, errorOf(replies[0]))
		if hasCode(refusal, "CLUSTERDOWN") {
			return "", s.blame(refusal)
		}
		if hasCode(refusal, "NOAUTH") { // which the PING gets too
			s.link.drop()
		}
		if s.link.wire == nil || replies[0] == "+PONG\r\n" {
			if refusal == "" {
				s.endListings()
			}
			return refusal, nil
		}
		s.note(replies[0])
	}
}

// receive allows for a node that is silent while it reads a whole prefix.
func (s *subscriber) receive(listing bool) (replies []string, err error) {
	err = s.hearingOut(func(p patience) error {
		if listing {
			p.silence = mostPatience
		}
		replies, err = s.link.receive(1, 0, p)
		return err
	})
	return replies, err
}

// hearingOut has the link leave a silent node only for one that answers, while there is time.
func (s *subscriber) hearingOut(work func(patience) error) error {
	began, allowed := time.Now(), min(s.timeLeft()-leastPatience, mostPatience)
	s.link.hearUntil = began.Add(allowed)
	defer func() { s.heardOut, s.link.hearUntil = min(time.Since(began), allowed), time.Time{} }()
	return work(s.patience())
}
