package front

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// fakeKeys answers scans with pages of three keys, and takes any write for a delete.
type fakeKeys struct {
	slots    map[uint16][]string
	deleted  map[string]bool
	downSlot int
}

// newKeyspace has 200 scattered keys, and 20 that share a slot.
func newKeyspace(r *rig) (k *fakeKeys, keys []string) {
	k = &fakeKeys{slots: map[uint16][]string{}, deleted: map[string]bool{}, downSlot: -1}
	for i := range 220 {
		key := fmt.Sprint("key", i)
		if i >= 200 {
			key = fmt.Sprint("{tag}", i)
		}
		slot := keyslot.Of([]byte(key))
		k.slots[slot], keys = append(k.slots[slot], key), append(keys, key)
	}
	r.answerWith(k.answer)
	return k, slices.Sorted(slices.Values(keys))
}

func (k *fakeKeys) answer(req *engine.Request) {
	switch {
	case int(req.Slot) == k.downSlot:
		req.Status = engine.Unavailable
	case req.Kind == engine.Scan:
		from, _ := binary.Uvarint(req.Op)
		page, next := k.slots[req.Slot][from:], uint64(table.End)
		if len(page) > 3 {
			page, next = page[:3], from+3
		}
		req.Reply = binary.AppendUvarint(binary.AppendUvarint(req.Reply, next), uint64(len(page)))
		if engine.ScanDetail(req.Op[len(req.Op)-1]) == engine.ScanCount {
			page = nil
		}
		for _, key := range page {
			req.Reply = wire.AppendBytes(req.Reply, []byte(key))
		}
	default:
		k.deleted[string(req.Key[1:])] = true
		req.Reply = op.AppendInt(req.Reply, 1)
	}
}

// scanFrom scans to the end, or to the first error.
func (c *testClient) scanFrom(cursor, options string) (keys []string, stoppedAt string) {
	for {
		reply := c.do("SCAN " + cursor + " " + options)
		if reply.Err() != nil {
			return keys, cursor
		}
		for _, key := range reply.Elems[1].Elems {
			keys = append(keys, string(key.Bytes))
		}
		cursor = string(reply.Elems[0].Bytes)
		if cursor == "0" {
			return keys, cursor
		}
	}
}

func expectKeys(t *testing.T, got, want []string) {
	t.Helper()
	slices.Sort(got)
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestScanListsEachKeyOnce(t *testing.T) {
	r := startRig(t, Config{})
	_, all := newKeyspace(r)
	c := r.dial()
	for options, want := range map[string][]string{
		"": all, "COUNT 1": all, "COUNT 1000000 TYPE string": all, "MATCH {*": all[200:], "TYPE list": nil,
	} {
		got, _ := c.scanFrom("0", options)
		expectKeys(t, got, want)
	}
	low, _ := c.scanFrom("0", "ENDSLOT 9000")
	high, _ := c.scanFrom(fmt.Sprint(int64(9000)<<32), "")
	expectKeys(t, append(low, high...), all)
	c.converse(`
		DBSIZE              -> 220
		SCAN -1             -> -ERR invalid cursor
		SCAN 70368744177664 -> -ERR invalid cursor
		SCAN 0 COUNT 0      -> -ERR syntax error
		SCAN 0 MATCH        -> -ERR syntax error`)
}

func TestScanStopsAtASlotThatIsDown(t *testing.T) {
	r := startRig(t, Config{AllowFlush: true})
	k, all := newKeyspace(r)
	r.locked(func() { k.downSlot = 9000 })
	c := r.dial()
	before, cursor := c.scanFrom("0", "COUNT 1000")
	if cursor != fmt.Sprint(int64(9000)<<32) {
		t.Fatalf("stopped at %s", cursor)
	}
	c.converse("DBSIZE -> -ERR CLUSTERDOWN ...\nFLUSHALL -> -UNKNOWN the flush stopped...")
	r.locked(func() { k.downSlot = -1 })
	after, _ := c.scanFrom(cursor, "")
	expectKeys(t, append(before, after...), all)
}

func TestFlushDeletesEveryKey(t *testing.T) {
	r := startRig(t, Config{AllowFlush: true})
	k, all := newKeyspace(r)
	r.dial().converse("FLUSHDB NOW -> -ERR syntax error\nFLUSHALL SYNC -> OK")
	r.locked(func() { expectKeys(t, slices.Collect(maps.Keys(k.deleted)), all) })
}

func TestJobWaitsForEarlierCommands(t *testing.T) {
	r := startRig(t, Config{})
	newKeyspace(r)
	r.hold()
	c := r.dial()
	c.sendRaw("DEL a\r\nDBSIZE\r\nDEL b\r\n")
	r.awaitHeld(1)
	r.dial().converse("INFO nothing -> \"\"")
	if n := r.heldCount(); n != 1 {
		t.Errorf("%d requests have started", n)
	}
	r.release()
	c.expect("1", "220", "1")
}
