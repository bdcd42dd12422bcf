package load

import (
	"testing"
	"time"
)

func TestOverlappingCutsExcuseOnlyARoundThatWasPossible(t *testing.T) {
	mute, deaf, both := Ways{Mute: true}, Ways{Deaf: true}, Ways{Mute: true, Deaf: true}
	shared := Ways{Mute: true, Shared: true}
	for _, first := range []Ways{mute, deaf, both, shared} {
		for _, second := range []Ways{mute, deaf, both, shared} {
			l := New(Config{})
			e := l.Add("unused", "unused")
			tick := func() time.Duration {
				time.Sleep(time.Microsecond)
				defer time.Sleep(time.Microsecond)
				return l.Now()
			}
			endFirst := l.Cut(e, first)
			early := tick()
			endSecond := l.Cut(e, second)
			late := tick()
			endFirst()
			if possible := (first == deaf || first == shared) && !second.Deaf; e.mustRefuse(early, tick()) == possible {
				t.Errorf("%+v and then %+v: a command from before the second is misjudged", first, second)
			}
			if !e.mustRefuse(late, tick()) {
				t.Errorf("%+v and then %+v: a command from within the second is excused", first, second)
			}
			endSecond()
			if e.mustRefuse(late, tick()) {
				t.Errorf("%+v and then %+v: a result after both is a breach", first, second)
			}
		}
	}
}
