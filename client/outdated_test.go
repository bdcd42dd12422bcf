package client

import (
	"errors"
	"testing"
)

func TestOnlyANodeThatServesCanCallAQueryMisspelled(t *testing.T) {
	const misspelled = "ERR wrong number of arguments for 'reg.dump' command"
	for floor, want := range map[string]error{"-CLUSTERDOWN x": nil, ":0": ServerError(misspelled)} {
		f := startFakes(t, 2, func(r request) string {
			switch {
			case r.node == 1:
				return ":1"
			case r.args[0] == "REG.FLOOR":
				return floor
			}
			return "-" + misspelled
		})
		f.setOwner(func(int) int { return 0 })
		if _, err := f.dial(t, Config{}).Query(t.Context(), "REG.DUMP", "k", "NEWCUT"); !errors.Is(err, want) {
			t.Errorf("a node that answers a read with %s gave %v", floor, err)
		}
	}
}
