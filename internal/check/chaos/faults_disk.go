//go:build linux

package chaos

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const (
	diskSize  = 4 << 30
	stallTime = 30 * time.Second
	fullTime  = 10 * time.Second
	// stopLimit is how long a node may go on after an I/O error.
	stopLimit = 20 * time.Second
)

// Requests from linux/fs.h and linux/ext4.h.
const (
	ioctlFreeze   = 0xc0045877
	ioctlThaw     = 0xc0045878
	ioctlShutdown = 0x8004587d
	// noLogFlush makes a shutdown write neither data nor journal.
	noLogFlush = 2
)

// disk is an ext4 file system in a sparse file, for one node alone.
type disk struct{ image, mountPoint string }

func newDisk(mountPoint string) (*disk, error) {
	d := &disk{image: mountPoint + ".img", mountPoint: mountPoint}
	if err := os.MkdirAll(mountPoint, 0o700); err != nil {
		return nil, err
	}
	if err := tool("mkfs.ext4", "-q", "-m", "0", "-E", "lazy_journal_init", d.image, fmt.Sprintf("%dk", diskSize>>10)); err != nil {
		return nil, err
	}
	if err := d.mount(); err != nil {
		return nil, err
	}
	return d, nil
}

func tool(name string, args ...string) error {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, out)
	}
	return nil
}

func (d *disk) mount() error { return tool("mount", "-o", "loop,noinit_itable", d.image, d.mountPoint) }

// unmount tries for a while, since a killed node's last write can keep its file open.
func (d *disk) unmount() error {
	const patience, pause = 5 * time.Second, 20 * time.Millisecond
	for began := time.Now(); ; time.Sleep(pause) {
		if err := tool("umount", d.mountPoint); err == nil || time.Since(began) > patience {
			return err
		}
	}
}

// control refuses to act unless the disk is mounted: the request would otherwise
// hit the machine's own file system.
func (d *disk) control(request uint, argument int) error {
	dir, err := os.Open(d.mountPoint)
	if err != nil {
		return err
	}
	defer dir.Close()
	var inner, outer unix.Stat_t
	if err := errors.Join(unix.Fstat(int(dir.Fd()), &inner), unix.Stat(filepath.Dir(d.mountPoint), &outer)); err != nil {
		return err
	}
	if inner.Dev == outer.Dev {
		return fmt.Errorf("%s is not mounted", d.mountPoint)
	}
	return unix.IoctlSetPointerInt(int(dir.Fd()), request, argument)
}

// fail drops whatever the file system has not yet written, and makes all further
// I/O on it fail.
func (d *disk) fail() error { return d.control(ioctlShutdown, noLogFlush) }

func (m *member) remount() error {
	if err := m.disk.unmount(); err != nil {
		return err
	}
	return m.disk.mount()
}

func (f *fault) powerCut() error {
	err := each(f.victims, func(m *member) error {
		defer f.load.During(&m.endpoint.Frozen)()
		m.Pause()
		defer m.Kill()
		return m.disk.fail()
	})
	if err != nil {
		return err
	}
	return f.crash(func(m *member) error { return errors.Join(m.remount(), m.dropMarker()) })
}

// diskError expects the node to stop by itself, and leaves its marker to it.
func (f *fault) diskError() error {
	m := f.victims[0]
	if err := m.disk.fail(); err != nil {
		return err
	}
	for end := time.Now().Add(stopLimit); m.Running() && f.ctx.Err() == nil; f.sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			return fmt.Errorf("%s still runs %v after its disk began to fail", m.Name, stopLimit)
		}
	}
	return f.crash((*member).remount)
}

func (f *fault) diskHiccup() error {
	d := f.victims[0].disk
	if err := d.control(ioctlFreeze, 0); err != nil {
		return err
	}
	f.hold()
	return d.control(ioctlThaw, 0)
}

func (f *fault) diskStall() error {
	f.length = stallTime
	return f.diskHiccup()
}

// diskFull takes all free space, and has the cluster store more meanwhile.
func (f *fault) diskFull() error {
	ballast, err := os.Create(filepath.Join(f.victims[0].disk.mountPoint, "ballast"))
	if err != nil {
		return err
	}
	var size int64
	for step := int64(diskSize); step >= 4096; {
		if unix.Fallocate(int(ballast.Fd()), 0, size, step) == nil {
			size += step
		} else {
			step /= 2
		}
	}
	f.length = fullTime
	go f.load.Bloat(f.ctx, fullTime)
	f.hold()
	return errors.Join(ballast.Close(), os.Remove(ballast.Name()))
}
