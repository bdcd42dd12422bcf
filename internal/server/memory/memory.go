// Package memory finds out how much memory a node may use, and shares it out.
package memory

import (
	"fmt"
	"math"
	"runtime/debug"
	"slices"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"
)

// Size is a number of bytes, written as in 512MiB or 8GB.
type Size int64

// Least is the smallest budget: enough for all slots' headers and some data.
const Least Size = 128 << 20

// UnmarshalText reads a budget.
func (s *Size) UnmarshalText(text []byte) error {
	bytes, err := humanize.ParseBytes(string(text))
	switch {
	case slices.Contains(text, ','): // which the library would drop, and so read 1,5GiB as 15 GiB
		return fmt.Errorf("%q has a comma, which could mean two things: write a size such as 1.5GiB or 1536MiB", text)
	case err != nil || bytes > math.MaxInt64:
		return fmt.Errorf("%q is not a size such as 512MiB or 8GB", text)
	case Size(bytes) < Least:
		return fmt.Errorf("%q is under %v, the least that a node needs", text, Least)
	}
	*s = Size(bytes)
	return nil
}

func (s Size) String() string { return humanize.IBytes(uint64(s)) }

// Budget is the memory that a node's process may take.
type Budget struct {
	Size Size
	// Source names what set it.
	Source string
	// Connections is what clients' connections take of it at present.
	Connections int64
	// Excess is that of the Heap. It takes the room of data and of new connections.
	Excess int64
}

// Limits are what bounds this process's memory. Only the cgroup's can change while it runs.
type Limits struct {
	// chosen is --max-memory, or zero. So is each of the others that cannot be read.
	chosen                                 Size
	machine, cgroup, goLimit, addressSpace uint64
}

// ReadLimits takes the operator's choice, or zero. Call it at the start, before anything has changed Go's memory limit.
func ReadLimits(chosen Size) *Limits {
	machine, _ := memlimit.FromSystem()
	return &Limits{chosen: chosen, machine: machine, goLimit: uint64(debug.SetMemoryLimit(-1)), addressSpace: freeAddressSpace()}
}

// Budget reads the cgroup again. If that fails, as it does while no descriptor is free, its last limit stands.
func (l *Limits) Budget() Budget {
	if limit, err := cgroupLimit(); err == nil {
		l.cgroup = max(limit, 1)
	}
	return l.tightest()
}

func (l *Limits) tightest() Budget {
	// A cgroup also counts the kernel's buffers for the process's sockets.
	cgroup := Budget{Size: Size(l.cgroup - l.cgroup/10), Source: "the cgroup"}
	bounds := []Budget{
		// The rest is for the system and other programs.
		{Size: Size(l.machine / 4 * 3), Source: "the machine"},
		cgroup,
		{Size: Size(l.goLimit), Source: "GOMEMLIMIT"},
		// Go's heap and the table each keep all the addresses that they have ever needed.
		{Size: Size(l.addressSpace / 2), Source: "ulimit -v"},
	}
	if l.chosen > 0 {
		// The operator may go right up to the cgroup's limit, but the kernel lets no one go beyond.
		if bounds = []Budget{{Size: l.chosen, Source: "--max-memory"}}; uint64(l.chosen) > l.cgroup {
			bounds = append(bounds, cgroup)
		}
	}
	least := Budget{Size: math.MaxInt64, Source: "nothing"}
	for _, b := range bounds {
		if b.Size > 0 && b.Size < least.Size {
			least = b
		}
	}
	least.Size = max(least.Size, Least)
	return least
}
