package collection

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"iter"
	"slices"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/script"
	"github.com/regrid/regrid/internal/wire"
)

// Items spell a dump for people: each member, and after it any value or score. There may be
// millions of a few bytes, so they go one by one.

// Items returns all those of a dump.
func Items(kind op.Type, dump []byte) (items [][]byte, err error) {
	err = VisitItems(kind, dump, func(item []byte) { items = append(items, item) })
	return items, err
}

// VisitItems stops at the first fault in a dump.
func VisitItems(kind op.Type, dump []byte, visit func(item []byte)) error {
	_, fault := walkDump(kind, dump, func(e element) {
		if kind == op.SortedSet {
			e.value = script.AppendDouble(nil, readScore(e.value))
		}
		if visit(e.member); hasValues(kind) {
			visit(e.value)
		}
	})
	if fault != 0 {
		return fault
	}
	return nil
}

// DumpOf is the inverse of Items. It refuses whatever Restore would.
func DumpOf(kind op.Type, items [][]byte) (dump []byte, _ error) {
	return AppendDump(nil, kind, slices.Values(items))
}

// AppendDump is DumpOf into an empty buffer.
func AppendDump(dump []byte, kind op.Type, items iter.Seq[[]byte]) ([]byte, error) {
	count := 0
	for item := range items {
		if count++; kind == op.SortedSet && count%2 == 0 {
			score, err := parseScore(item)
			if err != nil {
				return nil, fmt.Errorf("%.60q is no score", item)
			}
			item = appendScore(nil, score)
		}
		dump = wire.AppendBytes(dump, item)
	}
	if count == 0 || hasValues(kind) && count%2 != 0 {
		return nil, fmt.Errorf("a %v cannot have %d items", kind, count)
	}
	members := 0
	if _, fault := walkDump(kind, dump, func(element) { members++ }); fault != 0 {
		return nil, fmt.Errorf("the %v is over the limit of %d bytes, or a member with its value and %d more over that of %d", kind, MaxSize, elementBytes, op.MaxValue)
	}
	if member, twice := repeatedMember(kind, dump, members); twice {
		return nil, fmt.Errorf("the %v has the member %.60q twice", kind, member)
	}
	return dump, nil
}

// repeatedMember takes a valid dump. It sorts a word for each member, which has a hash above its offset.
func repeatedMember(kind op.Type, dump []byte, members int) (_ []byte, found bool) {
	if kind == op.List {
		return nil, false
	}
	words, seed := make([]uint64, 0, members), maphash.MakeSeed()
	for r := wire.NewReader(dump); r.Len() > 0; {
		offset := uint64(len(dump) - r.Len())
		words = append(words, maphash.Bytes(seed, readElement(&r, kind).member)<<32|offset)
	}
	slices.Sort(words)
	memberOf := func(word uint64) []byte {
		r := wire.NewReader(dump[uint32(word):])
		return r.Bytes()
	}
	for i, word := range words {
		for k := i + 1; k < len(words) && words[k]>>32 == word>>32; k++ {
			if bytes.Equal(memberOf(word), memberOf(words[k])) {
				return memberOf(word), true
			}
		}
	}
	return nil, false
}
