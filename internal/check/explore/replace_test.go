package explore

import "testing"

func TestReplacedDisks(t *testing.T) {
	for name, b := range map[string]Bounds{
		"a power cut": {Cuts: 1, Reboots: 2},
		"an old disk": {Cuts: 1, OldDisks: 1},
		"a refill":    {Moves: 1, Reboots: 1},
		"a copy":      {Cuts: 1, Copies: 1},
	} {
		t.Run(name, func(t *testing.T) {
			b.Members, b.Spares, b.Assume = 3, 1, 2
			b.Replacements, b.Rescues, b.Writes, b.Campaigns = 1, 1, 1, 1
			expectSound(t, b)
		})
	}
}
