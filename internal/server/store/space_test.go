package store_test

import "testing"

// XFS refuses to allocate on a full disk even a range that has its room.
func TestTheReserveOutlastsARestartOnAFullDisk(t *testing.T) {
	const live = 20 * extentSize
	m := newMachine(t, 1)
	m.SetLive(live)
	m.mustCommit(1, live, 0)
	m.file.Capacity, m.file.RefusesAllWhenFull = m.file.Allocated(), true
	m.mustStart()
	if counted := m.Stats().AllocatedBytes; counted != m.file.Allocated() {
		t.Errorf("it counts %d bytes as its own, of %d", counted, m.file.Allocated())
	}
	m.SetLive(live)
	m.mustCommit(3, live, 0)
}

func TestSpareRoomIsGivenBackWithoutCommits(t *testing.T) {
	const live = 200 * extentSize
	m := newMachine(t, 1)
	tend := func() {
		for range 30 {
			if err := m.Tend(); err != nil {
				t.Fatal(err)
			}
		}
	}
	m.SetLive(live)
	m.mustCommit(1, live, 0)
	m.mustStart()
	before := m.file.Allocated()
	if tend(); m.file.Allocated() < before {
		t.Error("it has given up its reserve before it knew of its live data")
	}
	m.SetLive(0)
	m.mustCommit(1, 1, 0)
	if tend(); m.file.Allocated() > 12*extentSize || m.Stats().AllocatedBytes != m.file.Allocated() {
		t.Errorf("it takes %d bytes, and counts %d", m.file.Allocated(), m.Stats().AllocatedBytes)
	}
	m.file.PowerLoss(m.rng)
	m.mustStart()
}
