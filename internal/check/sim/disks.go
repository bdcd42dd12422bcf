package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/store/fakedisk"
)

// This file has the faults that lose data, and keeps them within the promise.

// changeShows is the age from which a backup that is written over its file shows by the change time.
const changeShows = 2100 * time.Millisecond

// backup is an earlier image of a machine's file.
type backup struct {
	file *fakedisk.File
	at   time.Duration
	// by is the process that was running then, if any.
	by *process
}

// harm says whether a node can tell that its disk has lost data.
type harm bool

const (
	evident harm = false
	hidden  harm = true
)

// harms is the account of the disks that may have lost data and have not been made good.
type harms struct {
	impaired map[engine.NodeID]harm
	// everImpaired also has those that have been made good.
	everImpaired map[engine.NodeID]bool
	// vouchedUntil is set while the operator's word is out that no disk is an old copy.
	vouchedUntil time.Duration
	// twins counts the copies that run beside their originals.
	twins int
}

// forgive strikes off the harms that a whole cluster has made good. An old disk that is
// away stays one.
func (w *world) forgive() {
	unsound := func(m *machine) bool {
		_, impaired := w.impaired[m.id]
		p := m.process
		return p == nil || impaired && (!p.core.Durable() || len(p.inputs) > 0 || p.store.Old() != 0)
	}
	if w.twins == 0 && w.ailment() == nil && !slices.ContainsFunc(w.machines, unsound) {
		for _, m := range w.machines {
			m.file.Mend() // A flipped bit in free space could yet cost the node its vote.
		}
		maps.DeleteFunc(w.impaired, func(id engine.NodeID, h harm) bool {
			return h == evident || !slices.ContainsFunc(w.away, func(m *machine) bool { return m.id == id })
		})
	}
}

func (w *world) hiddenHarms(except engine.NodeID) (count int) {
	for id, h := range w.impaired {
		if h == hidden && id != except {
			count++
		}
	}
	return count
}

// mayImpair reports whether a node can lose data within the promise, and if so notes
// that it has. A majority of every slot must stay intact, and old disks that nothing
// reveals must be no more than the cluster assumes.
func (w *world) mayImpair(m *machine, h harm) bool {
	w.forgive()
	before, already := w.impaired[m.id]
	if !already && len(w.impaired) >= w.profile.replicas/2 {
		return false
	}
	if h == hidden && (w.now < w.vouchedUntil || w.hiddenHarms(m.id) >= w.profile.hiddenHarms) {
		return false
	}
	w.impaired[m.id], w.everImpaired[m.id] = before || h, true
	return true
}

func (m *machine) backUp() { m.backups = append(m.backups, backup{m.file.Clone(), m.now, m.process}) }

// stop ends the process, with or without its machine.
func (m *machine) stop() {
	if m.chance(0.5) {
		m.crash()
	} else {
		m.losePower()
	}
}

// revertVolume goes back to a snapshot below the file system, which leaves no sign.
func (m *machine) revertVolume() {
	if m.mayImpair(m, hidden) {
		m.stop()
		m.file = pick(m.rng, m.backups...).file.Clone()
	}
}

// revertUnderMarker does the same on a machine that stays up, so that its marker knows more.
func (m *machine) revertUnderMarker() {
	if b := m.backups[len(m.backups)-1]; b.by != nil && b.by == m.process && m.mayImpair(m, evident) {
		m.kill(false)
		m.file = b.file.Clone()
		m.boot()
	}
}

// restoreCopy puts a backup in place as a new file.
func (m *machine) restoreCopy() {
	if m.mayImpair(m, evident) {
		m.losePower()
		m.file = pick(m.rng, m.backups...).file.Copy()
	}
}

// overwriteFile writes a backup into the file that is there.
func (m *machine) overwriteFile() {
	b := pick(m.rng, m.backups...)
	if m.mayImpair(m, m.now-b.at < changeShows || harm(m.profile.wrongClocks)) {
		m.losePower()
		m.file = b.file.Overwritten()
	}
}

// wipeFile keeps the node's id and nothing else.
func (m *machine) wipeFile() {
	if m.mayImpair(m, evident) {
		m.stop()
		m.file = &fakedisk.File{}
	}
}

// damageDisk may go unnoticed, since a file that has lost its end is an old copy.
func (m *machine) damageDisk() {
	if !m.mayImpair(m, hidden) {
		return
	}
	m.stop()
	m.file = m.file.Clone()
	size, _ := m.file.Size()
	if size == 0 || m.chance(0.3) {
		_ = m.file.Truncate(m.rng.Int64N(size/extentSize+1) * extentSize) // a clone has no fault
		return
	}
	for range 1 + m.rng.IntN(20) {
		m.file.Flip(m.rng.Int64N(size)&^0xf00, 1<<m.rng.IntN(8)) // commits start their blocks
	}
}

// replaceDisk gives the machine a new node, which takes the old one's places.
func (m *machine) replaceDisk() {
	if m.twins > 0 || !m.mayImpair(m, evident) {
		return
	}
	m.stop()
	m.giveNewDisk()
	m.later(func() { m.replace(m.isGone) })
	if m.chance(0.5) {
		m.later(m.declareLosses)
	}
}

func (m *machine) giveNewDisk() {
	m.gone = append(m.gone, m.id)
	m.ids = slices.DeleteFunc(m.ids, m.isGone)
	m.successors[m.id] = m.newID()
	m.id, m.file, m.backups = m.successors[m.id], &fakedisk.File{}, nil
	m.name = nodeName(m.id)
	m.backUp()
}

// startTwin runs a snapshot of the disk on another machine, until one of them is
// taken away.
func (m *machine) startTwin() {
	if m.twins == 0 && m.mayImpair(m, hidden) {
		m.startTwinOn(pick(m.rng, m.file, pick(m.rng, m.backups...).file).Clone())
	}
}

func (m *machine) startTwinOn(file *fakedisk.File) {
	twin := m.addMachine(m.id, file)
	twin.name = m.name + "'"
	twin.boot()
	m.twins++
	m.later(func() {
		loser := pick(m.rng, twin, twin, m)
		loser.kill(false)
		loser.unplug()
		m.twins--
	})
}
