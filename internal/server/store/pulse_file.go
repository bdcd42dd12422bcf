package store

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// filePulse is a Pulse in a data directory.
type filePulse struct {
	// dir is held open, since it may be renamed while the node runs.
	dir *os.File
	// synced is the change time as of the last sync, which was at syncedAt.
	synced   int64
	syncedAt time.Time
}

func (p *filePulse) Changed() (at int64, exists bool) {
	var stat unix.Stat_t
	err := unix.Fstatat(int(p.dir.Fd()), PulseFile, &stat, 0)
	return stat.Ctim.Nano(), err == nil
}

func (p *filePulse) Touch() error {
	err := unix.UtimesNanoAt(int(p.dir.Fd()), PulseFile, nil, 0)
	if errors.Is(err, fs.ErrNotExist) {
		if err = makeEmpty(p.dir, PulseFile); err == nil { // A rename need not date a spare anew.
			err = unix.UtimesNanoAt(int(p.dir.Fd()), PulseFile, nil, 0)
		}
	}
	if err != nil { // Without a pulse, any late write is a sign.
		return p.remove()
	}
	return nil
}

func (p *filePulse) remove() error {
	if err := unix.Unlinkat(int(p.dir.Fd()), PulseFile, 0); !errors.Is(err, fs.ErrNotExist) {
		return os.NewSyscallError("unlink "+PulseFile, err)
	}
	return nil
}

// SyncPulse keeps a power cut from taking the pulse back by more than a second, which would hide the copies of that time.
// Call it after Tend. It may overlap commits, which need not wait for it.
func (d *Disk) SyncPulse() error {
	p := &d.pulseFile
	at, exists := p.Changed()
	if !exists || at == p.synced || time.Since(p.syncedAt) < WriteLease/2 {
		return nil
	}
	p.synced, p.syncedAt = at, time.Now()
	return p.Sync()
}

func (p *filePulse) Sync() error {
	file, err := openIn(p.dir, PulseFile, os.O_RDONLY)
	if errors.Is(err, fs.ErrNotExist) {
		return p.dir.Sync()
	}
	if err != nil { // No descriptor is free just now.
		return syncFileSystem(p.dir)
	}
	return errors.Join(file.Sync(), file.Close())
}
