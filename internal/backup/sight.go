package backup

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/regrid/regrid/client"
)

// sight learns whether scans were shown every key, since a plain one leaves out in silence what its user may not read.
// The node that gives a page answers for it, as rights may differ between nodes and may change during a scan.
type sight struct {
	// filtered says that a node may have hidden keys, and untold that one was too old to say.
	filtered, untold atomic.Bool
}

// scan sends a SCAN, and returns what the user may read of its page. The nodes that can tell that can also pack it.
func (s *sight) scan(ctx context.Context, c Querier, args []string) (any, error) {
	if !s.filtered.Load() {
		reply, err := c.Query(ctx, "SCAN", slices.Concat(args, []string{"WITH", "ALL", "WITH", "PACKED"})...)
		switch {
		case errors.Is(err, client.ErrDenied):
			s.filtered.Store(true)
		case errors.Is(err, errSyntax):
			s.untold.Store(true)
		default:
			return reply, err
		}
	}
	return c.Query(ctx, "SCAN", args...)
}

// wasFiltered is nil if that is not known.
func (s *sight) wasFiltered() *bool {
	filtered := s.filtered.Load()
	if !filtered && s.untold.Load() {
		return nil
	}
	return &filtered
}
