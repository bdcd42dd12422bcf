// Package tally is what a table needs in order to count its records by their keys' prefixes. It knows nothing of limits.
package tally

// Use is what some records take.
type Use struct {
	Keys  int64 `json:"keys"`
	Bytes int64 `json:"bytes"`
	// ReceiptBytes is the part of Bytes that goes by itself: receipts, and the deleted keys that are kept for theirs.
	ReceiptBytes int64 `json:"receiptBytes"`
	// ReservedBytes is no part of Bytes. It is for the expiries that keys may yet get, since a limit must not refuse those.
	ReservedBytes int64 `json:"reservedBytes,omitempty"`
}

// Charged returns what counts toward a limit.
func (u Use) Charged() int64 { return u.Bytes + u.ReservedBytes }

// Add adds another, so many times.
func (u *Use) Add(v Use, times int64) {
	u.Keys, u.Bytes, u.ReceiptBytes = u.Keys+times*v.Keys, u.Bytes+times*v.Bytes, u.ReceiptBytes+times*v.ReceiptBytes
	u.ReservedBytes += times * v.ReservedBytes
}

// Index is a prefix's place in a list.
type Index int

// None is that of no prefix.
const None Index = -1

// Scope picks prefixes by whether the latest list has added them.
type Scope uint8

// The scopes. They are bits.
const (
	Kept Scope = 1 << iota
	Added
)

// Ledger has the counts for one list of prefixes.
type Ledger interface {
	// Find returns the prefix for which a key counts.
	Find(key []byte) Index
	// Add counts a use so many times.
	Add(i Index, scope Scope, use Use, times int64)
	// AnyAdded reports whether the records that are held have to be counted.
	AnyAdded() bool
}
