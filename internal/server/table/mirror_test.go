package table

import (
	"bytes"
	"testing"
)

func TestAMirrorOutlastsChangesDraftsAndCompactions(t *testing.T) {
	const count, size = 40_000, 400
	table := &Table{BucketRecords: 8}
	live, aside, key := table.NewSlot(), table.NewSlot(), []byte("k")
	leaf := func(seq uint64) Part {
		return Part{Ballot{1, seq}, append([]byte{LeafKind}, bytes.Repeat([]byte{byte(seq)}, size-1)...)}
	}
	expectFirstState := func(parts func() *Parts) {
		t.Helper()
		for table.Compact(1) {
		}
		for seq := range uint64(count) {
			if data, _ := parts().Get(leaf(seq).ID); !bytes.Equal(data, leaf(seq).Data) {
				t.Fatalf("part %d is %.9q", seq, data)
			}
		}
	}
	for seq := range uint64(count) {
		live.Propose(&Change{Key: key, Head: key, Add: []Part{leaf(seq)}}, When{})
	}
	alone := table.Used()
	aside.Mirror(&Change{Key: key, Head: key}, live.Parts(live.Get(key)), When{})
	if table.Used() > alone+alone/8 || live.Parts(live.Get(key)).Mirrorable() {
		t.Errorf("%d bytes became %d, or a third set could share them", alone, table.Used())
	}
	live.ForkDraft(key)
	for seq := range uint64(count / 2) {
		live.Propose(&Change{Key: key, Head: key, Add: []Part{leaf(count + seq)}, Drop: []Ballot{leaf(2 * seq).ID}}, When{})
	}
	expectFirstState(live.DraftParts)
	if got := aside.Parts(aside.Get(key)).Inherited(); got != count/2*size {
		t.Errorf("the mirror has inherited %d bytes", got)
	}
	live.Clear()
	expectFirstState(func() *Parts { return aside.Parts(aside.Get(key)) })
	if aside.Clear(); table.Used() != 0 || table.Bytes != 0 {
		t.Errorf("an empty table has %+v", table.Usage())
	}
}
