package keyspace

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// A node that is paused as a scan begins must not hand back the cursor 0, which means the end.
func TestAScanThatIsOutOfTimeStillMovesOn(t *testing.T) {
	empty := &Keyspace{Execute: func(_ context.Context, reqs []*engine.Request) (int, error) {
		for _, req := range reqs {
			req.Reply = append(binary.AppendUvarint(nil, uint64(table.End)), 0)
		}
		return len(reqs), nil
	}}
	sc, err := parseScan([][]byte{[]byte("0")})
	if err != nil {
		t.Fatal(err)
	}
	sc.user = acl.Anyone
	if _, err = sc.run(t.Context(), empty, time.Now().Add(-time.Second)); err != nil || sc.at.cursor() == 0 {
		t.Errorf("the scan has ended without a key: %v", err)
	}
}

func TestDumpsOfTwoPagesOfASlotNeverShareAReply(t *testing.T) {
	const next = 77
	asked := 0
	k := &Keyspace{Execute: func(_ context.Context, reqs []*engine.Request) (int, error) {
		reqs[0].Reply = append(binary.AppendUvarint(nil, []uint64{next, uint64(table.End)}[asked]), 0)
		asked++
		return 1, nil
	}}
	sc := &scan{user: acl.Anyone, pattern: []byte("*"), count: 10, endSlot: 1, detail: engine.ScanDumps}
	if _, err := sc.run(t.Context(), k, time.Now().Add(time.Hour)); err != nil || sc.at.cursor() != next {
		t.Errorf("a slot seems to be of one moment, but is of %d pages: %v", asked, err)
	}
}

func TestAScanThatMatchesSlowlyEndsWithinAPage(t *testing.T) {
	keys := bytes.Fields([]byte("a b c d"))
	stored := func(key []byte) table.Position { return table.PositionOf(append([]byte{engine.UserSpace}, key...)) }
	slices.SortFunc(keys, func(a, b []byte) int { return cmp.Compare(stored(a), stored(b)) })
	sc := &scan{user: acl.Anyone, pattern: []byte("*")}
	sc.take([]engine.ScanPage{{Keys: keys}, {Keys: keys}}, time.Now().Add(-time.Second))
	if want := (position{offset: uint32(stored(keys[1]))}); sc.matched != 1 || sc.at != want {
		t.Errorf("it took %d keys, and goes on at %+v", sc.matched, sc.at)
	}
}

func TestAPageWithKeysFromBeyondItsEndIsNotParted(t *testing.T) {
	keys := bytes.Fields([]byte("a b"))
	slices.SortFunc(keys, func(a, b []byte) int { return cmp.Compare(offsetOf(a), offsetOf(b)) })
	sc := &scan{user: acl.Anyone, pattern: []byte("*")}
	sc.take([]engine.ScanPage{{Keys: keys, More: true, Next: 1}}, time.Now().Add(-time.Second))
	if sc.matched != 2 || sc.at.offset != 1 {
		t.Errorf("it took %d keys, and goes on at %+v", sc.matched, sc.at)
	}
}

func TestHiddenKeysDoNotEndAPage(t *testing.T) {
	users, err := acl.Parse([]string{"user promo on >p ~promo:* +@all"})
	if err != nil {
		t.Fatal(err)
	}
	sc := &scan{user: users[0], pattern: []byte("*"), count: 1, endSlot: 2}
	sc.take([]engine.ScanPage{{Keys: [][]byte{[]byte("lease:1")}}}, time.Now().Add(time.Hour))
	if sc.satisfied() {
		t.Error("a key that the user may not read ended the page, so the cursor shows its slot")
	}
}

func TestAPatternWithATagVisitsOneSlot(t *testing.T) {
	for pattern, want := range map[string]int{"a{b}c*": 1, `\*{b}`: 1, "*{b}": engine.Slots, "{b*}": engine.Slots, "{}{b}*": engine.Slots} {
		asked := 0
		k := &Keyspace{Execute: func(_ context.Context, reqs []*engine.Request) (int, error) {
			for _, req := range reqs {
				if asked++; want == 1 && req.Slot != keyslot.Of([]byte("b")) || string(req.Key[1:]) != pattern {
					t.Errorf("%s: slot %d is asked for %s", pattern, req.Slot, req.Key)
				}
				req.Reply = append(binary.AppendUvarint(nil, uint64(table.End)), 0)
			}
			return len(reqs), nil
		}}
		sc := &scan{user: acl.Anyone, pattern: []byte(pattern), count: 10, endSlot: engine.Slots}
		if _, err := sc.run(t.Context(), k, time.Now().Add(time.Hour)); err != nil || asked != want || sc.at.cursor() != 0 {
			t.Errorf("%s: %d slots were asked, up to %+v: %v", pattern, asked, sc.at, err)
		}
	}
}

// pagedSlots answers for slots of so many pages, of which each has the keys that a function gives. It counts the requests.
func pagedSlots(pages func(slot uint16) uint64, keys func(slot uint16, page uint64) [][]byte, asked *int) *Keyspace {
	return &Keyspace{Execute: func(_ context.Context, reqs []*engine.Request) (int, error) {
		for _, req := range reqs {
			page, _ := binary.Uvarint(req.Op)
			next, listed := page+1, keys(req.Slot, page)
			if next == pages(req.Slot) {
				next = uint64(table.End)
			}
			req.Reply = binary.AppendUvarint(binary.AppendUvarint(nil, next), uint64(len(listed)))
			for _, key := range listed {
				req.Reply = wire.AppendBytes(req.Reply, key)
			}
		}
		*asked += len(reqs)
		return len(reqs), nil
	}}
}

func TestAScanThatFindsNothingAsksForEachPageOnce(t *testing.T) {
	asked := 0
	k := pagedSlots(func(uint16) uint64 { return 3 }, func(uint16, uint64) [][]byte { return nil }, &asked)
	sc := &scan{user: acl.Anyone, pattern: []byte("promo:*"), count: 10, endSlot: 1000}
	if _, err := sc.run(t.Context(), k, time.Now().Add(time.Hour)); err != nil || sc.at.cursor() != 0 || asked != 3000 {
		t.Errorf("%d pages were asked for, up to %+v: %v", asked, sc.at, err)
	}
}

// Runs of empty slots widen the waves, which then meet more keys than may wait or fit in a reply.
func TestPagesThatComeEarlyAreListedInOrder(t *testing.T) {
	const slots = 400
	pages := func(slot uint16) uint64 { return 1 + uint64(slot*7%5) }
	keys := func(slot uint16, page uint64) (keys [][]byte) {
		for i := 0; slot%200 >= 120 && i < 40; i++ {
			keys = append(keys, fmt.Appendf(nil, "%03d %d %1000d", slot, page, i))
		}
		return keys
	}
	var got, want []byte
	for slot := range uint16(slots) {
		for page := range pages(slot) {
			for _, key := range keys(slot, page) {
				want = resp.AppendBulk(want, key)
			}
		}
	}
	k := pagedSlots(pages, keys, new(int))
	for at, more := (position{}), true; more; more = at.cursor() != 0 {
		sc := &scan{at: at, user: acl.Anyone, pattern: []byte("*"), count: maxScanCount, endSlot: slots}
		if _, err := sc.run(t.Context(), k, time.Now().Add(time.Hour)); err != nil {
			t.Fatal(err)
		}
		got, at = append(got, sc.keys...), sc.at
	}
	if !bytes.Equal(got, want) {
		t.Errorf("the scan gives %d bytes of keys, which are not the %d that it should", len(got), len(want))
	}
}
