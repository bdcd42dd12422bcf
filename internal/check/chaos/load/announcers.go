package load

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/resp"
)

const (
	announcers = 4
	// A subscriber has been forgotten if it has neither a message nor its end so long after that was published, though its node answers.
	forgottenAfter = missedAfter * missedPause
	// publishOrFail must leave no trace if it fails.
	publishOrFail = `redis.call(ARGV[1], KEYS[1], ARGV[2]) if ARGV[3] then return {err = 'ERR not that (NOTHELD)'} end`
)

// announcer checks a channel. It alone publishes there, so it knows what its subscriber must hear, and in which order.
type announcer struct {
	solo
	name string
	// family is the letter before its commands.
	family string
	// feed is nil, or subscribed. owed is what has been published since its confirmation, and not yet heard.
	feed *talk
	owed []string
}

// announce has half of the subscribers go through the agent, if there is one.
func (c *caller) announce(stop context.Context, number int) {
	a := announcer{solo: solo{caller: c}, family: []string{"", "s"}[number/2%2]}
	defer a.leave()
	a.repeat(stop, func() {
		a.leave()
		a.name = fmt.Sprint(c.channels, c.nextKey.Add(1))
	}, func() error {
		if a.feed == nil || a.oneIn(64) {
			a.join(number%2 == 1 && c.agentSocket != "")
		}
		for range 1 + a.rng.IntN(4) {
			if err := a.publish(); err != nil {
				return err
			}
		}
		return a.listen()
	})
}

func (a *announcer) leave() {
	if a.owed = nil; a.feed != nil {
		a.feed.Close()
		a.feed = nil
	}
}

func (a *announcer) join(throughAgent bool) {
	if a.leave(); throughAgent {
		a.feed = a.talkToAgent(2)
	} else {
		a.feed, _ = a.anyNode().talk(a.ctx)
	}
	if a.feed == nil {
		return
	}
	if replies, err := a.feed.exchange([]string{a.family + "subscribe", a.name}); err != nil || replies[0].Kind == resp.Error {
		a.leave()
	}
}

func (a *announcer) publish() error {
	message := fmt.Sprint(a.nextID.Add(1))
	if a.oneIn(8) {
		message += strings.Repeat(padding, 100) // A node sends a large one by another path.
	}
	command, arrives := []string{a.family + "publish", a.name, message}, true
	switch a.rng.IntN(8) {
	case 0:
		command = []string{"EVAL", publishOrFail, "1", a.name, command[0], message}
	case 1:
		command, arrives = []string{"EVAL", publishOrFail, "1", a.name, command[0], message, "fail"}, false
	case 2:
		command[0], arrives = map[string]string{"": "spublish", "s": "publish"}[a.family], false
	}
	if _, err := a.insist(a.once("announce", command...)); err != nil || !arrives || a.feed == nil {
		return err
	}
	a.owed = append(a.owed, message)
	return nil
}

// listen takes what is owed, unless the subscription ends. Each PING shows that its node or agent still answers.
func (a *announcer) listen() error {
	for began := time.Now(); len(a.owed) > 0 && a.ctx.Err() == nil; {
		reply, err := a.receive()
		switch words := textsOf(reply); {
		case errors.Is(err, os.ErrDeadlineExceeded) && time.Since(began) > forgottenAfter && a.answersPing():
			return fmt.Errorf("a subscriber of %s was never told of %.30q, nor disconnected", a.name, a.owed)
		case errors.Is(err, os.ErrDeadlineExceeded) && time.Since(began) <= forgottenAfter:
		case err != nil || len(words) != 3:
			a.leave()
		case words[2] == "?": // The agent has confirmed it in an outage.
			a.leave()
		case words[0] != a.family+"message" || words[2] != a.owed[0]:
			return fmt.Errorf("a subscriber of %s heard %.30q, where %.30q were next", a.name, words, a.owed)
		default:
			a.owed = a.owed[1:]
			a.heard.Add(1)
		}
	}
	return nil
}

func (a *announcer) receive() (resp.Value, error) {
	_ = a.feed.SetDeadline(time.Now().Add(patience)) // The read fails too.
	return a.feed.replies.Read()
}

// answersPing leaves a node that has just woken the time to find that it is behind.
func (a *announcer) answersPing() bool {
	replies, err := a.feed.exchange([]string{"PING"})
	if err != nil || len(replies[0].Elems) != 2 {
		return false
	}
	for range 4 {
		if _, err := a.receive(); !errors.Is(err, os.ErrDeadlineExceeded) {
			return false
		}
	}
	return true
}
