package persist

import (
	"github.com/regrid/regrid/internal/prefetch"
	"github.com/regrid/regrid/internal/server/bundle"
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
	// carried has each slot's last turn.
	carried map[uint16]uint64
	group   []paxos.Record
	targets []table.Target
}

// Check reads all of a commit's records, and returns the error if one is malformed.
func Check(records []byte) error {
	var record paxos.Record
	r := wire.NewReader(records)
	for r.Len() > 0 {
		record.Read(&r)
	}
	return r.Err()
}

// Load takes in the engine's records, oldest first. Several engines may load at once.
func (d *Disk) Load(records []byte) error {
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
		return d.file.lifetime.read(record.Note)
	}
	if string(record.Key()) != bundle.MarkKey { // Its head is no register's.
		record.MarkTimed(register.Timed)
	}
	return d.node.Restore(record)
}

func (l *loader) readGroup(r *wire.Reader) []paxos.Record {
	var ahead prefetch.List
	count := 0
	l.targets = l.targets[:0]
	for ; r.Len() > 0 && count < len(l.group); count++ {
		record := &l.group[count]
		record.Read(r)
		if key := record.Key(); key != nil {
			record.Hash = table.HashOf(key)
			if s := l.node.Slot(record.Slot); s != nil {
				s.Prefetch(&ahead)
				l.targets = append(l.targets, table.Target{Slot: s.Registers(), Hash: record.Hash})
			}
		}
	}
	l.node.Table.Compact(1)
	l.node.Table.Warm(&ahead, l.targets)
	ahead.Fetch()
	return l.group[:count]
}

// Start ends the loading of the commits keptFrom to lastCommit. The engines start one after another.
func (d *Disk) Start(lastCommit, keptFrom uint64) {
	f := d.file
	f.number, f.last = lastCommit+1, Commit{Number: lastCommit, KeepFrom: max(keptFrom, 1)}
	f.kept, f.keeping = mark{commit: f.last.KeepFrom}, mark{commit: f.last.KeepFrom}
	d.carrier.start(f, d.loader.carried)
	f.parts[d.index] = d.carrier.part()
	if newest := d.carrier.newest(f.loaded(0)); newest.commit > f.watermark.commit {
		f.watermark = newest
	}
	d.view = view{open: f.number, stored: lastCommit, room: d.view.room, written: f.written, watermark: f.watermark}
	d.node.Date.Commit = d.carrier.ordinal(f.number)
	d.loader = loader{node: d.node}
}
