// Package identity keeps the small file that says whose a data directory is.
package identity

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/regrid/regrid/internal/dirsync"
	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/release"
)

// FileName is the file's name in the data directory. It holds a line with the
// format and a checksum, and a line with a Record in JSON. Both are there twice,
// since without them a whole disk's data would be of no use.
const FileName = "identity"

const (
	magic        = "regrid identity "
	headerLayout = "%d %x"
)

// ErrDamaged means that the file is there but cannot be believed.
var ErrDamaged = errors.New("the identity file is damaged")

// ErrOnlyInMemory means that a newer map, or a loss, is in use, but could not be written.
var ErrOnlyInMemory = errors.New("the news is kept only in memory, until the disk takes it")

// Record is what a node knows of itself and its cluster.
type Record struct {
	Node engine.NodeID `json:"node"`
	// PeerAddr is where the directory was last used. A copy looks for its original there.
	PeerAddr string `json:"peer,omitempty"`
	// Cluster is zero until init claims the node or it joins. It never changes.
	Cluster uint64 `json:"cluster,omitempty"`
	// Founding is the first map, from the claim until its slots are founded here.
	Founding *clustermap.Map `json:"founding,omitempty"`
	// Map is the newest that the node has seen.
	Map *clustermap.Map `json:"map,omitempty"`
	// Lost lists the disks that the operator has declared gone for good.
	Lost []engine.NodeID `json:"lost,omitempty"`
	// Finishing is the version to which an upgrade may have been finished, unknown to this node.
	Finishing release.Version `json:"finishing,omitempty"`
	// Finishers is set once that finish is certain. Other nodes have no links here until they run at that version.
	Finishers []engine.NodeID `json:"finishers,omitempty"`
}

// AmidFinish reports whether a finish is certain, but the version has yet to rise here.
// One to a version before release.Oldest is overtaken, since the cluster must be raised beyond that anyway.
func (r *Record) AmidFinish() bool {
	return len(r.Finishers) > 0 && r.Version() < r.Finishing && r.Finishing >= release.Oldest
}

// ShutsOut reports whether a finish does without a node.
func (r *Record) ShutsOut(id engine.NodeID) bool {
	return len(r.Finishers) > 0 && !slices.Contains(r.Finishers, id)
}

// Version is what the node's cluster runs at. A node without one keeps to release.Oldest, since
// it may be about to join a cluster that is being upgraded.
func (r *Record) Version() release.Version {
	if m := cmp.Or(r.Map, r.Founding); m != nil {
		return m.Version()
	}
	return release.Oldest
}

// format is the version that a release must understand to start on the directory.
func (r *Record) format() release.Version { return max(r.Version(), r.Finishing) }

// File is a Record on disk. It is safe for concurrent use.
type File struct {
	// dir is held open, since another directory may take its path while the node runs.
	dir     *os.Root
	current atomic.Pointer[published]
	// changing comes before writing, and news does not wait for the latter: the disk may hang.
	changing sync.Mutex
	// unsaved says that the record has news for which no write has succeeded, or is under way.
	unsaved atomic.Bool
	writing sync.Mutex
	halves  halves
	// stored is the record that was last read from the disk or written to it.
	stored atomic.Pointer[Record]
}

// Load reads a directory's identity. An empty directory is given a new one.
func Load(dir string) (*File, error) {
	if err := dirsync.MakeForData(dir); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	f := &File{dir: root}
	path := filepath.Join(dir, FileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err = f.create(); err == nil || errors.Is(err, fs.ErrExist) {
			data, err = os.ReadFile(path)
		}
	}
	if err != nil {
		return nil, err
	}
	record, err := decode(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	f.publish(record)
	f.stored.Store(record)
	f.halves = halvesOf(data)
	return f, nil
}

// create links the file into place, which fails if it exists: the directory is
// not locked yet, and of two processes that start on it only one may name it.
func (f *File) create() error {
	record := &Record{Node: engine.NodeID(max(1, rand.Uint64()))}
	framed, err := encode(record)
	if err != nil {
		return err
	}
	return f.replace(framed, fmt.Sprintf(".%x", record.Node), f.dir.Link)
}

// NodeID names the directory for life.
func (f *File) NodeID() engine.NodeID { return f.Record().Node }

// Record returns what is on disk, or that with a newer map or more losses. The caller must not change it.
func (f *File) Record() *Record { return f.current.Load().record }

// OldestPeer returns the earliest release that a node may run and have a link with this one. It rises
// here before the version does at any such node. A node without a map cannot tell, and returns zero.
func (f *File) OldestPeer() release.Version { return f.current.Load().oldestPeer }

// published is the record in force, with what every command of a client asks of it.
type published struct {
	record     *Record
	oldestPeer release.Version
}

func (f *File) publish(r *Record) {
	p := &published{record: r}
	switch {
	case r.AmidFinish():
		p.oldestPeer = r.Finishing
	case r.Map != nil || r.Founding != nil:
		p.oldestPeer = r.Version()
	}
	f.current.Store(p)
}

// Update is Change, and then Flush.
func (f *File) Update(change func(*Record) error) error {
	if err := f.Change(change); err != nil {
		return err
	}
	if err := f.Flush(); err != nil {
		return fmt.Errorf("%w: %w", ErrOnlyInMemory, err)
	}
	return nil
}

// Change makes a change durable, and then visible, unless it is only news. The function must replace,
// not alter, what the record points to.
//
// A newer map, a loss or the start of a finish takes effect at once, since a disk that is full or hangs is when nodes must
// be added or given up. Until Flush or Mend has stored it, a restart leaves the node behind, as if it had been down.
// A map that only has other overrides is seldom written: those follow the load of the
// moment, and all nodes would sync at once for each.
func (f *File) Change(change func(*Record) error) error {
	f.changing.Lock()
	defer f.changing.Unlock()
	before := f.Record()
	next := *before
	if err := change(&next); err != nil {
		return err
	}
	news := onlyNewsDiffers(*before, next)
	if news && next.Version() <= max(before.Version(), f.stored.Load().format()) { // The data file's format must not get ahead of this one's.
		f.publish(&next)
		if before.Map == next.Map || len(before.Lost) != len(next.Lost) || !next.Map.MayBeForgotten(before.Map) {
			f.unsaved.Store(true)
		}
		return nil
	}
	f.writing.Lock()
	defer f.writing.Unlock()
	err := f.write(&next)
	if err != nil && !news {
		return err
	}
	f.publish(&next)
	if f.unsaved.Store(err != nil); err != nil {
		return fmt.Errorf("%w: %w", ErrOnlyInMemory, err)
	}
	return nil
}

func onlyNewsDiffers(before, after Record) bool {
	hadMap := before.Map != nil
	before.Map, after.Map, before.Lost, after.Lost = nil, nil, nil, nil
	before.Finishing, after.Finishing, before.Finishers, after.Finishers = 0, 0, nil, nil
	return hadMap && reflect.DeepEqual(before, after)
}

// Flush returns nil once nothing is only in memory, but for a map's overrides.
func (f *File) Flush() error {
	f.writing.Lock()
	defer f.writing.Unlock()
	if !f.unsaved.Swap(false) {
		return nil
	}
	err := f.write(f.Record())
	if err != nil {
		f.unsaved.Store(true)
	}
	return err
}

// Mend is Flush, and also gives room to a file from a release that took none.
func (f *File) Mend() error {
	err := f.Flush()
	f.writing.Lock()
	defer f.writing.Unlock()
	if err == nil && f.halves.size < leastRoom {
		_ = f.write(f.Record()) // The record is stored already.
	}
	return err
}

// Cramped reports whether the file has yet to be given room.
func (f *File) Cramped() bool {
	f.writing.Lock()
	defer f.writing.Unlock()
	return f.halves.size < leastRoom
}

func (f *File) write(record *Record) error {
	framed, err := encode(record)
	if err == nil {
		err = f.store(framed)
	}
	if err != nil {
		return fmt.Errorf("writing the identity file: %w", err)
	}
	f.stored.Store(record)
	return nil
}

// encode gives the file the format of its map, so that an older release does not take that for damage.
// It also keeps that release from starting beside a map's register which it might not understand.
func encode(record *Record) ([]byte, error) {
	body, err := json.Marshal(record)
	return frame(clustermap.FormatOf(record.format()), body), err
}

func frame(version int, body []byte) []byte {
	return fmt.Appendf(nil, magic+headerLayout+"\n%s\n", version, xxh3.HashSeed(body, uint64(version)), body)
}

// decode reads the first sound copy. No name or address in a Record can hold
// the spaces of the magic.
func decode(data []byte) (record *Record, err error) {
	for framed := range bytes.SplitSeq(data, []byte(magic)) {
		if record, err = decodeCopy(framed); !errors.Is(err, ErrDamaged) {
			break
		}
	}
	return record, err
}

func decodeCopy(framed []byte) (*Record, error) {
	header, rest, _ := bytes.Cut(framed, []byte("\n"))
	body, _, _ := bytes.Cut(rest, []byte("\n"))
	var version int
	var sum uint64
	if _, err := fmt.Sscanf(string(header), headerLayout, &version, &sum); err != nil || sum != xxh3.HashSeed(body, uint64(version)) {
		return nil, fmt.Errorf("%w: start the node on an empty directory, to be refilled from the others, and keep this one until the cluster is healthy", ErrDamaged)
	}
	if first, last := clustermap.FormatOf(release.FirstMap), clustermap.FormatOf(release.Current); version < first || version > last {
		return nil, fmt.Errorf("the file has format %d, and this release reads %d to %d", version, first, last)
	}
	record := new(Record)
	if err := json.Unmarshal(body, record); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if record.Node == 0 {
		return nil, fmt.Errorf("%w: it has no node id", ErrDamaged)
	}
	return record, nil
}
