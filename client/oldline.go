package client

import (
	"bytes"
	"context"
	"math/rand/v2"
	"time"

	"github.com/regrid/regrid/internal/lines"
)

// Until "regrid upgrade finish" no owner keeps a line. Waiters then race, and share one ticket
// in the line that clients of release 5 keep, so that neither kind starves. See clients/SPEC.md.
const (
	sharedTicket = ".shared."
	courtesy     = 40 * time.Millisecond
)

// askWithoutPlace ignores the line's errors, which cost only fairness.
func (w *waiter) askWithoutPlace(ctx context.Context) (grant, error) {
	line, _ := w.client.Get(ctx, lines.PlainOf(w.key))
	if line.Exists() {
		pause := rand.N(courtesy)
		if !bytes.HasPrefix(line.Data, []byte(sharedTicket)) {
			pause += courtesy
		}
		_ = w.client.pause(ctx, pause)
	}
	g, err := w.send(ctx, w.command())
	if err == nil && (line.Exists() || !g.Applied) {
		w.moveSharedTicket(ctx, g.Applied)
	}
	return g, err
}

func (w *waiter) moveSharedTicket(ctx context.Context, won bool) {
	c, key := w.client, lines.PlainOf(w.key)
	line, err := c.Get(ctx, key)
	place := bytes.Index(line.Data, []byte(sharedTicket))
	switch served := max(place, 0) + lines.TicketSize; {
	case err != nil:
	case won && served >= len(line.Data):
		_, _ = c.Delete(ctx, key, IfVersion(line.Version))
	case won:
		_, _ = c.Set(ctx, key, line.Data[served:], IfVersion(line.Version), TTL(lines.Lifetime))
	case place < 0:
		_, _ = c.Set(ctx, key, append(line.Data, sharedTicket...), IfVersion(line.Version), TTL(lines.Lifetime))
	}
}
