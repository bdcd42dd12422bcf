package load

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/wait"
)

const (
	followers, followedKeys = 5, 4
	// A subscriber has missed a state if its node has served so many reads of that key in a row, with pauses
	// between them, and has not sent it. That takes 20 s, or longer on a slow machine.
	missedAfter, missedPause = 1000, 20 * time.Millisecond
)

// follower checks SUBSCRIBE or PSUBSCRIBE. It alone writes the keys that it follows, so it knows all their states.
type follower struct {
	solo
	subscribe []string
	keys      []string
	trails    map[string]*trail
	// feed is nil, or subscribed at node.
	feed *talk
	node *Endpoint
}

// trail is what a subscriber may yet hear of a key.
type trail struct {
	// states are messages, oldest first, from the last that was heard. An absence is empty.
	states []string
	// number is that of the last message, or -1.
	number int64
}

// follow gives the first follower a prefix without a hash tag. The others take turns at keys and a prefix with one.
func (c *caller) follow(stop context.Context, number int) {
	f := follower{solo: solo{caller: c}}
	defer f.leave()
	f.repeat(stop, func() {
		f.leave()
		prefix := c.newTag("followed")
		if number == 0 {
			prefix = strings.NewReplacer("{", "", "}", "").Replace(prefix)
		}
		f.keys, f.trails = nil, map[string]*trail{}
		for i := range followedKeys {
			f.keys = append(f.keys, fmt.Sprint(prefix, i))
			f.trails[f.keys[i]] = &trail{states: []string{""}}
		}
		if f.subscribe = []string{"PSUBSCRIBE", prefix + "*"}; number%2 == 1 {
			f.subscribe = append([]string{"SUBSCRIBE"}, f.keys...)
		}
	}, f.round)
}

func (f *follower) round() error {
	for range 1 + f.rng.IntN(followedKeys) {
		if err := f.write(pick(f.caller, f.keys)); err != nil {
			return err
		}
	}
	if f.feed == nil || f.oneIn(32) {
		return f.join()
	}
	return f.catchUp()
}

func (f *follower) write(key string) error {
	t, value := f.trails[key], fmt.Sprint(f.nextID.Add(1))
	if t.states[len(t.states)-1] != "" && f.oneIn(2) {
		t.states = append(t.states, "")
		_, err := f.insist(f.once("follow", "DEL", key))
		return err
	}
	if f.oneIn(8) {
		value += strings.Repeat(padding, 100) // A node sends a large value by another path.
	}
	reply, err := f.insist(f.once("follow", "REG.SET", key, value))
	if err != nil {
		return err
	}
	if len(reply.Elems) != 2 {
		return fmt.Errorf("REG.SET %s got %.100s", key, reply)
	}
	t.states = append(t.states, fmt.Sprint(reply.Elems[1].Int, " ", value))
	return nil
}

func (f *follower) leave() {
	if f.feed != nil {
		f.feed.Close()
		f.feed = nil
	}
}

// join subscribes anew, which must bring the present states. Some subscribers hang up without reading.
func (f *follower) join() error {
	f.leave()
	for _, t := range f.trails {
		t.states, t.number = t.states[len(t.states)-1:], -1
	}
	f.node = f.anyNode()
	if f.feed, _ = f.node.talk(f.ctx); f.feed == nil || f.feed.send(f.subscribe) != nil || f.oneIn(4) {
		f.leave()
		return nil
	}
	if err := f.drain(); err != nil || f.feed == nil || f.subscribe[0] != "PSUBSCRIBE" {
		return err
	}
	for key, t := range f.trails {
		if t.number < 0 && t.states[0] != "" {
			return fmt.Errorf("the first states of a prefix at node %d lack %s", f.node.number, key)
		}
	}
	return nil
}

// catchUp listens until the last state of each key has come, or the subscription has ended.
func (f *follower) catchUp() error {
	for reads := 0; ; reads++ {
		err := f.drain()
		i := slices.IndexFunc(f.keys, f.awaits)
		switch {
		case err != nil || f.feed == nil || i < 0 || !wait.For(f.ctx, missedPause):
			return err
		case reads == f.missedAfter:
			return fmt.Errorf("a subscriber at node %d was never told that %s went through %.30q", f.node.number, f.keys[i], f.trails[f.keys[i]].states)
		case reads > 0 && !f.serves(f.keys[i]):
			reads = 0
		}
	}
}

func (f *follower) awaits(key string) bool {
	t := f.trails[key]
	return len(t.states) > 1 && t.states[0] != t.states[len(t.states)-1] || t.number < 0 && f.subscribe[0] == "SUBSCRIBE"
}

func (f *follower) serves(key string) bool {
	ctx, cancel := context.WithTimeout(f.ctx, patience)
	defer cancel()
	_, err := f.config.Target.Do(ctx, f.node.addr, "EXISTS", key)
	return err == nil
}

// drain takes the messages up to the reply to a PING. Any error ends the subscription.
func (f *follower) drain() error {
	for err := f.feed.send([]string{"PING"}); err == nil; {
		var reply resp.Value
		if reply, err = f.feed.replies.Read(); err != nil || len(reply.Elems) < 2 {
			break
		}
		switch words := textsOf(reply); words[0] {
		case "pong":
			return nil
		case "message", "pmessage":
			if err := f.hear(words[len(words)-2], words[len(words)-1]); err != nil {
				return err
			}
		}
	}
	f.leave()
	return nil
}

func (f *follower) hear(key, message string) error {
	digits, _, present := strings.Cut(message, " ")
	number, err := strconv.ParseInt(digits, 10, 64)
	state, t := "", f.trails[key]
	if present {
		state = message
	}
	if err != nil || t == nil {
		return fmt.Errorf("%q at node %d brought %.30q about %s", f.subscribe, f.node.number, message, key)
	}
	at := slices.Index(t.states, state)
	if at < 0 || number <= t.number {
		return fmt.Errorf("a subscriber at node %d got an old or false state: %.30q after number %d, where %s went through %.30q", f.node.number, message, t.number, key, t.states)
	}
	t.states, t.number = t.states[at:], number
	f.followed.Add(1)
	return nil
}
