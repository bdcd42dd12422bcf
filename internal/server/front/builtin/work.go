package builtin

import (
	"context"
	"log/slog"
	"time"
)

// Work returns an encoded reply, or an error whose text is the error reply. It runs on
// a goroutine of its own, and must not touch the Client.
type Work func(ctx context.Context) ([]byte, error)

// Refusal is the text of an error reply, prefix included.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// Parting is a Refusal after which the connection ends. Its later commands do not run.
type Parting string

func (p Parting) Error() string { return string(p) }

// TurnWait is how long work waits for its turn. It then gets TRYAGAIN.
const TurnWait = 500 * time.Millisecond

// Turns lets as much work run at once as it has capacity.
type Turns chan struct{}

// Limit makes w take its turn.
func (t Turns) Limit(w Work) Work {
	return func(ctx context.Context) ([]byte, error) {
		select {
		case t <- struct{}{}:
			defer func() { <-t }()
			return w(ctx)
		case <-time.After(TurnWait):
			return nil, Refusal(ErrOverloaded)
		}
	}
}

// Logged has an admin's act written to the log before it starts, and again if it fails.
func Logged(log *slog.Logger, c Client, act string, w Work) Work {
	log = log.With("act", act, "user", c.User().Name(), "client", c.Addr().String())
	return func(ctx context.Context) ([]byte, error) {
		log.Info("an admin acts")
		reply, err := w(ctx)
		if err != nil {
			log.Info("an admin's act failed", "error", err)
		}
		return reply, err
	}
}
