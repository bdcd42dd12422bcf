package engine

import (
	"time"

	"github.com/regrid/regrid/internal/server/table"
)

// Slots is the number of slots over which keys are spread.
const Slots = 16384

// The first byte of a key says whose it is, so that no client can name a
// header or the cluster map.
const (
	UserSpace   = 'u'
	SystemSpace = 's'
	headerSpace = 'h'
)

// NodeID names a data directory for life. It is random and never zero.
type NodeID uint64

// Config is what a Node needs to know of itself.
type Config struct {
	ID NodeID
	// Incarnation is new whenever the node may have forgotten something. It is
	// never zero, and must be on disk before the node sends anything.
	Incarnation uint64
	// Run is new at every start of the process, and never zero. It also seeds
	// the jitter of retries.
	Run uint64
	// Old says that the disk is known to be an old copy, or to have lost data. The node
	// then counts in no takeover of a slot until it has been trusted in it again.
	Old bool
	// RetryWindow is the served time for which receipts are kept.
	RetryWindow time.Duration
	// Limits may be left zero, which means DefaultLimits.
	Limits Limits
}

// Kind tells the core how it may treat a request.
type Kind uint8

const (
	// Read changes nothing, so it may be sent again.
	Read Kind = iota
	// Write has no id, so it is never sent again once it may have run.
	Write
	// WriteOnce has an id, so it may be sent again.
	WriteOnce
	// Watch is a read that the owner holds back, for at most Request.Hold,
	// while the register keeps the version that the operation names.
	Watch
	// Scan lists one page of a slot's keys; see AppendScanOp and ParseScanReply.
	Scan
)

// Status says how a request ended.
type Status uint8

const (
	// OK means that Request.Reply holds the answer.
	OK Status = iota
	// Unavailable means that no majority was reached, and that the request did
	// not and will not take effect.
	Unavailable
	// Overloaded means that a limit was met, and that the request did not and
	// will not take effect.
	Overloaded
	// Unknown means that the write may or may not take effect.
	Unknown
)

// MaxHold bounds Request.Hold. A longer wait is a series of watches.
const MaxHold = 500 * time.Millisecond

// Request is one operation on one register. From Submit until it appears in
// Ready.Done it belongs to the core; after that it may be used again.
type Request struct {
	Slot uint16
	Kind Kind
	// Key starts with its space. A Scan has none.
	Key []byte
	// Op is an operation as package register encodes it.
	Op []byte
	// Session is the same for requests of one connection, which take effect in
	// order for each key. Zero asks for no order.
	Session uint64
	Hold    time.Duration
	// Queued is how long the request had waited before Submit. It counts toward
	// the deadline.
	Queued time.Duration
	// Context is the caller's own.
	Context any

	Status Status
	// Reply is overwritten, reusing its capacity.
	Reply []byte

	transit transit
}

// Frame is a batch of messages for one peer.
type Frame struct {
	To   NodeID
	Data []byte
}

// Commit is a batch of states for the disk.
type Commit struct {
	Number uint64
	// Payload stays valid until Node.Stored.
	Payload []byte
	// KeepFrom is the oldest commit that holds the only copy of anything, once
	// this one is durable.
	KeepFrom uint64
}

// Ready is the I/O that a batch of inputs has led to. All of it may be done at
// once and in any order: an answer that vouches for a stored state stays inside
// the core until Node.Stored reports the commit that holds that state. It is
// valid until the next call of the Node.
type Ready struct {
	Frames []Frame
	// Commit is nil while an earlier one awaits Node.Stored.
	Commit *Commit
	Done   []*Request
	// HangUp names peers whose links are to be closed. The core has let go of them.
	HangUp []NodeID
	// Dial names peers to which a link is wanted. The core repeats the wish
	// while it lasts.
	Dial []NodeID
	// Wake is the longest that the caller may wait before the next Advance and
	// Flush.
	Wake time.Duration
}

// Stats are a node's counters and gauges.
type Stats struct {
	Accepts      uint64 // register states stored
	RepairWrites uint64 // registers that a takeover found split
	Takeovers    uint64
	Handovers    uint64
	CatchUps     uint64 // states sent to lagging members
	Rounds       uint64
	Operations   uint64 // run here as owner
	Forwards     uint64
	Deferred     uint64 // operations that a batch had no time for
	Paced        uint64 // times that a frame was held back
	Relayed      uint64 // packets passed on for others

	Records, Receipts, ReceiptBytes, LiveBytes int64
	Memory                                     table.Memory
	HeldSlots, OwnedSlots, Pending             int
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
	// Trusted and Witness are this node's own standing. A witness counts in a
	// takeover, though for less if it is not trusted.
	Trusted, Witness bool
	// Moving is set while the members differ from the placement.
	Moving bool
	// Operations counts those run in this tenure.
	Operations uint64
	Members    []MemberReport
}

// MemberReport is one member's standing in a slot.
type MemberReport struct {
	ID NodeID
	// Incarnation is the one that the header names.
	Incarnation                         uint64
	Voter, Reachable, Trusted, CaughtUp bool
	// Spared is set if it lags only because it has just been left out of a large change.
	Spared bool
	// Slow is set if its disk is slow and the owner's is not. Ready says that it
	// would be handed a slot now.
	Slow, Ready bool
}

// HotKey is a busy register that this node owns.
type HotKey struct {
	Key       string // without its space
	Slot      uint16
	PerSecond float64
}
