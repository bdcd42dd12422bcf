package room

import (
	"slices"

	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

// Resource is something of which a slot takes room.
type Resource int

// The resources.
const (
	Memory Resource = iota
	Disk
	resources
)

func (r Resource) String() string { return [resources]string{"memory", "disk"}[r] }

// Size is bytes of each Resource. For the disk they are those of live data, of which the file takes a multiple.
type Size [resources]int64

func (s *Size) add(other Size, times int64) {
	for resource := range s {
		s[resource] += times * other[resource]
	}
}

func (s *Size) raise(other Size) {
	for resource := range s {
		s[resource] = max(s[resource], other[resource])
	}
}

// recordBytes is about what a record takes in memory beyond its size on disk.
const recordBytes = 64

// Account is what a node says of its room.
type Account struct {
	// Limit is where growth is refused, or zero where that is not known.
	Limit Size `json:"limit"`
	Used  Size `json:"used"`
	// Has holds the slots in which the node votes. Others may have only begun to arrive.
	Has slotset.Set `json:"has,omitzero"`
	// Sizes has the slots that it serves, and Unreachable their voters that it does not hear.
	Sizes       map[uint16]Size `json:"sizes,omitempty"`
	Unreachable []engine.NodeID `json:"unreachable,omitempty"`
	// Largest stands for Sizes in a brief account. None of them has more of any resource.
	Largest Size `json:"largest,omitzero"`
}

// Shorten makes an account brief. The sizes of all slots take the steward tens of milliseconds to read.
func (a *Account) Shorten() { a.Largest, a.Sizes = a.largest(), nil }

func (a *Account) largest() Size {
	most := a.Largest
	for _, size := range a.Sizes {
		most.raise(size)
	}
	return most
}

// Tally builds an Account slot by slot.
type Tally struct {
	self    engine.NodeID
	account Account
	// weight is that of all slots, by which the memory in use is divided among them.
	weight int64
}

// NewTally starts a node's account.
func NewTally(self engine.NodeID) *Tally {
	return &Tally{self: self, account: Account{Sizes: map[uint16]Size{}}}
}

// Add counts a slot that the node holds.
func (t *Tally) Add(r *engine.SlotReport) {
	weight := r.Registers.Bytes() + recordBytes*r.Registers.Records()
	if t.weight += weight; r.Serving {
		t.account.Sizes[r.Slot] = Size{Memory: weight, Disk: r.Registers.Bytes()}
	}
	for _, m := range r.Members {
		switch {
		case !m.Voter:
		case m.ID == t.self:
			t.account.Has.Add(r.Slot)
		case r.Serving && !m.Reachable && !slices.Contains(t.account.Unreachable, m.ID):
			t.account.Unreachable = append(t.account.Unreachable, m.ID)
		}
	}
}

// Account ends the tally.
func (t *Tally) Account(used, limit Size) *Account {
	t.account.Used, t.account.Limit = used, limit
	for slot, size := range t.account.Sizes {
		size[Memory] = int64(float64(size[Memory]) * float64(used[Memory]) / float64(max(t.weight, 1)))
		t.account.Sizes[slot] = size
	}
	return &t.account
}

// share is the part of the limit that a size would take.
func (a *Account) share(size Size, resource Resource) float64 {
	if a.Limit[resource] <= 0 {
		return 0
	}
	return float64(size[resource]) / float64(a.Limit[resource])
}

// tightest returns the resource of which a size would take the largest share.
func (a *Account) tightest(size Size) (Resource, float64) {
	if disk := a.share(size, Disk); disk > a.share(size, Memory) {
		return Disk, disk
	}
	return Memory, a.share(size, Memory)
}
