package tearing

import (
	"flag"
	"fmt"
	"testing"
)

var deep = flag.Bool("deep", false, "search the larger bounds")

func TestSoundRules(t *testing.T) {
	worlds := []Bounds{{Keys: 2, Operations: 2, Takeovers: 3, Tidyings: 3}, {Keys: 3, Operations: 2, Takeovers: 2, Tidyings: 2}}
	if *deep {
		worlds = []Bounds{
			{Keys: 3, Operations: 3, Takeovers: 2, Tidyings: 2},
			{Keys: 2, Operations: 3, Takeovers: 3, Tidyings: 3},
			{Keys: 2, Operations: 4, Takeovers: 2, Tidyings: 1},
			{Keys: 3, Operations: 2, Takeovers: 4, Tidyings: 3},
			{Keys: 3, Operations: 3, Takeovers: 3, Tidyings: 1},
		}
	}
	for _, b := range worlds {
		for _, design := range []Design{Counts, Register} {
			b := b
			b.Design = design
			t.Run(fmt.Sprintf("%+v", b), func(t *testing.T) {
				t.Parallel()
				states, err := Search(b)
				if err != nil {
					t.Fatal(err)
				}
				t.Log(states, "states")
			})
		}
	}
}

func TestWeakerRulesFail(t *testing.T) {
	for name, b := range map[string]Bounds{
		"each key by itself":                  {Mistake: NoBundles, Keys: 2, Operations: 1, Takeovers: 1},
		"a register that waits for no write":  {Design: Register, Mistake: BuildsOnUnchosenWrite, Keys: 2, Operations: 2, Takeovers: 1},
		"a register that waits for no sweep":  {Design: Register, Mistake: WritesWithTheSweep, Keys: 2, Operations: 2, Takeovers: 2},
		"an undo that goes by a torn piece":   {Design: Counts, Mistake: UndoGoesByUnchosenManifest, Keys: 2, Operations: 2, Takeovers: 2, Tidyings: 1},
		"a bundle settled before a take-back": {Design: Counts, Mistake: InheritedIsChosenBySweep, Keys: 2, Operations: 2, Takeovers: 2, Tidyings: 1},
		"a later write without an undo":       {Design: Counts, Mistake: NoUndoForLaterWrite, Keys: 2, Operations: 2, Takeovers: 1},
		"a key that is read and is no piece":  {Design: Counts, Mistake: ReadKeyIsNoPiece, Keys: 2, Operations: 2, Takeovers: 1},
	} {
		t.Run(name, func(t *testing.T) {
			states, err := Search(b)
			if err == nil {
				t.Fatal("no fault in", states, "states")
			}
			t.Log(err)
		})
	}
}
