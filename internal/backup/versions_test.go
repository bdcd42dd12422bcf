package backup

import (
	"math/rand/v2"
	"testing"

	"github.com/regrid/regrid/internal/op"
)

// Files of any age are imported in any order, each a second or more after the last. The operator gives
// --after only when refused, or when the last import said so.
func TestALaterImportSetsAHigherFloor(t *testing.T) {
	const then, second, day = 1799157600000, 1000, 86400000
	for seed := range uint64(2000) {
		random, now := rand.New(rand.NewPCG(seed, 0)), int64(then)
		files := []int64{0, 5, 900, byClock(now - second), byClock(now + day), now * 1000, op.MaxForcedVersion}[:1+random.IntN(7)]
		var last int64
		var printed *int64
		for range 8 {
			now += []int64{second, day, 400 * day}[random.IntN(3)]
			im := importer{contents: Contents{HighestVersion: files[random.IntN(len(files))]}, writer: &writer{options: ImportOptions{After: printed}}}
			highest, err := im.highest(now)
			if err != nil {
				im.options.After = new(int64)
				if highest, err = im.highest(now); err != nil {
					t.Fatal(err)
				}
			}
			if highest < byClock(now) {
				now = max(now, due(highest)+1)
			}
			floor := floorAbove(highest, now)
			if floor < im.contents.HighestVersion+1<<32 || floor < last+4e6 {
				t.Fatalf("seed %d: a file with version %d gets floor %d, after %d", seed, im.contents.HighestVersion, floor, last)
			}
			if printed = nil; floor > byClock(now) {
				if printed = &floor; im.options.After == nil {
					t.Fatalf("seed %d: floor %d is ahead of the clock, unasked", seed, floor)
				}
			}
			last, files = floor, append(files[:len(files):len(files)], floor+1)
		}
	}
}

// byClock is also the fence of an import that was cut short, which any later one must reach.
func TestNoDateSpoilsTheFloor(t *testing.T) {
	for _, highest := range []int64{0, op.MaxForcedVersion} {
		for _, now := range []int64{0, 1799157600000, 1 << 47} {
			if floor := floorAbove(highest, now); floor < max(highest+1<<32, byClock(now)) || floor > maxVersion || highest < byClock(now) && due(highest) > now+1<<20 {
				t.Errorf("version %d at %d: floor %d", highest, now, floor)
			}
		}
	}
}

func TestAnyAfterThatIsTakenLeavesRoomForTheNextBackup(t *testing.T) {
	const now = 1799157600000
	for after := int64(maxVersion); ; after -= 1 << 40 {
		highest, err := (&importer{writer: &writer{options: ImportOptions{After: &after}}}).highest(now)
		if err != nil {
			continue
		}
		if floor := floorAbove(highest, now); floor > maxVersion-1<<48 || after < op.MaxForcedVersion+1<<48 {
			t.Errorf("the most that --after takes is %d, which gives floor %d", after, floor)
		}
		return
	}
}
