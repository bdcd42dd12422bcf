package front

import (
	"bytes"
	"math/bits"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

// errorPrefixes are the keys of Stats.Errors. The first stands for all others too,
// since a script can make up prefixes without end.
var errorPrefixes = [...]string{
	"ERR", "TRYAGAIN", "CLUSTERDOWN", "UNKNOWN", "NOTAPPLIED", "IDEXPIRED", "IDREUSED", "IDAHEAD", "DAMAGED",
	"WRONGTYPE", "NOAUTH", "WRONGPASS", "NOPERM", "NOSCRIPT", "CROSSSLOT", "EXECABORT",
}

// counters belong to one loop, so that counting needs no atomic operations.
type counters struct {
	commands, evicted    uint64
	bytesRead, bytesSent uint64
	errors               [len(errorPrefixes)]uint64
	reads, writes        Histogram
}

func (c *counters) countError(line []byte) {
	if end := bytes.IndexAny(line, " \r"); end > 0 {
		for i, prefix := range errorPrefixes {
			if string(line[:end]) == prefix {
				c.errors[i]++
				return
			}
		}
	}
	c.errors[0]++
}

func (c *counters) observe(kind engine.Kind, latency time.Duration) {
	h := &c.writes
	if kind == engine.Read {
		h = &c.reads
	}
	bucket := bits.Len64(uint64(max(latency-1, 0) / firstLatencyBound))
	h.Buckets[min(bucket, latencyBuckets)]++
	h.Count++
	h.Sum += latency
}

func (h *Histogram) add(other *Histogram) {
	for i, n := range other.Buckets {
		h.Buckets[i] += n
	}
	h.Count += other.Count
	h.Sum += other.Sum
}

// Stats returns the counters. It waits for each loop's current batch, so the
// backend must not call it from Submit.
func (s *Server) Stats() Stats {
	stats := Stats{
		Clients:  int(s.clients.Load()),
		Accepted: s.accepted.Load(),
		Rejected: s.rejected.Load(),
		Errors:   make(map[string]uint64, len(errorPrefixes)),
	}
	s.eachLoop(func(l *loop) { l.addTo(&stats) })
	return stats
}

func (l *loop) addTo(stats *Stats) {
	c := &l.counters
	stats.InFlight += l.inFlight.used
	stats.BufferedBytes += int64(l.inFlightBytes.used + l.heldBytes.used)
	stats.Commands += c.commands
	stats.Evicted += c.evicted
	stats.BytesRead += c.bytesRead
	stats.BytesSent += c.bytesSent
	stats.Reads.add(&c.reads)
	stats.Writes.add(&c.writes)
	for i, prefix := range errorPrefixes {
		stats.Errors[prefix] += c.errors[i]
	}
}
