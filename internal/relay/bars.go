package relay

import "time"

const (
	// MaxBarBytes bounds what one bar remembers. Beyond that it stops the writes of all keys.
	MaxBarBytes = 32 << 20
	// BarPatience is for how long a bar may lack an end before that counts as stuck.
	BarPatience = 10 * time.Second
)

// Bars keeps a connection's writes from destroying what its failed commands were to tell. Each such failure bars
// its keys for all later commands, until End says which were sent in the knowledge of it. It is safe for concurrent use.
type Bars interface {
	// BarAll notes the failure of a command at that position, whose keys are not known.
	BarAll(at int64)
	// Endless reports whether some bar lacks an end. The count rises with each failure, and each write that is stopped.
	Endless() (refusals uint64, found bool)
	// End says that the commands from end on were sent after the replies to those before answered had been read.
	End(answered, end int64)
	// IsStuck reports whether a bar that has lacked an end for BarPatience has stopped a write.
	IsStuck() bool
}
