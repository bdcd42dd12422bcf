//go:build linux

package chaos

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/store"
)

func (f *fault) emptyDisk() error {
	return f.crash(func(m *member) error {
		m.hasOldCopy = false
		return errors.Join(m.dropMarker(), os.RemoveAll(m.Dir))
	})
}

func (m *member) oldCopy() string { return m.LogFile + ".old-disk" }

// copyDisk copies a live node's directory as a snapshot of its volume would.
func (f *fault) copyDisk(m *member, to string) error {
	defer f.freeze(m)()
	return copyDir(m.Dir, to)
}

// copyDir syncs the copy, or a later power cut would damage it in turn.
func copyDir(from, to string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	if err := os.CopyFS(to, os.DirFS(from)); err != nil {
		return err
	}
	paths, err := filepath.Glob(filepath.Join(to, "*"))
	for _, path := range append(paths, to, filepath.Dir(to)) {
		err = errors.Join(err, syncPath(path))
	}
	return err
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (f *fault) oldDisk() error { return f.putBack((*member).restoreCopy) }

func (f *fault) oldDiskInPlace() error { return f.putBack((*member).restoreInPlace) }

func (f *fault) oldSnapshot() error { return f.putBack((*member).restoreSnapshot) }

// putBack brings a node back on a copy from a moment ago or from an earlier
// fault, with or without its marker.
func (f *fault) putBack(restore func(*member) error) error {
	if m := f.victims[0]; !m.hasOldCopy || f.rng.IntN(2) == 0 {
		if err := f.copyDisk(m, m.oldCopy()); err != nil {
			return err
		}
		m.hasOldCopy = true
		f.sleep(f.length)
	}
	return f.damage(restore)
}

// restoreCopy makes new files, as cp -a, tar or rsync do.
func (m *member) restoreCopy() error { return copyDir(m.oldCopy(), m.Dir) }

// restoreInPlace writes over the files that are there, as dd does. Only their change
// time shows it, and only if the copy is older than store.WriteLease.
func (m *member) restoreInPlace() error {
	info, err := os.Stat(m.oldCopy())
	if err != nil {
		return err
	}
	time.Sleep(time.Until(info.ModTime().Add(store.WriteLease + 100*time.Millisecond)))
	return m.overwrite(func([]byte) {})
}

// restoreSnapshot stands for a volume that is reverted below the file system. That
// takes root, so instead the copy loses the notes by which it could be told.
func (m *member) restoreSnapshot() error { return m.overwrite(store.BlankFileID) }

// restoreUnnoticed is restoreSnapshot where the peers' notes do not reveal it either.
func (m *member) restoreUnnoticed() error {
	return m.overwrite(func(image []byte) {
		store.HideFromNotes(image)
		store.BlankFileID(image)
	})
}

func (m *member) overwrite(editData func([]byte)) error {
	for _, name := range []string{identity.FileName, store.DataFile} {
		content, err := os.ReadFile(filepath.Join(m.oldCopy(), name))
		if err != nil {
			return err
		}
		if name == store.DataFile {
			editData(content)
		}
		path := filepath.Join(m.Dir, name)
		if err := errors.Join(os.WriteFile(path, content, 0o600), syncPath(path)); err != nil {
			return err
		}
	}
	return nil
}

// damage is a crash in which the machine may have gone down too.
func (f *fault) damage(harm func(*member) error) error {
	return f.crash(func(m *member) error {
		if f.rng.IntN(2) == 0 {
			if err := m.dropMarker(); err != nil {
				return err
			}
		}
		m.tampered = true
		return harm(m)
	})
}

func (f *fault) damageData(harm func(file *os.File, size int64) error) error {
	return f.damage(func(m *member) error {
		file, err := os.OpenFile(filepath.Join(m.Dir, store.DataFile), os.O_RDWR, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		info, err := file.Stat()
		if err != nil || info.Size() == 0 {
			return err
		}
		return errors.Join(harm(file, info.Size()), file.Sync())
	})
}

func (f *fault) truncate() error {
	return f.damageData(func(file *os.File, size int64) error { return file.Truncate(f.rng.Int64N(size)) })
}

// flipBits flips from one bit, which may well hit free space, to thousands.
func (f *fault) flipBits() error {
	return f.damageData(func(file *os.File, size int64) error {
		var b [1]byte
		for range 1 << f.rng.IntN(12) {
			offset := f.rng.Int64N(size)
			if _, err := file.ReadAt(b[:], offset); err != nil {
				return err
			}
			b[0] ^= 1 << f.rng.IntN(8)
			if _, err := file.WriteAt(b[:], offset); err != nil {
				return err
			}
		}
		return nil
	})
}

// falseMajority sets the trap that a bad disk alone seldom springs. Some nodes
// are cut off and miss writes that the victim stores. Then the victim forgets
// those, and comes back where it sees only the nodes that missed them. Together
// they are a majority, and must serve nothing.
func (f *fault) falseMajority() error {
	victim := f.victims[0]
	if err := f.copyDisk(victim, victim.oldCopy()); err != nil {
		return err
	}
	victim.hasOldCopy = true
	behind := f.others()[:f.tolerated()]
	lift := f.grid.network.Impose(around(behind))
	f.sleep(time.Second)
	victim.Kill()
	f.grid.network.Reset(around(behind))
	defer f.grid.network.Impose(around(append(behind, victim)))()
	lift()
	for _, m := range f.members {
		defer f.load.During(&m.endpoint.Faulty)()
	}
	f.length, f.alone = 0, false
	restore := [...]func(*member) error{(*member).restoreCopy, (*member).restoreSnapshot}[f.rng.IntN(2)]
	revert := func() error { return f.damage(restore) }
	if err := [...]func() error{revert, revert, f.truncate, f.flipBits}[f.rng.IntN(4)](); err != nil {
		return err
	}
	f.sleep(1500 * time.Millisecond)
	return nil
}

// twin starts a copy of a node, under its name, while the original runs on.
// Clients use both.
func (f *fault) twin() error {
	original := f.victims[0]
	twin, err := f.grid.add()
	if err != nil {
		return err
	}
	f.logf("the twin of %s logs to %s", original.Name, filepath.Base(twin.LogFile))
	twin.Name, twin.tampered = original.Name, true
	if f.rng.IntN(2) == 0 {
		twin.markers = original.markers // as on the same machine
	}
	defer f.load.During(&twin.endpoint.Faulty)()
	if err = f.copyDisk(original, twin.Dir); err == nil {
		// A twin that refuses to start has done no harm.
		if refusal := twin.start(f.ctx); refusal != nil {
			f.logf("the twin did not start: %v", refusal)
		}
		f.hold()
	}
	return errors.Join(err, twin.erase())
}
