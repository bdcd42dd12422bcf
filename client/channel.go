package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
)

// ErrMissed ends a Subscription that has not got some message: it was too far behind, or out of touch for longer than its channel keeps them.
var ErrMissed = errors.New("messages of the channel were missed")

var (
	errIsChannel = fmt.Errorf("%w: the name is that of a channel, so use Subscribe", ErrInvalid)
	errIsKey     = fmt.Errorf(`%w: the name is that of a key; see "regrid configure --channels"`, ErrInvalid)
)

// Publish sends a message to a channel's subscribers, at most once. It reports false if there has been none for a minute.
// The name must have a prefix that was given to "regrid configure --channels". It takes WithID.
func (c *Client) Publish(ctx context.Context, channel string, message []byte, options ...Option) (heard bool, _ error) {
	reply, err := do(ctx, c, newCall(once, channel).word("PUBLISH").word(channel).word(string(message)).withIDOnly(options), decodeAny)
	return reply == int64(1), err
}

// Subscription gets the messages of a channel. It is not safe for concurrent use.
type Subscription struct{ watcher *watcher }

// Subscribe returns once a node has confirmed it. The Subscription then gets each message that is published, once and in
// order, through any failover, or else fails. It shares the connection of the Client's watches, and needs Close.
func (c *Client) Subscribe(ctx context.Context, channel string) (*Subscription, error) {
	s := &Subscription{c.newWatcher()}
	err := s.watcher.start(ctx, []string{channel})
	if err == nil {
		err = s.watcher.await(ctx, func() (bool, error) {
			if s.watcher.interests[0].fresh {
				return false, notApplied(channel, errIsKey)
			}
			return s.watcher.interests[0].listens(), nil
		})
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Next waits for the next message. After ctx has ended it may be called again. Any other error is final:
// ErrMissed, or that no node has served the channel for Config.RetryFor.
func (s *Subscription) Next(ctx context.Context) (message []byte, err error) {
	if s.watcher.interests == nil {
		return nil, ErrClosed
	}
	in := s.watcher.interests[0]
	err = s.watcher.await(ctx, func() (bool, error) {
		for in.messages.Len() > 0 {
			if m := in.takeMessage(); !m.sharded {
				message = m.data
				return true, nil
			}
		}
		if in.lost {
			return false, notApplied(in.key, ErrMissed)
		}
		return false, nil
	})
	return bytes.Clone(message), err
}

// Close ends the Subscription. It may be called again.
func (s *Subscription) Close() {
	s.watcher.stop()
	s.watcher.interests = nil
}
