package register

import (
	"math/rand/v2"
	"testing"
)

func TestLaneTableAgainstMap(t *testing.T) {
	for _, count := range []uint64{3000, 30 * maxSegmentSlots} {
		compareWithMap(t, count)
	}
}

func compareWithMap(t *testing.T, count uint64) {
	var lanes laneTable
	want, random := map[uint64]uint32{}, rand.New(rand.NewPCG(1, 1))
	for range 300_000 {
		lane, pack := random.Uint64N(count)*0xd6e8feb86659fd93, random.Uint32N(2)
		wantPack, wantOK := want[lane]
		gotPack, gotOK := lanes.get(lane)
		if random.IntN(3) == 0 {
			gotPack, gotOK = lanes.swap(lane, pack)
			want[lane] = pack
		} else {
			lanes.remove(lane, pack)
			if wantPack == pack {
				delete(want, lane)
			}
		}
		if gotPack != wantPack || gotOK != wantOK {
			t.Fatalf("lane %d: got %d, %v, want %d, %v", lane, gotPack, gotOK, wantPack, wantOK)
		}
	}
	for _, segment := range lanes.directory {
		if len(segment.slots) > maxSegmentSlots {
			t.Fatalf("a segment has grown to %d slots", len(segment.slots))
		}
	}
}
