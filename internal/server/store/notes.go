package store

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A volume that is put back to a snapshot shows nothing by itself, but other nodes may remember
// more of it. So each node tells its neighbours its file's position, and they note the highest
// in their run records' blocks. See journal/old-copies.md.
//
// A position rises by one with each commit. A file that no marker vouches for holds its position as
// it was loaded, or new commits would soon hide what it lacks. Once no slot counts on its past, the
// position leaps to the time of day in microseconds. No file makes commits that fast, so that is
// above every note of its past, also at peers that are away. A wrong clock can cost only a false sign.

const (
	// Each sector after the run record's own holds ids and positions, and is sealed apart.
	noteSize       = 16
	notesPerSector = (sectorSize - 8) / noteSize
	// maxNotes is how many peers are noted.
	maxNotes = (BlockSize/sectorSize - 1) * notesPerSector
)

// Notes is what a node and its peers know of each other's files. It is safe for concurrent use,
// and makes no system call. What it takes in is stored within a second.
type Notes struct {
	own atomic.Uint64
	old atomic.Uint32
	// outrun is set from Outrun until the leap.
	outrun atomic.Bool

	mu sync.Mutex
	// held says that the position is still the one that was loaded.
	held bool
	// claimed is the highest position that a peer has noted of this file.
	claimed uint64
	peers   map[uint64]note
	changed bool
}

type note struct {
	position uint64
	// fresh says that the peer has been heard in this run.
	fresh bool
}

// Notes returns the store's notes.
func (s *Store) Notes() *Notes { return &s.notes }

// Position returns what to tell the peers of this file. It is durable.
func (n *Notes) Position() uint64 { return n.own.Load() }

// Note takes a peer's word for its position, and returns the highest that it has ever given.
func (n *Notes) Note(peer, position uint64) (highest uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	last, known := n.peers[peer]
	if !known && !n.makeRoom() {
		return position
	}
	n.changed = n.changed || position > last.position
	n.peers[peer] = note{max(position, last.position), true}
	return n.peers[peer].position
}

// makeRoom forgets a peer that has not been heard, if it must.
func (n *Notes) makeRoom() bool {
	if len(n.peers) < maxNotes {
		return true
	}
	for peer, note := range n.peers {
		if !note.fresh {
			delete(n.peers, peer)
			return true
		}
	}
	return false
}

// Contradict takes a peer's word that this file has been at a position.
func (n *Notes) Contradict(position uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.claimed = max(n.claimed, position)
	if n.held && position > n.Position() {
		n.old.CompareAndSwap(0, uint32(PeersKnowMore))
	}
}

// Outrun has the position leap before the next commit, or the next Tend. Call it if the file has its place back
// from a copy, which has leapt later than it did. A held position waits for Heed.
func (n *Notes) Outrun() { n.outrun.Store(true) }

// Old reports whether the file is known to be an old copy, and may still have grants from before.
func (n *Notes) Old() bool { return n.sign() != 0 }

func (n *Notes) sign() Sign { return Sign(n.old.Load()) }

func (n *Notes) highestClaim() uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.claimed
}

// Contradicted reports that a peer has noted a higher position, over which the file has yet to leap.
func (n *Notes) Contradicted() bool { return n.highestClaim() > n.Position() }

func (n *Notes) unsaved() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.changed
}

func (n *Notes) publish(s *runRecord) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.held = s.held != 0
	n.old.Store(uint32(s.sign))
}

// encode fills the run record's block behind its first sector.
func (n *Notes) encode(block []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.changed = false
	at := 0
	for peers := range slices.Chunk(slices.Sorted(maps.Keys(n.peers)), notesPerSector) {
		at += sectorSize
		sector := block[at:][:sectorSize]
		for i, peer := range peers {
			le.PutUint64(sector[i*noteSize:], peer)
			le.PutUint64(sector[i*noteSize+8:], n.peers[peer].position)
		}
		seal(sector, int64(runRecordOffset+at))
	}
}

// decode skips a sector that is not sound. A note that is lost only reveals nothing.
func (n *Notes) decode(block []byte) {
	for at := sectorSize; at < BlockSize; at += sectorSize {
		sector := block[at:][:sectorSize]
		if !sealed(sector, int64(runRecordOffset+at)) {
			continue
		}
		for entry := range slices.Chunk(sector[:notesPerSector*noteSize], noteSize) {
			if peer := le.Uint64(entry); peer != 0 {
				n.peers[peer] = note{position: max(le.Uint64(entry[8:]), n.peers[peer].position)}
			}
		}
	}
}

// position is never zero.
func (s *Store) position() uint64 {
	if s.runRecord.held != 0 {
		return s.runRecord.held
	}
	return s.runRecord.base + s.last + 1
}

// MayBeOld reports that the file may lack commits, by a sign or because no marker has vouched for it,
// and that Heed is still due.
func (s *Store) MayBeOld() bool {
	s.notes.mu.Lock()
	defer s.notes.mu.Unlock()
	return s.notes.held || s.notes.Old()
}

// Heed durably notes that the file has no grant left from before this incarnation, so that whatever it
// lacks can do no harm. A sign is still shown, but takes none of the later grants away.
func (s *Store) Heed() error { return s.settle(s.Old()) }

// ClearOld is Heed once the node is trusted again in all of its slots. It ends the sign too.
func (s *Store) ClearOld() error { return s.settle(0) }

func (s *Store) settle(shown Sign) error {
	if s.failed != nil {
		return s.failed
	}
	s.runRecord.heeded, s.runRecord.sign, s.runRecord.doubt, s.runRecord.held = shown, 0, 0, 0
	if err := s.leap(); err != nil {
		return err
	}
	s.publishSigns()
	return nil
}

func (s *Store) publishSigns() {
	s.heeded.Store(uint32(s.runRecord.heeded))
	s.doubt.Store(uint32(s.runRecord.doubt))
	s.notes.publish(&s.runRecord)
}

func (s *Store) leap() error {
	s.notes.outrun.Store(false)
	now := uint64(max(s.file.Now(), 0) / int64(time.Microsecond))
	s.runRecord.base = max(now, s.position(), s.notes.highestClaim()) - s.last
	if err := s.syncRunRecord(); err != nil {
		return err
	}
	s.notes.own.Store(s.position())
	return nil
}
