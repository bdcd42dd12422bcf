package prefetch

import "testing"

func TestAListTakesAnyNumberOfPlacesOfAnySize(t *testing.T) {
	var ahead List
	memory := make([]byte, 4*len(ahead.places))
	for _, list := range []*List{&ahead, nil} {
		for size := range memory {
			AddSlice(list, memory[:size])
			AddSlice(list, []byte(nil))
			AddValue(list, (*[200]byte)(nil))
		}
	}
	AddLine(&ahead, &memory[0])
	if ahead.Fetch(); ahead.count != 0 {
		t.Errorf("%d places are left", ahead.count)
	}
	ahead.Fetch()
}
