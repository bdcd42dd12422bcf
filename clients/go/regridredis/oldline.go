package regridredis

import (
	"context"
	"math/rand/v2"
	"strings"
	"time"
)

// Until "regrid upgrade finish" no owner keeps a line. Waiters then race, and share one ticket
// in the line that clients of release 5 keep, so that neither kind starves. See clients/SPEC.md.
const (
	sharedTicket = ".shared."
	courtesy     = 40 * time.Millisecond
	lineSeconds  = 86400
)

// oldLine ignores errors, which cost only fairness.
type oldLine struct {
	Registers
	key string
}

func (r Registers) oldLineOf(lease string) oldLine {
	if strings.ContainsAny(lease, "{}") {
		return oldLine{r, "regrid-line=" + lease}
	}
	return oldLine{r, "regrid-line:{" + lease + "}"}
}

// giveWay pauses if anybody waits, and reports that.
func (l oldLine) giveWay(ctx context.Context) bool {
	line, _ := l.Get(ctx, l.key)
	if line.Version == 0 {
		return false
	}
	if time.Sleep(rand.N(courtesy)); !strings.HasPrefix(line.Value, sharedTicket) {
		time.Sleep(courtesy)
	}
	return true
}

func (l oldLine) moveTicket(ctx context.Context, won bool) {
	line, err := l.Get(ctx, l.key)
	place := strings.Index(line.Value, sharedTicket)
	switch served := max(place, 0) + len(sharedTicket); {
	case err != nil:
	case won && served >= len(line.Value):
		_, _ = l.Delete(ctx, l.key, "IFVER", line.Version)
	case won:
		_, _ = l.Set(ctx, l.key, line.Value[served:], "IFVER", line.Version, "EX", lineSeconds)
	case place < 0:
		_, _ = l.Set(ctx, l.key, line.Value+sharedTicket, "IFVER", line.Version, "EX", lineSeconds)
	}
}
