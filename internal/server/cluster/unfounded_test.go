package cluster

import (
	"errors"
	"slices"
	"testing"
)

func TestEveryCallOfTheOperatorsSurvivesANodeWithoutACluster(t *testing.T) {
	n := newStage(t).start("n", "n:1", t.TempDir())
	beforeFounding := []string{"hello", "claim", "claimed", "found", "status"}
	for verb := range n.adminHandlers() {
		if _, err := n.Admin(t.Context(), verb, []byte("null")); !errors.Is(err, errNotFounded) && !slices.Contains(beforeFounding, verb) {
			t.Errorf("%s gives %v", verb, err)
		}
	}
}
