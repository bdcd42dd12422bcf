package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/server/store"
	"github.com/regrid/regrid/internal/server/table"
)

// reload commits the payloads to a new file, and loads that with so much room.
func reload(t *testing.T, payloads [][]byte, room int) (engine.Stats, error) {
	open := func(dir store.Dir) *store.Disk {
		disk, err := store.OpenDir(dir)
		if err != nil {
			t.Fatal(err)
		}
		return disk
	}
	dir := store.Dir{Path: t.TempDir(), Node: 1}
	disk := open(dir)
	err := disk.Load(nil)
	for _, payload := range payloads {
		err = errors.Join(err, disk.Commit(payload, 1))
	}
	if err := errors.Join(err, disk.Close()); err != nil {
		t.Fatal(err)
	}
	disk = open(dir)
	defer disk.Close()
	core := shard.New(engine.Config{ID: 1, Incarnation: 1, Run: 1, Layout: shard.LayoutFor(4)})
	err = loadCore(disk, core, room)
	return core.Stats(), err
}

// Each state has its own number of receipts, so their sum shows whether the last of each key has won.
func TestALoadKeepsTheOrderOfEachSlotHoweverItIsBatched(t *testing.T) {
	const commits, each, keys, recordChange = 40, 500, 3000, 1
	random, last := rand.New(rand.NewPCG(1, 2)), map[int]uint32{}
	payloads := make([][]byte, commits)
	for serial := range uint32(commits * each) {
		key, ballot := random.IntN(keys), table.Ballot{Epoch: 1, Seq: uint64(serial + 1)}
		c := table.Change{Key: fmt.Append(nil, "u", key), Ballot: ballot, FirstBallot: ballot, Head: make([]byte, random.IntN(300)), Receipts: serial}
		payload := &payloads[serial/each]
		*payload, last[key] = c.Append(binary.AppendUvarint(append(*payload, recordChange), uint64(key*37%engine.Slots))), serial
	}
	var want int64
	for _, receipts := range last {
		want += int64(receipts)
	}
	for _, room := range []int{1, 2 << 20, 64 << 20} {
		if got, err := reload(t, payloads, room); err != nil || got.Records != int64(len(last)) || got.Receipts != want {
			t.Errorf("with room for %d bytes: %d records with %d receipts, want %d with %d; %v", room, got.Records, got.Receipts, len(last), want, err)
		}
	}
	// The first is found as the records are sorted, and the second, which has no key, as they are loaded.
	for _, bad := range [][]byte{{0xff}, {recordChange, 0, 0, 0, 1, 1, 0, 0, 0}} {
		for _, damaged := range [][][]byte{{bad}, append([][]byte{bad}, payloads...)} {
			if _, err := reload(t, damaged, 1); !errors.Is(err, store.ErrDamaged) {
				t.Errorf("%d commits that begin with %x give %v", len(damaged), bad, err)
			}
		}
	}
}
