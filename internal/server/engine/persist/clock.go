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

const readingBytes = 24

// Stay returns the boot that a process should go by, given its kernel clock's id, the file's last commit and a random number.
// A disk can come back to a clock that it has left, as a volume does to a machine. Its lifetime has then lost time, and the dates of its
// earlier stay are no longer exact. So only the upper half of the result names the clock, and the lower is new with each stay.
func Stay(clock uint64, lastCommit []byte, random uint64) uint64 {
	var last lifetime
	switch {
	case clock == 0 || last.read(lastCommit[max(len(lastCommit)-readingBytes, 0):]) != nil:
		return clock
	case last.boot>>32 == clock>>32:
		return last.boot
	}
	return clock ^ uint64(uint32(random))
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
	note := make([]byte, 0, readingBytes)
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
