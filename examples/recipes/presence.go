package recipes

import (
	"context"

	"github.com/regrid/regrid/client"
)

// Announce writes each fact to a key Beside the lease, all at one moment. They vanish together when the lease ends.
func Announce(ctx context.Context, c *client.Client, online *client.Lease, facts map[string]string) error {
	var batch client.Batch
	for name, value := range facts {
		batch.Set(Beside(online.Key(), name), []byte(value), client.Bound(online.Key(), online.Token()))
	}
	replies, err := c.Commit(ctx, &batch)
	if err == nil && len(replies) > 0 && !replies[0].Applied {
		return client.ErrLeaseLost
	}
	return err
}
