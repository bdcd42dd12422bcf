package register

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

const largeSize = 64 << 10

// document is a large value as an application might keep it.
type document struct {
	random *rand.Rand
	fields []string
	// layout formats one field.
	layout string
}

func newDocument(layout string) *document {
	d := &document{random: rand.New(rand.NewPCG(1, 2)), layout: layout}
	for size := 0; size < largeSize; size += len(fmt.Sprintf(layout, len(d.fields), 100)) {
		d.fields = append(d.fields, fmt.Sprintf(layout, len(d.fields), 100+d.random.IntN(900)))
	}
	return d
}

// edit changes some fields to numbers of any length.
func (d *document) edit(fields int) string {
	for range fields {
		i := d.random.IntN(len(d.fields))
		d.fields[i] = fmt.Sprintf(d.layout, i, d.random.IntN(1000)>>d.random.IntN(10))
	}
	return strings.Join(d.fields, "")
}

const (
	fixedLayout = `{"zone":%5d,"surge":%4d,"open":true},`
	freeLayout  = `{"zone":%d,"surge":%d,"open":true},`
)

// The averages include the new bases that fold the splices.
func TestSmallEditsMakeSmallChanges(t *testing.T) {
	for _, test := range []struct {
		name, layout  string
		fields, limit int
	}{
		{"one field", fixedLayout, 1, 120},
		{"one resized field", freeLayout, 1, 170},
		{"five fields", fixedLayout, 5, 180},
		{"five resized fields", freeLayout, 5, 400},
	} {
		const edits = 2000
		o, d, total := newOwner(t), newDocument(test.layout), 0
		o.do("SET", "k", d.edit(0))
		for range edits {
			o.pass(time.Millisecond)
			o.do("ONCE", o.id("editor"), "REG.SET", "k", d.edit(test.fields))
			total += o.sent
		}
		o.failOver()
		o.check(test.name, o.do("GET", "k"), fmt.Sprintf("%q", d.edit(0)))
		t.Logf("%s: %d bytes an edit", test.name, total/edits)
		if total/edits > test.limit || o.stored().Parts.Bytes() > 2*largeSize {
			t.Errorf("%s: %d bytes an edit, and %d held", test.name, total/edits, o.stored().Parts.Bytes())
		}
	}
}

func TestOnlyTheLastValueOfARoundTravels(t *testing.T) {
	o, d := newOwner(t), newDocument(fixedLayout)
	o.do("SET", "k", d.edit(0))
	o.open()
	o.apply("SET", "k", strings.Repeat("x", largeSize))
	o.apply("SET", "k", d.edit(1))
	o.apply("APPEND", "k", "more")
	o.seal()
	if o.sent > 80 {
		t.Fatalf("the change has %d bytes", o.sent)
	}
}

func TestShorterValueFreesItsBase(t *testing.T) {
	o, text := newOwner(t), newDocument(fixedLayout).edit(0)
	o.do("SET", "k", text)
	o.do("SET", "k", text[:1000])
	if o.stored().Parts.Bytes() > 2000 {
		t.Fatalf("%d bytes are held", o.stored().Parts.Bytes())
	}
}

func TestMissingPartIsAnError(t *testing.T) {
	o := newOwner(t)
	o.expect(`SETRANGE k 1999 x -> 2000`)
	s := o.stored()
	s.Parts = nil
	o.register.Open(s, o.env)
	o.check("read", o.apply("GET", "k"), "-DAMAGED")
}

func FuzzDiff(f *testing.F) {
	f.Add([]byte("0123456789abcdefg"), []byte("new"), uint16(40), uint16(3), uint16(200))
	f.Add([]byte{0}, []byte{1}, uint16(0), uint16(1), uint16(999))
	f.Fuzz(func(t *testing.T, unit, insert []byte, first, remove, second uint16) {
		old := bytes.Repeat(unit, 1+2000/(len(unit)+1))
		next := slices.Clone(old)
		for _, place := range []uint16{first, second} {
			at := int(place) % (len(next) + 1)
			next = slices.Replace(next, at, min(at+int(remove), len(next)), insert...)
		}
		var d differ
		if edits, _, ok := d.diff(old, next, len(next)); ok && !bytes.Equal(applyEdits(old, edits), next) {
			t.Fatal("the edits do not lead to the new value")
		}
	})
}

func TestClosedCopyKeepsNoLargeValue(t *testing.T) {
	o := newOwner(t)
	o.expect(`SETRANGE k 100000 x -> 100001`, `SETRANGE k 5 y -> 100001`, `SETRANGE k 9 z -> 100001`)
	for _, command := range []string{`STRLEN k -> 100001`, `APPEND k w -> 100002`} {
		o.expect(command)
		r := &o.register
		r.Close()
		if kept := cap(r.buffer) + cap(r.undo) + cap(r.value) + cap(r.sealedValue); kept > ownedBytes {
			t.Errorf("after %s, %d bytes are kept", command, kept)
		}
	}
}

func TestAValueOfAKilobyteIsInTheHeadUntilItIsEdited(t *testing.T) {
	for _, edit := range [][]string{{"SETRANGE", "k", "500", "edit"}, {"EXPIRE", "k", "100"}, {"SETBIT", "k", "9", "1"}} {
		o := newOwner(t)
		for _, fill := range []string{"a", "b"} {
			value := strings.Repeat(fill, maxRewritten)
			o.do("ONCE", o.id(fill), "SET", "k", value)
			o.pass(2 * window)
			o.tidy()
			if parts := o.stored().Parts.Len(); parts != 0 {
				t.Errorf("a new value has %d parts", parts)
			}
			o.check("a new value", o.do("GET", "k"), `"`+value+`"`)
			o.do(edit...)
			edited := o.do("GET", "k")
			o.failOver()
			o.do(edit...)
			if o.sent > 100 {
				t.Errorf("%s sends %d bytes the second time", edit[0], o.sent)
			}
			o.check("an edited value", o.do("GET", "k"), edited)
		}
	}
}
