package store_test

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/store"
	"github.com/regrid/regrid/internal/server/store/fakedisk"
)

// meet is what the engines do: the node tells the peer its position, and is told of a higher note. It has its place.
func (m *machine) meet(peer *machine) {
	if highest := peer.Notes().Note(7, m.Notes().Position()); highest > m.Notes().Position() {
		m.Notes().Contradict(highest)
		m.Notes().Outrun()
	}
	m.mustTend()
	peer.mustTend()
}

func (m *machine) catchUp() {
	m.t.Helper()
	now := m.file.Now() + int64(time.Second)
	m.file.Clock = func() int64 { return now }
	if err := m.ClearOld(); err != nil {
		m.t.Fatal(err)
	}
}

// revertedAndTwoPeers returns a node on a snapshot, and two peers that have noted later commits.
func revertedAndTwoPeers(t *testing.T) (m, first, second *machine) {
	m, first, second = newMachine(t, 1), newMachine(t, 2), newMachine(t, 3)
	m.catchUp()
	m.mustCommit(3, 10, 9)
	snapshot := m.file.Clone()
	m.mustCommit(5, 10, 9)
	m.meet(first)
	m.meet(second)
	m.file = snapshot
	for _, each := range []*machine{m, first, second} {
		each.reboot()
	}
	return m, first, second
}

func TestAPeersNoteRevealsASnapshotThroughLaterCommitsAndRestarts(t *testing.T) {
	m, peer, _ := revertedAndTwoPeers(t)
	for _, restart := range []func(){m.mustStart, m.reboot} {
		m.mustCommit(20, 10, 9)
		restart()
	}
	if m.Old() != 0 || !m.MayBeOld() {
		t.Fatalf("before it has met a peer, the sign is %q", m.Old())
	}
	m.meet(peer)
	m.reboot()
	if m.Old() != store.PeersKnowMore {
		t.Errorf("the sign is %q", m.Old())
	}
}

func TestAPeerThatWasAwayDoesNotCondemnAFileThatHasCaughtUp(t *testing.T) {
	m, _, away := revertedAndTwoPeers(t)
	m.catchUp()
	m.reboot()
	m.meet(away)
	if m.Old() != 0 {
		t.Errorf("the sign is %q", m.Old())
	}
}

// An empty file starts from nothing, and this peer is away while it is filled.
func TestANoteOfAFormerFileDoesNotCondemnItsSuccessor(t *testing.T) {
	m, away := newMachine(t, 1), newMachine(t, 2)
	for range 3 {
		m.catchUp()
		m.mustCommit(5, 10, 9)
	}
	m.meet(away)
	m.file = &fakedisk.File{Clock: m.file.Clock}
	m.reboot()
	m.catchUp()
	m.reboot()
	m.meet(away)
	if m.Old() != 0 {
		t.Errorf("the sign is %q", m.Old())
	}
}

// A copy of the node has run beside it, and got further.
func TestATrustedFileGoesAboveANoteOfItsCopy(t *testing.T) {
	m, peer := newMachine(t, 1), newMachine(t, 2)
	m.catchUp()
	peer.Notes().Note(7, 5*m.Notes().Position())
	m.meet(peer)
	m.reboot()
	m.meet(peer)
	if m.Old() != 0 {
		t.Errorf("the sign is %q", m.Old())
	}
}

// The commit may hold a grant, after which the node counts as sound.
func TestNoCommitIsMadeBelowANoteOfACopy(t *testing.T) {
	m, peer := newMachine(t, 1), newMachine(t, 2)
	m.catchUp()
	m.Notes().Contradict(peer.Notes().Note(7, 5*m.Notes().Position()))
	m.Notes().Outrun()
	m.mustCommit(1, 10, 9)
	m.reboot()
	m.meet(peer)
	if m.Old() != 0 {
		t.Errorf("the sign is %q", m.Old())
	}
}

func TestNotesOfPeersThatAreGoneMakeRoom(t *testing.T) {
	const fit = 217
	m := newMachine(t, 1)
	for _, first := range []uint64{1, 1000} {
		for peer := first; peer <= first+fit; peer++ {
			m.Notes().Note(peer, 9)
		}
		m.mustTend()
		m.reboot()
	}
	for peer := uint64(1000); peer <= 1000+fit; peer++ {
		if noted := m.Notes().Note(peer, 1) == 9; noted != (peer < 1000+fit) {
			t.Errorf("peer %d is noted: %t", peer, noted)
		}
	}
}
