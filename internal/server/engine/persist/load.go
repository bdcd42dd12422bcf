package persist

import (
	"cmp"
	"maps"

	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// This file reads the disk at start-up. Every error means that it is damaged.

// groupSize is how many records are read ahead, so that their cache misses overlap.
const groupSize = 32

type loader struct {
	node *paxos.Node
	// offsets has the size of the commits before each that was loaded, and carried each
	// slot's last turn.
	offsets []int64
	carried map[uint16]uint64
	group   []paxos.Record
	targets []table.Target
}

// Load takes in the payload of a commit that is kept on disk. Call it, or else Deal,
// for each, oldest first.
func (d *Disk) Load(payload []byte) error {
	d.count(payload)
	return d.LoadHand(payload)
}

func (d *Disk) count(payload []byte) {
	d.loader.offsets = append(d.loader.offsets, d.carrier.written)
	d.carrier.written += d.carrier.onDisk(len(payload))
}

// Deal is Load for a caller with several processors. It appends each record to one of
// the hands, always the same for a slot. Each hand is for LoadHand of another Disk.
func (d *Disk) Deal(payload []byte, hands [][]byte) error {
	d.count(payload)
	var record paxos.Record
	r := wire.NewReader(payload)
	for r.Len() > 0 {
		rest := r.Rest()
		record.Read(&r)
		hand := &hands[int(record.Slot)%len(hands)]
		*hand = append(*hand, rest[:len(rest)-r.Len()]...)
	}
	return r.Err()
}

// LoadHand takes in records that have been dealt.
func (d *Disk) LoadHand(records []byte) error {
	l := &d.loader
	if l.group == nil {
		l.group, l.carried = make([]paxos.Record, groupSize), map[uint16]uint64{}
	}
	for r := wire.NewReader(records); r.Len() > 0; {
		group := l.readGroup(&r)
		if r.Err() != nil {
			return r.Err()
		}
		for i := range group {
			if err := d.restore(&group[i]); err != nil {
				return err
			}
			if group[i].Carried != 0 {
				l.carried[group[i].Slot] = group[i].Carried
			}
		}
	}
	return nil
}

func (d *Disk) restore(record *paxos.Record) error {
	if record.Note != nil {
		return d.lifetime.read(record.Note)
	}
	record.MarkTimed(register.Timed)
	return d.node.Restore(record)
}

func (l *loader) readGroup(r *wire.Reader) []paxos.Record {
	count := 0
	l.targets = l.targets[:0]
	for ; r.Len() > 0 && count < len(l.group); count++ {
		record := &l.group[count]
		record.Read(r)
		if key := record.Key(); key != nil {
			record.Hash = table.HashOf(key)
			if s := l.node.Slot(record.Slot); s != nil {
				l.targets = append(l.targets, table.Target{Slot: s.Registers(), Hash: record.Hash})
			}
		}
	}
	l.node.Table.Compact()
	l.node.Table.Warm(l.targets)
	return l.group[:count]
}

// Gather takes over the slots of another Disk that has loaded all of its hand.
func (d *Disk) Gather(other *Disk) {
	d.node.Gather(other.node)
	d.lifetime = cmp.Or(other.lifetime, d.lifetime)
	if d.loader.carried == nil {
		d.loader.carried = map[uint16]uint64{}
	}
	maps.Copy(d.loader.carried, other.loader.carried)
}

// Start ends the loading of the commits keptFrom to lastCommit.
func (d *Disk) Start(lastCommit, keptFrom uint64) {
	d.carrier.start(lastCommit, max(keptFrom, 1), d.loader.offsets, d.loader.carried)
	d.loader = loader{}
}
