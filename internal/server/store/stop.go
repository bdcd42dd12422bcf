package store

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// By its times, a file whose owner or mode has changed cannot be told from a copy that cp -a has written over it.
// So each run makes an empty file, whose inode and birth time a clean stop names in the run record. The next run replaces
// it before any commit. No copy can bring those back, so a run record that still names the file is the last.

// provedLatest reports whether no commit has been made since the run record was written.
func (s *Store) provedLatest(stopFile FileID) bool {
	return stopFile.Born != 0 && stopFile == s.runRecord.stopFile
}

// stopFileID returns zero if the file cannot be opened, which costs only the proof.
func (d *Disk) stopFileID() FileID {
	file, err := openIn(d.dir, stopFile, os.O_RDONLY)
	if err != nil {
		return FileID{}
	}
	defer file.Close()
	id, _, _ := osFile{file}.Stat()
	return id
}

// noteStop makes the proof, unless the file is to be left as its earlier release knows it.
func (d *Disk) noteStop() error {
	if d.Outdated() {
		return nil
	}
	if !d.labelIsCurrent() { // No commit has followed the finish of the upgrade.
		if err := d.renewLease(); err != nil {
			return err
		}
		if err := d.upgradeLabel(); err != nil {
			return err
		}
	}
	_ = makeEmpty(d.dir, stopFile) // Without it, there is only no proof.
	d.runRecord.stopFile = d.stopFileID()
	return d.syncRunRecord()
}

// Load does as Store.Load, and then ends the proof of a clean stop. A start that fails keeps it.
func (d *Disk) Load(load func(payload []byte) error) error {
	if err := d.Store.Load(load); err != nil {
		return err
	}
	err := os.NewSyscallError("unlink "+stopFile, unix.Unlinkat(int(d.dir.Fd()), stopFile, 0))
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		_ = makeEmpty(d.dir, stopFile) // The stop tries again.
		stockSpares(d.dir)
		err = d.dir.Sync()
	}
	if err != nil {
		return d.fail(err)
	}
	return nil
}
