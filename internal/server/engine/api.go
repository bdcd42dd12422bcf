package engine

import (
	"cmp"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/engine/elect"
	"github.com/regrid/regrid/internal/server/engine/execute"
	"github.com/regrid/regrid/internal/server/engine/execute/scan"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/engine/hub"
	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/persist"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/table"
)

// These types and constants of the engine's parts are its interface too, and are described there.
type (
	NodeID     = quorum.NodeID
	Limits     = limit.Limits
	Memory     = limit.Memory
	Request    = forward.Request
	Previewer  = forward.Previewer
	Kind       = forward.Kind
	Status     = forward.Status
	Frame      = hub.Frame
	Notes      = hub.Notes
	Fitness    = hub.Fitness
	Layout     = hub.Layout
	Commit     = persist.Commit
	File       = persist.File
	Use        = execute.Use
	HotKey     = execute.HotKey
	ScanPage   = scan.Page
	ScanSum    = scan.Sum
	ScanDetail = scan.Detail
	Holding    = paxos.Holding
	Permit     = paxos.Permit
	PermitKind = paxos.PermitKind
	Voter      = paxos.Voter
	Naming     = quorum.Naming
	Places     = quorum.Places
	Automatic  = paxos.Automatic
	Tier       = elect.Tier

	WindowChanges = execute.WindowChanges
)

const (
	Slots                                          = keyslot.Count
	LongestQueued                                  = forward.LongestQueued
	UserSpace, SystemSpace                         = forward.UserSpace, forward.SystemSpace
	PrefixSpace                                    = forward.PrefixSpace
	Read, Write, WriteOnce, Watch, Scan            = forward.Read, forward.Write, forward.WriteOnce, forward.Watch, forward.Scan
	OK, Unavailable, Overloaded, Unknown           = forward.OK, forward.Unavailable, forward.Overloaded, forward.Unknown
	Far, Elsewhere, LastTier                       = elect.Far, elect.Elsewhere, elect.LastTier
	MostHotKeys                                    = execute.MostHotKeys
	MaxHold                                        = forward.MaxHold
	ScanKeys, ScanCount, ScanDumps                 = scan.Keys, scan.Count, scan.Dumps
	Resume, Salvage, Refound, Discard, SalvageLeap = paxos.Resume, paxos.Salvage, paxos.Refound, paxos.Discard, paxos.SalvageLeap
	Strict, FourOfFive, BareMajority               = paxos.Strict, paxos.FourOfFive, paxos.BareMajority
)

// Small reports whether a slot's voters are too few to tell that their header is not from an old disk.
func Small(voters, replicas int) bool { return quorum.Small(voters, replicas) }

// DefaultLimits returns the limits of a Config that names none.
func DefaultLimits() Limits { return limit.Default() }

// AppendScanOp encodes the operation of a Scan. A slot starts at cursor 0.
func AppendScanOp(dst []byte, cursor uint32, detail ScanDetail) []byte {
	return scan.AppendOp(dst, cursor, detail)
}

// AppendScanCut has an encoded Scan read under a cut, unless the id is zero.
func AppendScanCut(encoded []byte, id uint64) []byte { return scan.AppendCut(encoded, id) }

// ParseScanReply decodes the reply to a Scan. The keys share its memory.
func ParseScanReply(reply []byte, detail ScanDetail) (ScanPage, error) {
	return scan.ParseReply(reply, detail)
}

// Config is what a Node needs to know of itself.
type Config struct {
	ID NodeID
	// Incarnation is new whenever the node may have forgotten something. It is
	// never zero, and must be on disk before the node sends anything.
	Incarnation uint64
	// Past has the disk's last incarnations before that, oldest first.
	Past []uint64
	// Position may be nil.
	Position Position
	// Run is new at every start of the process, and never zero. It also seeds
	// the jitter of retries.
	Run uint64
	// Boot names the monotonic clock of Advance: runs with the same one share it. Zero
	// means that no other run does.
	Boot uint64
	// Old says that the disk is known to be an old copy, or to have lost data. The node
	// then counts in no takeover of a slot until it has been trusted in it again.
	Old bool
	// InDoubt says that it may have, though nothing proves it. No assumption then counts the node.
	InDoubt bool
	// Replicas is how many members the cluster gives a slot, or zero until SetReplicas.
	Replicas int
	// Notes may be nil, and then no peer can reveal that.
	Notes Notes
	// Version says what the node may send and store, until SetVersion. Zero means release.Current.
	Version release.Version
	// RetryWindow is the served time for which receipts are kept.
	RetryWindow time.Duration
	// Limits may be left zero, which means DefaultLimits.
	Limits Limits
	// OnDoomed, which is for checkers, is told if the node proposes what it knows that no majority has room for. It may be nil.
	OnDoomed func(key []byte)

	// Layout says how many shards the node has, and which slots. It may be left zero, which means one.
	Layout Layout
}

func (c Config) withDefaults() Config {
	c.Limits, c.Layout = cmp.Or(c.Limits, DefaultLimits()), cmp.Or(c.Layout, Layout{Shards: 1})
	c.Boot, c.Version = cmp.Or(c.Boot, c.Run), cmp.Or(c.Version, release.Current)
	return c
}

// Ready is the result of a shard's step, beside its records and its mail. It is valid until the next Flush.
type Ready struct {
	Done []*Request
	// Wake is the longest that the caller may wait before the shard's next step, unless its port is pending.
	Wake time.Duration
}

// Stats are a node's counters and gauges.
type Stats struct {
	Accepts      uint64 // register states stored
	RepairWrites uint64 // registers that a takeover found split
	Takeovers    uint64
	Handovers    uint64
	CatchUps     uint64 // states sent to lagging members
	CaughtUp     uint64 // pages of such states taken here
	Rounds       uint64
	Operations   uint64 // run here as owner
	Forwards     uint64
	Deferred     uint64 // operations that a batch had no time for
	TakenBack    uint64 // keys whose changes a takeover had torn from others'
	// Paced counts the times that a frame was held back, and Relayed the packets that were passed on for others. They are the hub's.
	Paced, Relayed uint64

	Records, Receipts, ReceiptBytes, LiveBytes int64
	Memory                                     table.Memory
	// Skew is how far the wall clock is ahead of the time that most neighbours keep. ClocksSplit says that they keep none.
	Skew                           time.Duration
	ClocksSplit                    bool
	HeldSlots, OwnedSlots, Pending int
	Shards                         int
	// Benched says that the node gives up its slots, because it has answered late.
	Benched bool
}

// Add adds those of another shard of the same node.
func (s *Stats) Add(t Stats) {
	s.Accepts, s.RepairWrites, s.CatchUps = s.Accepts+t.Accepts, s.RepairWrites+t.RepairWrites, s.CatchUps+t.CatchUps
	s.Takeovers, s.Handovers, s.CaughtUp = s.Takeovers+t.Takeovers, s.Handovers+t.Handovers, s.CaughtUp+t.CaughtUp
	s.Rounds, s.Operations, s.Forwards = s.Rounds+t.Rounds, s.Operations+t.Operations, s.Forwards+t.Forwards
	s.Deferred, s.TakenBack, s.Shards = s.Deferred+t.Deferred, s.TakenBack+t.TakenBack, s.Shards+t.Shards
	s.Records, s.LiveBytes = s.Records+t.Records, s.LiveBytes+t.LiveBytes
	s.Receipts, s.ReceiptBytes = s.Receipts+t.Receipts, s.ReceiptBytes+t.ReceiptBytes
	s.Memory.Used, s.Memory.Held, s.Memory.Mapped = s.Memory.Used+t.Memory.Used, s.Memory.Held+t.Memory.Held, s.Memory.Mapped+t.Memory.Mapped
	s.HeldSlots, s.OwnedSlots, s.Pending = s.HeldSlots+t.HeldSlots, s.OwnedSlots+t.OwnedSlots, s.Pending+t.Pending
	s.Benched, s.ClocksSplit = s.Benched || t.Benched, s.ClocksSplit || t.ClocksSplit
	if t.Skew.Abs() > s.Skew.Abs() { // A shard learns of it with its next step.
		s.Skew = t.Skew
	}
}

// SlotReport is what one node knows of a slot that it holds. It is valid only
// during the callback of Node.Report.
type SlotReport struct {
	Slot  uint16
	Epoch uint32
	// Owner is zero if this node hears none.
	Owner NodeID
	// Serving is set if this node owns the slot and answers for it. Only then
	// are Moving, Operations and the standing of other members known.
	Serving bool
	// Stuck is set if there is no owner, and a campaign has found no quorum.
	Stuck bool
	// Trusted and OnceTrusted are this node's own standing. A member that was once trusted counts in a
	// takeover, though for less if it is not trusted.
	Trusted, OnceTrusted bool
	// Moving is set while the members differ from the placement.
	Moving bool
	// Shedding is set while former members, which Members lacks, could count again after a crash.
	Shedding bool
	// AbsenceNoted says that the header has a proven note that members are away.
	AbsenceNoted bool
	// AlwaysThree says that the slot is known never to have had fewer voters.
	AlwaysThree bool
	// WindowChange is a change of the retry window that every later owner will know of.
	WindowChange uint32
	// Operations counts those run in this tenure.
	Operations uint64
	Members    []MemberReport
	// Registers tells the slot's size.
	Registers *table.Slot
}

// MemberReport is one member's standing in a slot.
type MemberReport struct {
	ID NodeID
	// Incarnation is the one that the header names.
	Incarnation                         uint64
	Voter, Reachable, Trusted, CaughtUp bool
	// A move needs a majority of the voters before it, and one of those after it.
	OnlyBefore, OnlyAfter bool
	// Awaited is set if the owner has had no answer from it yet, and it has not rebooted. That says nothing against its vote.
	Awaited bool
	// Spared is set if it lags only because it has just been left out of a large change.
	Spared bool
	// Stalled is set if it says that its disk takes no writes.
	Stalled bool
	// Slow is set if its disk or link is slow and the owner's is not, or if it has given slots away for
	// its relief. Ready says that it would be handed a slot now.
	Slow, Ready bool
}

// Sound reports whether the member does its part in the slot.
func (m MemberReport) Sound() bool {
	return m.Reachable && (m.Trusted || m.Awaited) && (m.CaughtUp || m.Spared)
}

// Takeover counts the slots that this node has begun to serve for one reason.
type Takeover struct {
	// Former is their last owner, or zero if this node knew of none.
	Former NodeID
	Reason string
	// Planned says that no fault was behind it.
	Planned bool
	Slots   int
}
