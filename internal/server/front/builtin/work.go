package builtin

import (
	"context"
	"log/slog"
)

// Work returns an encoded reply, or an error whose text is the error reply. It runs on
// a goroutine of its own, and must not touch the Client.
type Work func(ctx context.Context) ([]byte, error)

// Refusal is the text of an error reply, prefix included.
type Refusal string

func (r Refusal) Error() string { return string(r) }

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
