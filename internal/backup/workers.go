package backup

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// inParallel runs work on everything that produce sends, until the first error.
// The client turns the workers' concurrent calls into pipelined batches.
func inParallel[T any](ctx context.Context, workers int, produce func(context.Context, func(T) error) error, work func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	items := make(chan T, workers)
	group.Go(func() error {
		defer close(items)
		return produce(ctx, func(item T) error {
			select {
			case items <- item:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
	for range workers {
		group.Go(func() error {
			for item := range items {
				if err := work(ctx, item); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// forEach is inParallel for a list.
func forEach[T any](ctx context.Context, workers int, items []T, work func(context.Context, T) error) error {
	return inParallel(ctx, workers, func(_ context.Context, send func(T) error) error {
		for _, item := range items {
			if err := send(item); err != nil {
				return err
			}
		}
		return nil
	}, work)
}
