package client

import "time"

// Option modifies a write. One that the write does not take is an error.
type Option struct {
	name   string
	number int64
	// text is an id, or the key of a lease.
	text string
	// guards are keys and their stamps, in turn.
	guards []string
}

// IfVersion applies a Set, Patch or Delete only at that version; 0 means absent.
func IfVersion(version uint64) Option { return Option{name: "IFVER", number: int64(version)} }

// TTL makes the value of a Set expire, after d rounded up to a millisecond.
func TTL(d time.Duration) Option { return Option{name: "PX", number: millis(d)} }

// Min refuses an Add that would end below n.
func Min(n int64) Option { return Option{name: "MIN", number: n} }

// Max refuses an Add that would end above n.
func Max(n int64) Option { return Option{name: "MAX", number: n} }

// IfLease applies a Set, Add, Patch or Delete only while the lease is held with that token. Its key must be in the same slot.
func IfLease(lease string, token uint64) Option {
	return Option{name: "IFLEASE", text: lease, number: int64(token)}
}

// Bound is IfLease for a Set, whose key then vanishes when the lease ends.
func Bound(lease string, token uint64) Option {
	return Option{name: "BOUND", text: lease, number: int64(token)}
}

// WithID runs a write under the given operation id: the ID of an Error, or a
// UUIDv7 or ULID that the caller keeps across its own restarts. Within the retry
// window, the same call with the same id gives the first result again.
func WithID(id string) Option { return Option{text: id} }

func (c *call) with(options []Option) *call {
	for _, o := range options {
		switch o.name {
		case "":
			c.id, c.givenID = append(c.id[:0], o.text...), true
		case "STAMP":
			c.unfitting = true
		case "IFLEASE", "BOUND":
			c.word(o.name).word(o.text).number(o.number).others = []string{o.text}
		default:
			c.word(o.name).number(o.number)
		}
	}
	return c
}

// withIDOnly is for a command whose further words are the caller's own, as a script's
// are. The node would take an option for one of those.
func (c *call) withIDOnly(options []Option) *call {
	for _, o := range options {
		if o.name != "" {
			c.unfitting = true
		}
	}
	return c.with(options)
}

// millis rounds up, so that nothing ends sooner than was asked.
func millis(d time.Duration) int64 {
	ms := d.Milliseconds()
	if d%time.Millisecond > 0 {
		ms++
	}
	return ms
}
