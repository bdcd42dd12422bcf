package e2e

import (
	"testing"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/check/local"
)

func TestAShiftsQuotaWritesNoKeyButItsOwn(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), dialClient(t, found(t, local.Options{Nodes: 1}))
	same(t, got(c.QuotaUntil("shift:{17}", 600, time.Now().Add(time.Hour)).Take(ctx, 600)), client.Usage{Applied: true, Used: 600})
	same(t, got(c.Query(ctx, "DBSIZE")), int64(1))
}
