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
	"ERR", "TRYAGAIN", "CLUSTERDOWN", "UNKNOWN", "NOTAPPLIED", "IDEXPIRED", "IDREUSED", "DAMAGED",
	"WRONGTYPE", "NOAUTH", "WRONGPASS", "NOPERM", "NOSCRIPT", "CROSSSLOT", "EXECABORT",
}

// counters belong to one worker, so that counting needs no atomic operations.
type counters struct {
	commands, messages   uint64
	bytesRead, bytesSent uint64
	errors               [len(errorPrefixes)]uint64
	reads, writes        Histogram
}

func (c *counters) countErrors(line []byte, n int) {
	if end := bytes.IndexAny(line, " \r"); end > 0 {
		for i, prefix := range errorPrefixes {
			if string(line[:end]) == prefix {
				c.errors[i] += uint64(n)
				return
			}
		}
	}
	c.errors[0] += uint64(n)
}

func (c *counters) observe(kind engine.Kind, latency time.Duration, commands int) {
	h := &c.writes
	if kind == engine.Read {
		h = &c.reads
	}
	bucket := bits.Len64(uint64(max(latency-1, 0) / firstLatencyBound))
	h.Buckets[min(bucket, latencyBuckets)] += uint64(commands)
	h.Count += uint64(commands)
	h.Sum += latency * time.Duration(commands)
}

func (h *Histogram) add(other *Histogram) {
	for i, n := range other.Buckets {
		h.Buckets[i] += n
	}
	h.Count += other.Count
	h.Sum += other.Sum
}

// Stats returns the counters. It waits for each worker to finish with its connection,
// so it is not for workers.
func (s *Server) Stats() Stats {
	stats := Stats{
		Clients:  int(s.clients.Load()),
		Accepted: s.accepted.Load(),
		Rejected: s.rejected.Load(),
		Evicted:  s.evicted.Load(),
		Watched:  s.feeds.Stats(),
		Errors:   make(map[string]uint64, len(errorPrefixes)),
	}
	for _, w := range s.workers {
		w.addTo(&stats)
	}
	stats.InFlight, stats.BufferedBytes = int(s.load.inFlight.Load()), s.BufferedBytes()
	return stats
}

func (w *worker) addTo(stats *Stats) {
	w.mu.Lock()
	defer w.mu.Unlock()
	c := &w.counters
	stats.Commands += c.commands
	stats.Messages += c.messages
	stats.BytesRead += c.bytesRead
	stats.BytesSent += c.bytesSent
	stats.Reads.add(&c.reads)
	stats.Writes.add(&c.writes)
	for i, prefix := range errorPrefixes {
		stats.Errors[prefix] += c.errors[i]
	}
}
