package op

import (
	"reflect"
	"testing"
)

func (d *PlainDump) appendDump(dump []byte) []byte {
	dump = AppendText(AppendInt(AppendArray(dump, plainDumpItems), d.Version), Bulk, d.Value)
	return AppendInt(AppendInt(AppendInt(dump, d.MillisLeft), d.Deadline), d.Token)
}

func FuzzNextPacked(f *testing.F) {
	seed := PlainDump{[]byte("key"), []byte("value"), 1 << 40, -1, -1, 7}
	packed, _ := AppendPacked(nil, seed.Key, seed.appendDump(nil))
	if got, rest, ok := NextPacked(packed); !ok || len(rest) > 0 || !reflect.DeepEqual(got, seed) {
		f.Fatalf("got %+v and %q", got, rest)
	}
	f.Add(packed)
	f.Fuzz(func(t *testing.T, packed []byte) {
		d, rest, ok := NextPacked(packed)
		if !ok {
			return
		}
		again, plain := AppendPacked(nil, d.Key, d.appendDump(nil))
		if same, _, _ := NextPacked(again); !plain || len(rest) >= len(packed) || !reflect.DeepEqual(same, d) {
			t.Errorf("%q gives %+v, and then %+v", packed, d, same)
		}
	})
}
