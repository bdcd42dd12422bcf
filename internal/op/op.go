// Package op encodes the operations on registers, and their replies. It is
// the language between the node that a client talks to, which parses commands
// (package command), and the slot's owner, which runs them (package register).
//
// Many commands share one operation. SETNX, GETSET and REG.SET are all a Set:
// they differ in its condition, its expiry and the shape of its reply.
package op

// Limits on what a client may send and get.
const (
	MaxKey   = 1 << 10
	MaxValue = 1 << 20
	// MaxSize bounds an encoded operation without its id. It has room for a value and for
	// another to compare with.
	MaxSize = 2*MaxValue + 1<<10
	// MaxReply bounds the reply of a script or a transaction.
	MaxReply = MaxValue + 1<<16
	// MaxSteps bounds the commands of a transaction or a script.
	MaxSteps = 1000
	// FrontSteps is how many more a transaction may have, since clients put them in front of a caller's.
	FrontSteps = 1
	// MaxRestoredVersion is the most that may be asked for without FORCE, and
	// MaxForcedVersion the most that a writer may ask for.
	MaxRestoredVersion = 1 << 52
	MaxForcedVersion   = 3 << 51
	// MaxImportedVersion is the most that an admin may ask for. The 2^50 below it are for
	// changes and imports, so that whatever a writer does can be backed up and restored.
	// As many lie above it, before 2^53, where JSON and Lua numbers stop being exact.
	MaxImportedVersion = 7 << 50
)

// Code says what an operation does.
type Code uint8

// The comments name the fields of Op that each operation reads.
const (
	Get        Code = iota + 1
	GetRange        // Min and Max, as GETRANGE counts them
	Wait            // Version; a Get that the owner may hold back. Its shape is News, Messages or else Versioned
	Set             // Value, If, Expiry
	Patch           // Value, Number (the offset) or AtEnd, If
	Add             // Number, Min, Max, Expiry
	AddFloat        // Value, FloatMin, FloatMax, Expiry
	Delete          // If
	Expire          // Expiry
	Acquire         // Value (the holder), Millis
	Renew           // Token, Millis
	Release         // Token
	Resolve         // ID
	Restore         // Version, Max (the least version if it cannot be that), Value, Type, Expiry; for a lease, Token and Millis; for a page, Series and Min
	RaiseFloor      // Version, Millis (the Unix time up to which to refuse ids), Value (the prefix whose ids those are)
	Multi           // Items, each an encoded operation; If, Guards, Match (see Reach)
	Eval            // Value (the script), Items (its arguments), Places, Match (see Reach)
	GetBit          // Number (the offset)
	SetBit          // Number (the offset), BitOn
	CountBits       // Min and Max, as for GetRange; InBits
	FindBit         // Min, Max if HasMax, InBits, BitOn
	Collect         // Type, Number (which of its commands), Items (the arguments after the key)
	Joint           // Number (a joint.Command), Places (its keys), Items (its other arguments)
	Queue           // as Acquire, and Match (a ticket), Places (the lease and its line)
	Unqueue         // Match, Places
	Recall          // as an Eval with a SHA-1 for its Value, or without a Value as a Multi with such steps; it only looks for ID's receipt
	Check           // Token; from release.V8 on
	Publish         // Value, Sharded; from release.V8 on, like the next
	Listen          // makes a channel, or keeps it
	codeEnd
)

// InLine reports whether the operation is that of a lease's waiter.
func (c Code) InLine() bool { return c == Queue || c == Unqueue }

// MayEndLease reports whether such a write can, and so can remove the keys that are bound to that.
func (c Code) MayEndLease() bool {
	return c == Delete || c == Release || c == Multi || c == Eval || c == Joint
}

// Shape says which facts the reply holds.
type Shape uint8

// GetRange, Resolve, Multi, Eval, Collect and those on bits and lines have one reply each,
// and ignore the shape.
const (
	Verdict       Shape = iota // [applied, version]
	VerdictNumber              // [applied, version, number]
	VerdictValue               // [applied, version, value]
	Versioned                  // [version, value or nil]
	Applied                    // 1 or 0
	OKOrNil                    // OK if applied
	OldValue                   // the value before the operation, or nil
	OldValueList               // the same in a list of one
	Length                     // the length of the value
	Sum                        // the result of an addition
	SumAndStep                 // [result, what was added]
	TypeName                   // that of the Type, or none
	TTLSeconds
	TTLMillis
	DeadlineSeconds
	DeadlineMillis
	Dump        // nil or [version, value, ttl, deadline, token], and then a collection's [type] or a bound key's [type, lease, token]
	Floor       // the version from which the slot's new registers count
	Stamp       // a number that any later change of the register exceeds
	FloorAndIDs // [that floor, the Unix ms up to which the slot refuses ids, and beyond which it does]
	News        // for a Wait: nil if the value is that of Op.Version, or else [stamp, value or nil]
	Messages    // for a Wait: a channel.Page of those after the number Op.Version
	Usage       // nil, or what EstimateUsage gives
	shapeEnd
)

// Condition is what must hold for an operation to apply.
type Condition uint8

// The conditions.
const (
	Always Condition = iota
	IfAbsent
	IfPresent
	IfVersion  // the version is Op.Version, 0 if absent
	IfEqual    // present, with the value Op.Match
	IfNotEqual // absent, or with another value than Op.Match
	// IfUnchanged is for a Multi: there has been no change since the stamp Op.Version.
	IfUnchanged
	// IfAbsentBelow is for a Restore: the key is absent, and its slot's floor is below Op.Number.
	IfAbsentBelow
	conditionEnd
)

// Expiry says what a write does to the register's expiry.
type Expiry uint8

// The changes to an expiry.
const (
	KeepExpiry Expiry = iota
	NoExpiry
	ExpireIn // Op.Millis from now
	ExpireAt // Op.Millis is a Unix time
	expiryEnd
)

// Flags are an operation's options.
type Flags uint16

// The flags.
const (
	HasMin Flags = 1 << iota
	HasMax
	Saturate   // stop at a bound instead of refusing
	AtEnd      // patch at the end of the value, or restore the last page
	IfLasting  // set the expiry only if there is none
	IfExpiring // only if there is one
	IfLater    // only if that lengthens the register's life
	IfSooner   // only if that shortens it
	ReadOnly   // the script may not write
	NoKey      // the script names no register
	BitOn      // the bit to set or find is 1
	InBits     // a range counts bits, not bytes
	OfAnyType  // the Length of a collection is its size
	Drawn      // the reply is drawn at random
	Confined   // its scripts may use no collections, RENAME or COPY
	Restrained // the Restore may not raise the versions of other keys

	// The bits are used up, so these share theirs with flags of other operations.
	Sharded  = BitOn // the message is for SSUBSCRIBE
	OnlyKeys = BitOn // the News of a channel is that of an absent key
	// Tentative marks a pop that will be tried again. If it finds nothing, it gives NothingYet and leaves its id unused.
	Tentative = BitOn
)

// Op is one operation. Fields that its Code does not read are left zero.
type Op struct {
	Code   Code
	Shape  Shape
	If     Condition
	Expiry Expiry
	Flags  Flags
	Type   Type
	// ID makes a write run at most once. The zero ID is none.
	ID ID
	// At is the key that an item of a Multi acts on.
	At         Place
	Tie        Tie
	LeaseAt    Place
	LeaseToken uint64

	Number, Min, Max, Millis int64
	Version, Token           uint64
	// Series is shared by the pages of one restored collection. Without HasMin it cancels them.
	Series uint64

	Value, Match       []byte
	FloatMin, FloatMax []byte
	// Items is a series of byte strings, each written by wire.AppendBytes.
	Items []byte
	// Keys is such a series too: the keys from place 1 on. An item of a Multi has none of its own.
	Keys []byte
	// Places, for an Eval, lists the script's KEYS. Without any it has the key at At, or NoKey.
	// Guards, for a Multi, lists keys that must not have changed since their stamps.
	Places, Guards []byte
}
