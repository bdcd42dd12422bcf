package work

import (
	"errors"
	"testing"
	"time"
)

func TestABurstExcusesNothingOnceItIsOver(t *testing.T) {
	const adds = 3*burstSize + 5
	s, ops := newSource(t, "hot", 1), make([]Op, adds+1)
	for i := range adds {
		s.Next(&ops[i], 0)
		s.Begin(&ops[i], 0)
	}
	if s.burst.spare == 0 {
		t.Fatal("there was no burst")
	}
	if _, err := s.Check(&ops[0], added(1000, adds+1), time.Second); !errors.Is(err, errExtraAdd) {
		t.Errorf("a number above the count of adds: %v", err)
	}
	if _, err := s.Check(&ops[1], added(500, adds), time.Second); err != nil {
		t.Errorf("the highest right number: %v", err)
	}
	s.Next(&ops[adds], 0)
	s.Begin(&ops[adds], 0)
	if _, err := s.Check(&ops[adds], added(499, adds-1), time.Second); !errors.Is(err, errStale) {
		t.Errorf("an older version than a reply had shown: %v", err)
	}
}
