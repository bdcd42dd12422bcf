package cluster

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/release"
)

func TestAFinishOutwaitsAHandOverButNotAnOutage(t *testing.T) {
	for ownerless, want := range map[int]bool{3: true, 1000: false} {
		synctest.Test(t, func(t *testing.T) {
			looks := 0
			st, _ := lookBeforeFinish(t.Context(), func(context.Context) (*Status, error) {
				st := &Status{Cluster: "1", Protocol: int(release.Oldest), Nodes: []status.Node{{Name: "n1", State: status.Down}}}
				if looks, st.Slots.Total = looks+1, 1; looks > ownerless {
					st.Slots.Serving = 1
				}
				return st, nil
			})
			if _, mayFinish := st.NextUpgradeStep(); mayFinish != want {
				t.Errorf("if a slot has no owner at %d looks, the upgrade may be finished: %t", ownerless, mayFinish)
			}
		})
	}
}
