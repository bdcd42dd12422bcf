// Package work says what the load generator sends and judges what comes back.
// A Plan lays out a workload's registers, a Ledger holds what is
// known of each of them, and each worker's Source makes operations and checks
// their replies against the Ledger.
package work

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Workload is a mix of traffic, with the load at which it runs unless the user
// names another.
type Workload struct {
	About string
	// Rate is in operations a second. Zero means a closed loop of Callers.
	Rate    float64
	Callers int
	// Conns and Pipeline are the connections, and the operations in flight on each.
	Conns, Pipeline int
	// ConnUses closes a connection after that many commands. Zero means never.
	ConnUses  int
	Registers int
	// Writes is the share of operations that write, and HotShare the most that go to hot registers.
	Writes, HotShare float64
	// streams divides the traffic.
	streams func(Options) []stream
}

const (
	kestrelRegisters = 2_000_000
	kestrelRate      = 300_000
	kestrelConns     = 40_000
	hotRegisters     = 10
	// quotaLimit is low enough for the popular quotas to sell out in a short run.
	quotaLimit = 1000
	// movingRegisters is the range over which the hot registers wander.
	movingRegisters = 1000
	largeRegisters  = 1000
)

// The peak is the rush at five times its size. One register takes peakTopRate, and peakHotRegisters take peakHotRate each.
const (
	peakRegisters, peakRate, peakConns = 20_000_000, 1_500_000, 200_000
	peakTopRate, peakHotRate           = 100_000, 20_000
	peakHotRegisters                   = 20
)

// Peak names the workload that is the project's measure.
const Peak = "peak"

// LargeGroup starts the names of the classes of large values that run beside small ones.
const LargeGroup = "large"

var plain = counter{}

func small(o Options) blob { return blob{sizes: cmp.Or(o.SmallSize, Sizes{stampSize, stampSize})} }

func kestrel(o Options) stream {
	return rest(o, group{"surge", small(o)}, group{"quota", counter{limit: quotaLimit}}, group{"promo", plain}, group{"lease", lease{}})
}

func large(o Options, share float64) stream {
	return stream{share: share, count: largeRegisters, groups: []group{{LargeGroup, blob{sizes: Sizes{o.ValueSize, o.ValueSize}}}}}
}

// peak spreads the rest evenly, since the first registers of a Zipf law would be hotter than the hot ones.
func peak(o Options) []stream {
	others := kestrel(o)
	others.share, others.spread = 1, uniform
	return []stream{
		{each: peakTopRate, count: 1, groups: []group{{"top", plain}}},
		{each: peakHotRate, count: peakHotRegisters, groups: []group{{"hot", plain}}},
		others,
	}
}

var workloads = map[string]Workload{
	Peak: {
		About: "the rush at five times its size, with one counter at 100,000 a second and twenty at 20,000, while a zone goes silent",
		Rate:  peakRate, Conns: peakConns, Pipeline: 1, Registers: peakRegisters, Writes: 0.5, HotShare: 1.0 / 3, streams: peak,
	},
	"rush": rush("ten hot counters, and Zipf traffic on surge multipliers, quotas, promo counters and leases", func(o Options) []stream {
		return []stream{hot(o, cmp.Or(o.Hot, hotRegisters), uniform), kestrel(o)}
	}),
	"counters": rush("the rush with counters only, which other systems can run too", func(o Options) []stream {
		return []stream{hot(o, cmp.Or(o.Hot, hotRegisters), uniform), rest(o, group{"cold", plain})}
	}),
	"moving": rush("the rush, with other hot registers after each --move-every", func(o Options) []stream {
		return []stream{hot(o, movingRegisters, moving), kestrel(o)}
	}),
	"mixed": rush("the rush, with one operation in a hundred on large values", func(o Options) []stream {
		return []stream{hot(o, cmp.Or(o.Hot, hotRegisters), uniform), kestrel(o), large(o, 0.01)}
	}),
	"values":  rush("reads and writes of small values, spread evenly", func(o Options) []stream { return only("value", small(o))(o) }),
	"leases":  rush("leases read, acquired, renewed and released, spread evenly", only("lease", lease{})),
	"hot":     {About: "adds to one register", Callers: 1024, Conns: 64, Pipeline: 256, Registers: 1, Writes: 1, streams: only("counter", plain)},
	"spread":  {About: "adds spread evenly", Callers: 8192, Conns: 64, Pipeline: 256, Registers: kestrelRegisters, Writes: 1, streams: only("counter", plain)},
	"single":  {About: "one caller, one add at a time", Callers: 1, Conns: 1, Pipeline: 1, Registers: 1, Writes: 1, streams: only("counter", plain)},
	"cas":     {About: "adds to one register by read and compare-and-swap, until each succeeds", Callers: 16, Conns: 80, Pipeline: 1, Registers: 1, Writes: 1, streams: only("loop", counter{by: swap})},
	"script":  {About: "adds to one register by a Lua script", Callers: 1024, Conns: 64, Pipeline: 256, Registers: 1, Writes: 1, streams: only("script", counter{by: script})},
	"rewrite": values("whole values, rewritten with random bytes", blob{}),
	"edit":    values("whole values, sent with eight bytes changed", blob{steady: true}),
	"patch":   values("eight bytes of a value, sent as a patch", blob{steady: true, patch: true}),
	"churn":   {About: "new keys, each set, read, deleted and read again", Callers: 1024, Conns: 64, Pipeline: 256, Registers: 1, Writes: 1, streams: transient("cycle", churn{})},
	"expiry":  {About: "new keys that expire together every five seconds", Rate: 100_000, Conns: 64, Pipeline: 256, Registers: 1, Writes: 0.8, streams: transient("key", expiring{})},
	"tag": {About: "counters that share one hash tag, and so one slot", Callers: 4096, Conns: 64, Pipeline: 256, Registers: 1_000_000, Writes: 0.5, streams: func(o Options) []stream {
		return []stream{{share: 1, count: o.Registers, tagged: true, groups: []group{{"counter", plain}}}}
	}},
	"vanish": {About: "clients that connect, send three commands and reset the connection", Rate: 15_000, Conns: 200, Pipeline: 1, ConnUses: 3, Registers: 100_000, Writes: 0.5, streams: only("counter", plain)},
	"zones":  zonesWorkload,
	"storm":  {About: "100,000 reads a second on counters that are being written", Rate: 110_000, Conns: 64, Pipeline: 256, Registers: 1000, Writes: 1.0 / 11, streams: only("counter", plain)},

	"hash-hot":      pipelined("HINCRBY on one hash of 100 fields", 1024, 100, only("field", counter{fields: 100})),
	"hash-spread":   pipelined("HINCRBY spread evenly over hashes of four fields", 8192, kestrelRegisters, only("hash", counter{fields: 4})),
	"window-hot":    pipelined("a script that keeps a sliding window of 100 ms in one sorted set", 1024, 1, only("window", window{100 * time.Millisecond, 30_000})),
	"window-spread": pipelined("sliding windows of 1 s, spread evenly", 8192, 100_000, only("window", window{time.Second, 100})),
	"promo": {
		About: "a script that admits each rider once, up to a million, into one set of UUIDs",
		Rate:  100_000, Conns: 64, Pipeline: 256, Registers: 1, Writes: 1, streams: only("promo", promo{1_000_000}),
	},

	"transfers":     pipelined("a script that moves 1 between two keys of a slot, spread evenly over pairs", 8192, 100_000, only("pair", counter{by: script, paired: true})),
	"transfers-hot": pipelined("transfers within one pair of keys", 1024, 1, only("pair", counter{by: script, paired: true})),
}

func pipelined(about string, callers, registers int, streams func(Options) []stream) Workload {
	return Workload{About: about, Callers: callers, Conns: 64, Pipeline: 256, Registers: registers, Writes: 1, streams: streams}
}

// Names lists the workloads.
func Names() []string { return slices.Sorted(maps.Keys(workloads)) }

// Lookup finds a workload by name.
func Lookup(name string) (Workload, error) {
	w, ok := workloads[name]
	if !ok {
		return w, fmt.Errorf("no workload %q: choose from %s", name, strings.Join(Names(), ", "))
	}
	return w, nil
}

func rush(about string, streams func(Options) []stream) Workload {
	return Workload{About: about, Rate: kestrelRate, Conns: kestrelConns, Pipeline: 1, Registers: kestrelRegisters, Writes: 0.5, HotShare: 0.6667, streams: streams}
}

func values(about string, b blob) Workload {
	return Workload{About: about, Callers: 64, Conns: 320, Pipeline: 1, Registers: largeRegisters, Writes: 1, streams: func(o Options) []stream {
		sized := b
		sized.sizes = Sizes{o.ValueSize, o.ValueSize}
		return only("value", sized)(o)
	}}
}

func hot(o Options, count int, s spread) stream {
	return stream{share: o.HotShare, count: count, spread: s, period: o.MoveEvery, groups: []group{{"hot", plain}}}
}

func rest(o Options, groups ...group) stream {
	return stream{share: 1 - o.HotShare, count: o.Registers, spread: zipf, groups: groups}
}

func only(name string, k kind) func(Options) []stream {
	return func(o Options) []stream {
		return []stream{{share: 1, count: o.Registers, groups: []group{{name, k}}}}
	}
}

func transient(name string, k kind) func(Options) []stream {
	return func(Options) []stream {
		return []stream{{share: 1, count: 1, transient: true, groups: []group{{name, k}}}}
	}
}
