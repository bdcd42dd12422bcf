// Package stats counts what clients ask of a node, and how long they wait.
package stats

import (
	"bytes"
	"math/bits"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/feed"
)

// LatencyBounds are the upper bounds of the buckets of a Histogram. They double
// from 64 µs to about 2 s.
var LatencyBounds = func() (bounds [latencyBuckets]time.Duration) {
	for i := range bounds {
		bounds[i] = firstLatencyBound << i
	}
	return bounds
}()

const (
	latencyBuckets    = 16
	firstLatencyBound = 64 * time.Microsecond
)

// Histogram counts the time from reading a command to having its reply.
type Histogram struct {
	// Buckets are not cumulative. The last counts what exceeds every bound.
	Buckets [latencyBuckets + 1]uint64
	Count   uint64
	Sum     time.Duration
}

// Stats are a Server's counters and gauges.
type Stats struct {
	Clients       int
	InFlight      int   // requests that the backend holds
	BufferedBytes int64 // partial commands, requests and unsent replies
	Watched       feed.Stats

	Accepted, Rejected   uint64 // connections
	Evicted              uint64 // connections closed for holding memory, stalling, or watching a key that cannot be read
	Commands             uint64
	Messages             uint64 // sent to subscribers
	BytesRead, BytesSent uint64
	// Errors counts error replies by prefix, such as TRYAGAIN. The set of keys is
	// fixed: any other prefix counts as ERR.
	Errors map[string]uint64
	// Overloaded is the part of TRYAGAIN that came of this node's load, and not of a user's rate, a key's state or the like.
	// It includes the datagrams that clients have held back at its wish.
	Overloaded uint64
	// Reads and Writes leave out REG.WAIT.
	Reads, Writes Histogram
	ByCommand     ByCommand
	ByStage       ByStage
	Datagrams     Datagrams
}

// Datagrams counts packets on the UDP port.
type Datagrams struct {
	Received uint64
	// These were dropped: for having waited too long, as not opening under a ticket, as copies of others, and as repeats of calls that are only slow.
	Late, Unreadable, Repeated, Hasty uint64
	// Restamped were answered with the node's stamp alone. Unsent are the replies that the kernel refused.
	Restamped, Unsent uint64
}

func (d *Datagrams) add(other *Datagrams) {
	d.Received += other.Received
	d.Late += other.Late
	d.Unreadable += other.Unreadable
	d.Repeated += other.Repeated
	d.Hasty += other.Hasty
	d.Restamped += other.Restamped
	d.Unsent += other.Unsent
}

// ByCommand is indexed by acl.Command. ONCE counts as the command that it wraps.
type ByCommand [1 << 8]struct {
	Calls uint64
	// Time is the sum of their waits. It is zero for a command that names no register.
	Time time.Duration
}

// ErrorPrefixes are the keys of Stats.Errors. The first stands for all others too,
// since a script can make up prefixes without end.
var ErrorPrefixes = [...]string{
	"ERR", "TRYAGAIN", "CLUSTERDOWN", "UNKNOWN", "NOTAPPLIED", "IDEXPIRED", "IDREUSED", "DAMAGED", "OOM",
	"WRONGTYPE", "NOAUTH", "WRONGPASS", "NOPERM", "NOSCRIPT", "CROSSSLOT", "EXECABORT",
}

// Counters belong to one worker, so that counting needs no atomic operations.
type Counters struct {
	Commands, Messages, Overloaded uint64
	BytesRead, BytesSent           uint64
	errors                         [len(ErrorPrefixes)]uint64
	reads, writes                  Histogram
	ByCommand                      ByCommand
	ByUser                         ByUser
	ByStage                        ByStage
	Datagrams                      Datagrams
}

// CountErrors counts n replies to a user that are this error.
func (c *Counters) CountErrors(user int, line []byte, n int) {
	if end := bytes.IndexAny(line, " \r"); end > 0 {
		for i, prefix := range ErrorPrefixes {
			if string(line[:end]) == prefix {
				c.errors[i] += uint64(n)
				if prefix == "TRYAGAIN" || prefix == "OOM" {
					c.ByUser.Of(user).Refusals += uint64(n)
				}
				return
			}
		}
	}
	c.errors[0] += uint64(n)
}

// Observe counts so many operations that have been answered.
func (c *Counters) Observe(kind engine.Kind, latency time.Duration, commands int) {
	h := &c.writes
	if kind == engine.Read {
		h = &c.reads
	}
	h.Observe(latency, commands)
}

// Observe counts so many commands that took that long.
func (h *Histogram) Observe(latency time.Duration, commands int) {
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

// AddTo adds the counters to a sum, whose Errors must not be nil.
func (c *Counters) AddTo(stats *Stats) {
	stats.Commands += c.Commands
	stats.Overloaded += c.Overloaded
	stats.Messages += c.Messages
	stats.BytesRead += c.BytesRead
	stats.BytesSent += c.BytesSent
	for i, each := range &c.ByCommand {
		stats.ByCommand[i].Calls += each.Calls
		stats.ByCommand[i].Time += each.Time
	}
	for i := range c.ByStage {
		stats.ByStage[i].add(&c.ByStage[i])
	}
	stats.Datagrams.add(&c.Datagrams)
	stats.Reads.add(&c.reads)
	stats.Writes.add(&c.writes)
	for i, prefix := range ErrorPrefixes {
		stats.Errors[prefix] += c.errors[i]
	}
}
