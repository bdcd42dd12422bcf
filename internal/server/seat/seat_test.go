package seat

import (
	"slices"
	"testing"
	"time"
)

type fakeSystem struct {
	used, kept time.Duration
	confined   bool
}

func (f *fakeSystem) processTime() time.Duration { return f.used }
func (f *fakeSystem) confine(part) bool          { f.confined = true; return true }
func (f *fakeSystem) roam(bool)                  {}
func (f *fakeSystem) release()                   { f.confined = false }
func (f *fakeSystem) waited() time.Duration      { return f.kept }

func TestSeatIsKeptOnlyWhileBusyAndNotCrowded(t *testing.T) {
	f, now := new(fakeSystem), time.Now()
	s := &Seat{system: f, lookedAt: now}
	for _, phase := range []struct {
		name           string
		cores, waiting float64
		seated         string // after each look
	}{
		{"light", 0.5, 0, "..."},
		{"busy", 2, 0.1, "SSSS"},
		{"a collection", 4, 0.5, "SS"},
		{"a little less busy", 0.5, 0.1, "SSS"},
		{"crowded", 2, 0.5, "SS....SSS........SSS."},
		{"calm again", 2, 0, "...............SSSS"},
		{"idle", 0.1, 0, ".."},
	} {
		got := ""
		for range phase.seated {
			now = now.Add(lookEvery)
			f.used += time.Duration(phase.cores * float64(lookEvery))
			f.kept += time.Duration(phase.waiting * float64(lookEvery))
			s.look(now)
			got += map[bool]string{true: "S", false: "."}[f.confined]
		}
		if got != phase.seated {
			t.Fatalf("%s: got %s, want %s", phase.name, got, phase.seated)
		}
	}
}

func TestPartsShareNoCPUAndLeaveNoneOut(t *testing.T) {
	for count := 2; count <= 9; count++ {
		cpus := []int{1, 2, 3, 5, 8, 13, 21, 34, 55}[:count]
		var all []int
		for i, s := range Row(4) {
			own := s.part.among(cpus)
			if all = append(all, own...); len(own) == 0 && i < count {
				t.Errorf("seat %d got none of %v", i, cpus)
			}
		}
		if slices.Sort(all); !slices.Equal(all, cpus) {
			t.Errorf("%v were divided into %v", cpus, all)
		}
	}
}
