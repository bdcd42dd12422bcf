package op

// Fault is a well-known error, which takes one byte in a reply. The zero Fault
// is none. Receipts store these numbers, so add new ones at the end.
type Fault uint8

// The faults.
const (
	NotInteger Fault = iota + 1
	NotFloat
	Overflow
	NotFinite
	TooLong
	HeldLease
	NotLease
	NotApplied
	IDExpired
	LaneMovedOn
	IDReused
	IDAhead
	ReceiptsFull
	DiskFull
	ReplyTooLong
	Malformed
	Damaged
	Indexing
	MemoryFull
	WrongType
	CollectionFull
	BadDump
	TooManyKeys
	ChangesTooMuch
	LeaseKeyTooLong
	// OneKeyYet is only in receipts from before format 6.
	OneKeyYet
	CombinesTooMuch
	// CutEnded must keep its text, by which the exports of all releases know it.
	CutEnded
	RewritesTooMuch
	NeedsPages
	BeingRestored
	PrefixFull
	PageOutOfTurn
	ChainBroken
	// NothingYet is in no receipt, and reaches no client.
	NothingYet
	faultEnd
)

// Clients act on an error's code, as clients/SPEC.md says. That of IDAhead comes last.
var faultTexts = [faultEnd][]byte{
	NotInteger:   []byte("ERR value is not an integer or out of range"),
	NotFloat:     []byte("ERR value is not a valid float"),
	Overflow:     []byte("ERR increment or decrement would overflow"),
	NotFinite:    []byte("ERR increment would produce NaN or Infinity"),
	TooLong:      []byte("ERR string exceeds maximum allowed size (1 MiB)"),
	HeldLease:    []byte("WRONGTYPE Operation against a key holding a lease"),
	NotLease:     []byte("WRONGTYPE Operation against a key holding a value that is not a lease"),
	NotApplied:   []byte("NOTAPPLIED the operation did not run, and its id is closed"),
	IDExpired:    []byte("IDEXPIRED the register has dropped receipts as recent as this id"),
	LaneMovedOn:  []byte("IDEXPIRED the id's lane has moved on to a later operation"),
	IDReused:     []byte("IDREUSED the id was used on this key for a different command"),
	IDAhead:      []byte("ERR the operation id is dated more than a quarter of the retry window ahead; check the clocks (IDAHEAD)"),
	ReceiptsFull: []byte("TRYAGAIN the memory for receipts is full"),
	DiskFull:     []byte("TRYAGAIN the disk is full"),
	MemoryFull:   []byte("OOM a node that holds this key has reached its --max-memory; delete keys, or add memory or nodes"),
	PrefixFull:   []byte(`OOM the keys with this prefix have reached their memory limit; delete some, or raise it with "regrid configure --prefixes"`),
	ReplyTooLong: []byte("ERR the reply would be too long, so nothing was changed"),
	Malformed:    []byte(`TRYAGAIN the key's owner does not know this operation, which may need "regrid upgrade finish"`),
	Damaged:      []byte("DAMAGED the register's stored state cannot be read"),
	ChainBroken:  []byte("TRYAGAIN the operation that this one follows has not succeeded, so this one did not take effect"),
	NothingYet:   []byte("TRYAGAIN there is nothing to pop yet"),
	Indexing:     []byte("TRYAGAIN the register's new owner is still indexing receipts as old as this id"),

	WrongType:      []byte("WRONGTYPE Operation against a key holding the wrong kind of value"),
	CollectionFull: []byte("ERR collection exceeds maximum allowed size (64 MiB, and 1 MiB for a member, counting 8 more bytes for each), so nothing was changed"),
	BadDump:        []byte("ERR the value is not the dump of a collection of that type"),

	RewritesTooMuch: []byte("ERR the command would rewrite too much of the collection, so nothing was changed; change at most 10,000 members at a time"),
	NeedsPages:      []byte("ERR a collection of over 1 MiB cannot be dumped at once; use REG.DUMP key FROM cursor"),
	PageOutOfTurn:   []byte("ERR the page is out of turn: another import of the key has begun, or the earlier pages have waited for 5 minutes"),
	BeingRestored:   []byte("ERR the collection is being imported; if the import was cut short, run it again or delete the key"),

	TooManyKeys:     []byte("ERR an atomic command, transaction or script may name at most 1024 keys"),
	ChangesTooMuch:  []byte("ERR an atomic change to several keys may write at most 2 MiB, so nothing was changed"),
	LeaseKeyTooLong: []byte("ERR a key can be bound only to a lease whose key has at most 256 bytes"),
	CombinesTooMuch: []byte("ERR a union, intersection or difference may read at most 32768 members and 4 MiB, so nothing was changed"),
	CutEnded:        []byte("ERR the cut has ended: the slot has changed owner, or that has too little memory for what transactions changed meanwhile"),
	OneKeyYet:       []byte(`ERR several keys in one operation, TICKET, IFLEASE and BOUND work only after "regrid upgrade finish"`),
}

// Error returns the line that a client sees.
func (f Fault) Error() string { return string(faultTexts[f]) }
