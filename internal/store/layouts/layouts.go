package main

import (
	"bufio"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/regrid/regrid/internal/store"
	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"
)

// packed is the product's store. Each commit carries as many unchanged records,
// taken in turn, as it has changed ones.
type packed struct {
	disk    *store.Disk
	payload []byte
	// carried counts records carried so far, and starts holds that count at the
	// start of each kept commit.
	carried int
	starts  []int
}

func (p *packed) open(dir string, m memory) {
	p.disk = must(store.OpenDir(store.Dir{Path: dir, MarkerDir: dir}))
	check(p.disk.Load(func(payload []byte) error {
		for record := range slices.Chunk(payload, recordSize) {
			m.keepNewest(record)
		}
		return nil
	}))
}

func (p *packed) commit(m memory, keys []int) {
	p.payload, p.starts = p.payload[:0], append(p.starts, p.carried)
	for _, key := range keys {
		p.payload = append(append(p.payload, m.record(key)...), m.record(p.carried%registers)...)
		p.carried++
	}
	for len(p.starts) > 1 && p.carried-p.starts[1] >= registers {
		p.starts = p.starts[1:]
	}
	check(p.disk.Commit(p.payload, p.disk.Last()+2-uint64(len(p.starts))))
}

func (p *packed) close() string {
	check(p.disk.Close())
	return store.DataFile
}

// cells gives each register two fixed places, written in turn. It has no
// checksums and its commits are not atomic, which flatters it.
type cells struct{ file *os.File }

func (c *cells) open(dir string, m memory) {
	c.file = must(os.OpenFile(filepath.Join(dir, "cells"), os.O_RDWR|os.O_CREATE, 0o600))
	record, r := make([]byte, recordSize), bufio.NewReaderSize(c.file, 1<<20)
	for _, err := io.ReadFull(r, record); err == nil; _, err = io.ReadFull(r, record) {
		m.keepNewest(record)
	}
}

func (c *cells) commit(m memory, keys []int) {
	for _, key := range keys {
		record := m.record(key)
		cell := int(be.Uint64(record[8:])%2)*registers + key
		must(c.file.WriteAt(record, int64(cell*recordSize)))
	}
	check(unix.Fdatasync(int(c.file.Fd())))
}

func (c *cells) close() string {
	check(c.file.Close())
	return "cells"
}

// bolt is bbolt with the settings that etcd uses for speed.
type bolt struct{ db *bbolt.DB }

var bucket = []byte("registers")

func (b *bolt) open(dir string, m memory) {
	b.db = must(bbolt.Open(filepath.Join(dir, "bolt"), 0o600,
		&bbolt.Options{NoFreelistSync: true, FreelistType: bbolt.FreelistMapType, MmapFlags: unix.MAP_POPULATE}))
	check(b.db.Update(func(tx *bbolt.Tx) error {
		return must(tx.CreateBucketIfNotExists(bucket)).ForEach(func(key, rest []byte) error {
			record := m.record(int(be.Uint64(key)))
			copy(record[copy(record, key):], rest)
			return nil
		})
	}))
}

func (b *bolt) commit(m memory, keys []int) {
	check(b.db.Update(func(tx *bbolt.Tx) error {
		records := tx.Bucket(bucket)
		records.FillPercent = 0.9
		for _, key := range keys {
			check(records.Put(m.record(key)[:8], m.record(key)[8:]))
		}
		return nil
	}))
}

func (b *bolt) close() string {
	check(b.db.Close())
	return "bolt"
}
