package explore

import "testing"

func TestChangesOfTheReplicas(t *testing.T) {
	for name, b := range map[string]Bounds{
		"a growth":                {Members: 3, Spares: 2, Resizes: 1, Writes: 1, Campaigns: 1, Cuts: 1, OldVolumes: 2},
		"a growth after a loss":   {Members: 3, Spares: 3, Resizes: 1, Writes: 1, Campaigns: 1, LostNodes: 1, Rescues: 1, OldVolumes: 2},
		"a takeover in a growth":  {Members: 3, Spares: 2, Resizes: 1, Writes: 1, Campaigns: 1, Preemptions: 1, Cuts: 1},
		"two members, then five":  {Members: 3, Spares: 2, AnySize: true, Moves: 1, Resizes: 1, Writes: 1, Campaigns: 1, OldVolumes: 2},
		"a shrinking":             {Members: 5, Resizes: 1, Writes: 1, Campaigns: 1, Cuts: 1, OldVolumes: 1},
		"a growth and a way back": {Members: 3, Spares: 2, Resizes: 2, Writes: 1, Campaigns: 1, Cuts: 1, OldVolumes: 1},
	} {
		t.Run(name, func(t *testing.T) {
			b.Assume = 2
			expectSound(t, b)
		})
	}
}
