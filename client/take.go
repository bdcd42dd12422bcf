package client

import (
	"context"
	"fmt"
	"iter"

	"github.com/regrid/regrid/internal/relay"
)

// Take removes and yields one element after another from the front, and waits whenever there is none. Each goes to
// exactly one of all the loops over the list, and a push wakes few of those. A loop that has waited keeps a connection of its own.
//
// It ends with the first error, as when ctx ends. That is an unknown outcome only if a pop was under way. It does not take WithID.
func (l List) Take(ctx context.Context) iter.Seq2[string, error] {
	return take(ctx, l.collection, func() ([]string, error) { return l.PopFront(ctx, 1) })
}

// TakeTo is Take, but each element goes to the back of the list at another key of the same slot. So one whose taker crashes is not lost.
func (l List) TakeTo(ctx context.Context, key string) iter.Seq2[string, error] {
	return take(ctx, l.collection, func() ([]string, error) {
		element, found, err := l.MoveTo(ctx, key)
		if !found {
			return nil, err
		}
		return []string{element}, nil
	})
}

// TakeMin is as List.Take, with the lowest member first.
func (s SortedSet) TakeMin(ctx context.Context) iter.Seq2[Scored, error] {
	return take(ctx, s.collection, func() ([]Scored, error) { return s.PopMin(ctx, 1) })
}

func take[T any](ctx context.Context, from collection, pop func() ([]T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var err error
		if len(from.options) > 0 {
			err = notApplied(from.key, fmt.Errorf("%w: each pop needs an id of its own", ErrInvalid))
		}
		waits := (&relayClient{client: from.client}).NewPipeline(nil)
		defer waits.Close()
		for err == nil {
			var popped []T
			if popped, err = pop(); err == nil && len(popped) == 0 {
				err = awaitTurn(ctx, waits, from)
			} else if err == nil && !yield(popped[0], nil) {
				return
			}
		}
		yield(*new(T), err)
	}
}

func awaitTurn(ctx context.Context, waits relay.Pipeline, at collection) error {
	turn := []relay.Command{{Words: relay.TurnAt([]string{at.key}, relay.Forever)}}
	waits.Run(ctx, turn, at.client.config.RetryFor+relay.WaitStep)
	switch reply := turn[0].Reply; {
	case ctx.Err() != nil:
		return notApplied(at.key, context.Cause(ctx))
	case turn[0].Served && reply[0] == '-':
		return notApplied(at.key, ServerError(reply[1:len(reply)-len("\r\n")]))
	}
	return nil // If no node answers, the pop will say why.
}
