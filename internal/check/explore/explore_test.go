package explore

import (
	"context"
	"errors"
	"runtime/debug"
	"testing"
)

// These worlds take a few seconds each. Package mistakes shows that they notice a broken rule.
var smallWorlds = map[string]Bounds{
	"any order":           {AnyOrder: true, SlowDisks: true, Writes: 1, Campaigns: 1, Crashes: 1},
	"a duel":              {Preemptions: 2, Writes: 1, Campaigns: 2, Cuts: 1},
	"a forgotten match":   {Preemptions: 2, Campaigns: 2, OldDisks: 1},
	"a copy":              {Preemptions: 1, Campaigns: 2, Copies: 1, Reboots: 1, Cuts: 1},
	"a former member":     {Spares: 1, Moves: 1, Writes: 1, Campaigns: 1, Rescues: 1, Cuts: 1, LostNodes: 1, OldDisks: 1},
	"a permit":            {Spares: 1, Moves: 1, Vacatings: 1, Writes: 1, Campaigns: 1, Rescues: 1, Cuts: 1, EmptyDisks: 1, OldDisks: 1},
	"empty disks":         {Writes: 1, Campaigns: 2, Rescues: 1, Cuts: 1, EmptyDisks: 2},
	"a late permit":       {Campaigns: 1, Rescues: 1, Copies: 1, Reconnections: 1, Cuts: 1, Writes: 1},
	"an old permit":       {Campaigns: 1, Rescues: 1, Copies: 1, Reboots: 1, Reconnections: 1, Cuts: 1, Writes: 1},
	"an erased past":      {NoPasts: true, Campaigns: 1, Rescues: 1, Copies: 1, Reboots: 1, Reconnections: 1, Cuts: 1, Writes: 1},
	"a removal":           {Preemptions: 1, Writes: 2, Tidyings: 3, Campaigns: 1, Cuts: 1, Strays: 1},
	"a full disk":         {Full: 1, Writes: 1, Campaigns: 2, Copies: 1, Reboots: 1, Cuts: 1},
	"a recovery":          {Spares: 1, Moves: 1, Campaigns: 2, Rescues: 1, Cuts: 1, LostNodes: 2},
	"a torn copy":         {LongCopies: true, Pairs: "a", Preemptions: 1, Writes: 1, Tidyings: 3, Campaigns: 1, Rescues: 2, Cuts: 1, Reconnections: 1, LostNodes: 2},
	"a tear and a doubt":  {Staged: true, Doubts: true, Pairs: "a", Preemptions: 1, Writes: 1, Tidyings: 3, Campaigns: 1, Rescues: 1, Cuts: 1, Reconnections: 1, LostNodes: 1, OldDisks: 1},
	"an original":         {Campaigns: 2, Rescues: 1, Copies: 1, Reconnections: 1, Cuts: 1, Writes: 1},
	"a permit and a move": {Spares: 1, Moves: 1, Copies: 1, Rescues: 1, Campaigns: 1, Writes: 1, Cuts: 1},
	"a smaller past":      {AnySize: true, Moves: 2, Writes: 1, Campaigns: 1, OldDisks: 1},
	"a doubt":             {Doubts: true, Preemptions: 1, Writes: 1, Campaigns: 1, Rescues: 1, Cuts: 1, OldDisks: 1},
	"two doubts":          {Doubts: true, Writes: 1, Campaigns: 1, Rescues: 1, Cuts: 1, OldDisks: 2, EmptyDisks: 1},
	"two registers":       {Pairs: "a", Preemptions: 1, Writes: 2, Campaigns: 2, Cuts: 1},
	"inline undos":        {Pairs: "ab", Inline: true, Preemptions: 1, Writes: 2, Tidyings: 2, Campaigns: 1, Cuts: 1},
	"undos that go":       {Pairs: "ab", Preemptions: 1, Writes: 2, Tidyings: 2, Campaigns: 1, Strays: 1},
	"polls":               {Preemptions: 1, Reads: 3, Campaigns: 1, Crashes: 1, Reconnections: 1, Cuts: 1},
	"late polls":          {Preemptions: 2, Reads: 3, Campaigns: 1, Strays: 2},
	"polls in any order":  {AnyOrder: true, Reads: 2, Campaigns: 1},
	"polls and a move":    {Spares: 1, Moves: 1, Reads: 2, Campaigns: 1, Reboots: 1, Reconnections: 1, Cuts: 1},

	"shedding":              {Crowded: 3, Preemptions: 1, Writes: 2, Campaigns: 1, Cuts: 2, Reconnections: 1},
	"shedding and faults":   {Crowded: 1, Preemptions: 1, Writes: 2, Campaigns: 1, Cuts: 1, Reconnections: 1, Crashes: 1, EmptyDisks: 1, Faults: 2},
	"shedding and strays":   {Crowded: 1, Preemptions: 1, Writes: 2, Campaigns: 1, Cuts: 2, Reconnections: 1, Strays: 1},
	"shedding and vouching": {Crowded: 1, Preemptions: 1, Vouchings: 1, Writes: 2, Campaigns: 1, Cuts: 1, Reconnections: 1},
	"drafts in memory":      {Crowded: 3, AtOnce: true, Preemptions: 1, Writes: 2, Campaigns: 1, Cuts: 1, Reconnections: 1, Crashes: 1},
	"a disk at its brim":    {AtBrim: 1, Reconnections: 1, Preemptions: 1, Writes: 2, Campaigns: 1, Cuts: 1},
	"a reserve at the brim": {AtBrim: 1, Reserve: true, Reconnections: 1, Preemptions: 1, Writes: 2, Tidyings: 1, Campaigns: 1, Cuts: 1},

	"vouching":              {LongCopies: true, Vouchings: 2, Writes: 2, Tidyings: 1, Campaigns: 2, Cuts: 2},
	"vouching out of turn":  {Preemptions: 2, Vouchings: 1, Writes: 2, Campaigns: 1, Cuts: 1, Reconnections: 1},
	"vouching and a move":   {LongCopies: true, Vouchings: 1, Spares: 1, Moves: 1, Writes: 1, Campaigns: 2, Cuts: 1},
	"vouching and removals": {LongCopies: true, Vouchings: 1, Writes: 2, Tidyings: 3, Campaigns: 1, Cuts: 1, Reconnections: 1},
	"vouching and pairs":    {LongCopies: true, Pairs: "a", Preemptions: 1, Vouchings: 1, Writes: 2, Campaigns: 2, Cuts: 1},
	"vouching and a copy":   {LongCopies: true, Vouchings: 1, Writes: 1, Campaigns: 2, Copies: 1, Cuts: 1},
}

func TestSmallWorlds(t *testing.T) {
	for name, b := range smallWorlds {
		t.Run(name, func(t *testing.T) {
			b.Members, b.Assume = 3, 1
			expectSound(t, b)
		})
	}
}

func expectSound(t *testing.T, b Bounds) {
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	totals, err := Search(t.Context(), b)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%+v", totals)
	if totals.Takeovers < 1000 {
		t.Error("the search shows little")
	}
}

// If a fingerprint missed something that matters, what follows a state would depend on the
// path that reached it first, and so on the workers' timing.
func TestTheStatesAreTheSameEachTime(t *testing.T) {
	b := Bounds{Members: 3, Assume: 1, Preemptions: 1, Writes: 1, Campaigns: 2}
	first, err := Search(t.Context(), b)
	second, again := Search(t.Context(), b)
	if first != second || err != nil || again != nil {
		t.Errorf("one search gives %+v, %v, and the next %+v, %v", first, err, second, again)
	}
}

func TestASearchThatIsCutShortSaysSo(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Search(ctx, Bounds{Members: 5, AnyOrder: true, Campaigns: 6}); !errors.Is(err, context.Canceled) {
		t.Errorf("it ends with %v", err)
	}
}
