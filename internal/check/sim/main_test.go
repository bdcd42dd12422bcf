package sim

import (
	"testing"

	"github.com/regrid/regrid/internal/pool"
	"github.com/regrid/regrid/internal/server/scratch"
)

// TestMain has the nodes use the pool as those with the least memory do.
func TestMain(m *testing.M) {
	scratch.SetLimit(pool.Least)
	pool.Spoil()
	m.Run()
}
