package persist

import (
	"encoding/binary"
	"time"

	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/wire"
)

// lifetime is the clock by which states are dated. It starts with the disk, and never runs
// faster than time. Within a boot it is the kernel's monotonic clock plus a constant, so it
// runs on while no process does. After a reboot it goes on from the last commit, each of
// which ends with a reading. While any state is timed, there is one each readingEvery.
type lifetime struct {
	boot uint64
	// now is the latest reading, at which the monotonic clock read mono.
	now, mono time.Duration
	// running says that this process has taken it.
	running bool
}

// dateAt takes a reading. One engine's may be a little behind the latest, which is another's.
func (l *lifetime) dateAt(boot uint64, mono time.Duration) time.Duration {
	if l.running && mono < l.mono {
		return l.now - (l.mono - mono)
	}
	if boot == l.boot {
		l.now += max(mono-l.mono, 0)
	}
	l.boot, l.mono, l.running = boot, mono, true
	return l.now
}

func (l *lifetime) appendRecord(dst []byte) []byte {
	note := make([]byte, 0, 24)
	for _, word := range [...]uint64{l.boot, uint64(l.now), uint64(l.mono)} {
		note = binary.LittleEndian.AppendUint64(note, word)
	}
	return paxos.AppendNote(dst, note)
}

func (l *lifetime) read(note []byte) error {
	r := wire.NewReader(note)
	*l = lifetime{boot: r.Uint64(), now: time.Duration(r.Uint64()), mono: time.Duration(r.Uint64())}
	return r.Err()
}
