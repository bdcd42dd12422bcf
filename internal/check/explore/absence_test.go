package explore

import "testing"

// Nodes 4 and 5 are the absent. Node 2 stands for those who stay, and node 4 for the absent.
func TestAbsences(t *testing.T) {
	for name, b := range map[string]Bounds{
		"a note":           {Notes: 2, Noting: "1", Campaigns: 2, Standing: "24", OldDisks: 1, Frail: "3"},
		"its end":          {Noted: "all", Notes: 2, Noting: "1", Writes: 1, Cuts: 2, Campaigns: 1, Standing: "2", OldDisks: 1, Frail: "1"},
		"an old disk":      {Noted: "all", Writes: 1, Campaigns: 2, Standing: "24", OldDisks: 1, Rescues: 1, Frail: "3"},
		"one that is tied": {Noted: "one", Writes: 1, Campaigns: 2, Standing: "24", OldDisks: 1, Frail: "1"},
		"a copy":           {Noted: "all", Campaigns: 2, Standing: "24", OldDisks: 1, Copies: 1, Frail: "13"},
		"a move":           {Noted: "all", Spares: 1, Moves: 1, Writes: 1, Cuts: 2, Campaigns: 1, Standing: "2", OldDisks: 1, Frail: "1"},
		// Only a cut that comes out of turn can leave a member in the joint phase.
		"a joint phase": {Noted: "all", Spares: 1, Moves: 1, Leaving: "5", Preemptions: 1, Writes: 1, Cuts: 2, Remote: "23", Campaigns: 1, Standing: "2", OldDisks: 1, Frail: "1"},
	} {
		t.Run(name, func(t *testing.T) {
			b.Members, b.Assume = 5, 2
			expectSound(t, b)
		})
	}
}

// Node 4 is the absent. Nodes 1 and 2 meet every majority, but so do 3 and 4.
func TestAbsencesAmongFour(t *testing.T) {
	for name, b := range map[string]Bounds{
		"a note":  {Notes: 2, Noting: "1", Campaigns: 2, Standing: "24", OldDisks: 1, Frail: "3"},
		"its end": {Noted: "all", Notes: 2, Noting: "1", Writes: 1, Cuts: 2, Campaigns: 1, Standing: "2", OldDisks: 1, Frail: "1"},
		"copies":  {Noted: "all", Campaigns: 2, Standing: "24", OldDisks: 1, Copies: 1, Frail: "13"},
	} {
		t.Run(name, func(t *testing.T) {
			b.Members, b.Assume = 4, 2
			expectSound(t, b)
		})
	}
}
