package regridredis

import (
	"crypto/rand"
	"fmt"
	"strings"
	"time"
)

// prefix declares that a lane never goes back to an earlier id, so that its receipts can go early.
const prefix = "ack~"

// grace is how far a register's fence stays behind the cluster's time, in microseconds.
const grace = 100_000

// ids makes one connection's ids, of the form ack~lane@micros. It reads the wall clock once,
// so a later step of that changes nothing.
type ids struct {
	name         string
	origin       time.Time
	last, offset int64
}

func newIDs() *ids {
	s := &ids{origin: time.Now()}
	s.setClock(s.origin.UnixMicro())
	return s
}

func (s *ids) monotonic() int64 { return time.Since(s.origin).Microseconds() }

// rename starts new lanes.
func (s *ids) rename() { s.name, s.last = prefix+strings.ToLower(rand.Text()[:14]), 0 }

func (s *ids) setClock(micros int64) {
	s.offset = micros - s.monotonic()
	s.rename() // since a lane's ids must rise
}

// movePast moves a clock that is behind up to a time that the cluster has reached.
func (s *ids) movePast(fence int64) { s.offset = max(s.offset, fence+grace-s.monotonic()) }

// date dates the ids of a batch further ahead for each time that a fence has refused it.
func (s *ids) date(passes int) int64 {
	lead := int64(grace)<<min(max(passes-1, 0), 5) - grace
	s.last = max(s.last+1, s.monotonic()+s.offset+lead)
	return s.last
}

// lastingID makes an id that no fence refuses, in a lane of its own, so that it can stay the same for all of a command's keys.
func lastingID(name string, lane int, micros int64) string {
	return fmt.Sprintf("%s.%d:%d", strings.TrimPrefix(name, prefix), lane, micros)
}
