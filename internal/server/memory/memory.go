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

// Default returns the tightest of the limits on this process. Call it at the start,
// before anything has changed Go's memory limit.
func Default() Budget {
	// A limit that cannot be read is as good as none, and comes as zero.
	machine, _ := memlimit.FromSystem()
	cgroup, _ := memlimit.FromCgroup()
	return tightest(machine, cgroup, uint64(debug.SetMemoryLimit(-1)), freeAddressSpace())
}

func tightest(machine, cgroup, goLimit, addressSpace uint64) Budget {
	least := Budget{Size: math.MaxInt64, Source: "nothing"}
	for _, b := range []Budget{
		// The rest is for the system and other programs.
		{Size: Size(machine / 4 * 3), Source: "the machine"},
		// A cgroup also counts the kernel's buffers for the process's sockets.
		{Size: Size(cgroup / 10 * 9), Source: "the cgroup"},
		{Size: Size(goLimit), Source: "GOMEMLIMIT"},
		// Go's heap and the table each keep all the addresses that they have ever needed.
		{Size: Size(addressSpace / 2), Source: "ulimit -v"},
	} {
		if b.Size > 0 && b.Size < least.Size {
			least = b
		}
	}
	least.Size = max(least.Size, Least)
	return least
}
