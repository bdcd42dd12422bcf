package op

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/regrid/regrid/internal/lanes"
)

// MaxLane bounds the name of a lane.
const MaxLane = 64

// ID identifies one write to one register. Busy paths pass it by pointer, since a copy of one that has
// just been written field by field stalls the processor.
type ID struct {
	// Lane is a hash of the lane's name, or of the whole of a single-use id. Two
	// names with one hash would be one lane.
	Lane uint64
	// Time is when the id was made, in Unix microseconds. It is positive.
	Time int64
	// Form says how it was written. Ids that differ only in this are the same id.
	Form Form
	// Sight is sent only with a User.
	Sight Sight
	// User is who sent it. Ids that differ only in this are the same id too, so that a retry may log in as another.
	// But an id acknowledges or supersedes only those of its own user.
	User User
	// After, from release.V8 on, makes this a chained id. It is the Lane of another id with the same Time, which
	// must have succeeded on the register first. Ids that differ only in this are the same id.
	After uint64
	// AfterAny lets that other id have failed too, if it has run.
	AfterAny bool
}

// Sight says which keys an id's sender may read, and so which replies to other users it may get.
type Sight uint8

// The sights.
const (
	SeesAll Sight = iota
	// SeesNamed may read all the keys of its operation, and SeesLess may not.
	SeesNamed
	SeesLess
	sightEnd
)

// User is a 56-bit hash of a user's name. It is zero on a node without credentials.
type User uint64

// UserNamed never returns zero.
func UserNamed(name string) User { return User(max(xxh3.HashString(name)>>8, 1)) }

// Form decides whether an id's receipt may be dropped early, and so which fence refuses it.
type Form uint8

// The forms.
const (
	// Lasting is a single-use id, or lane:micros in a lane that declares lanes.Prefix. No fence refuses it.
	Lasting Form = iota
	// OldAcking is lane@micros in a receipt of format 4 or earlier, where every lane was taken to acknowledge.
	OldAcking
	// Acking is lane@micros in a lane that declares lanes.Prefix. It acknowledges its lane's
	// earlier ids, on whatever key: no one awaits them any more.
	Acking
	// Plain is lane:micros, and PlainAt lane@micros, in any other lane. They acknowledge nothing.
	Plain
	PlainAt
	formEnd
)

// Acks reports whether the id acknowledges its lane's earlier ones.
func (id *ID) Acks() bool { return id.Form == Acking || id.Form == OldAcking }

func formOf(lane []byte, mark byte) Form {
	switch declares := bytes.HasPrefix(lane, []byte(lanes.Prefix)); {
	case declares && mark == '@':
		return Acking
	case declares:
		return Lasting
	case mark == '@':
		return PlainAt
	}
	return Plain
}

// ErrBadID is the reply to an id of no known form.
var ErrBadID = errors.New("ERR invalid operation id: use a UUIDv7, a ULID, or lane@micros or lane:micros with a lane of 1 to 64 bytes and positive Unix microseconds")

// ParseID reads a UUIDv7, a ULID, lane@micros or lane:micros. The last two may end in >lane, which gives After, or in >>lane for AfterAny too.
func ParseID(text []byte) (ID, error) {
	var id ID
	mark := len(text) - 1
	for mark >= 0 && text[mark] != '@' && text[mark] != ':' {
		mark--
	}
	switch {
	case mark > 0 && mark <= MaxLane:
		id = parseTail(text[mark+1:])
		id.Lane, id.Form = xxh3.Hash(text[:mark]), formOf(text[:mark], text[mark])
	case len(text) == 36 && text[8] == '-' && text[13] == '-' && text[18] == '-' && text[23] == '-':
		var digits [32]byte
		n := 0
		for _, group := range [...][]byte{text[:8], text[9:13], text[14:18], text[19:23], text[24:]} {
			n += copy(digits[n:], group)
		}
		id = parseUUID(digits[:])
	case len(text) == 32:
		id = parseUUID(text)
	case len(text) == 26:
		id = parseULID(text)
	}
	if id.Time <= 0 {
		return ID{}, ErrBadID
	}
	return id, nil
}

// parseTail reads micros, micros>lane or micros>>lane. For any other text it gives an id without a Time.
func parseTail(text []byte) ID {
	if micros, ok := ParseInt(text); ok {
		return ID{Time: micros}
	}
	digits, lane, _ := bytes.Cut(text, []byte(">"))
	lane, afterAny := bytes.CutPrefix(lane, []byte(">"))
	micros, ok := ParseInt(digits)
	if !ok || len(lane) == 0 || len(lane) > MaxLane {
		return ID{}
	}
	return ID{Time: micros, After: xxh3.Hash(lane), AfterAny: afterAny}
}

func parseUUID(digits []byte) ID {
	var raw [16]byte
	if _, err := hex.Decode(raw[:], digits); err != nil || raw[6]>>4 != 7 || raw[8]>>6 != 2 {
		return ID{}
	}
	return singleUse(&raw)
}

func parseULID(text []byte) ID {
	const alphabet = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
	if text[0] > '7' { // more than 128 bits
		return ID{}
	}
	var high, low uint64
	for _, c := range text {
		if c >= 'a' && c <= 'z' {
			c -= 'a' - 'A'
		}
		digit := strings.IndexByte(alphabet, c)
		if digit < 0 {
			return ID{}
		}
		high, low = high<<5|low>>59, low<<5|uint64(digit)
	}
	var raw [16]byte
	binary.BigEndian.PutUint64(raw[:], high)
	binary.BigEndian.PutUint64(raw[8:], low)
	return singleUse(&raw)
}

// singleUse relies on UUIDv7 and ULID both starting with 48 bits of Unix
// milliseconds.
func singleUse(raw *[16]byte) ID {
	millis := int64(binary.BigEndian.Uint64(raw[:]) >> 16)
	return ID{Lane: xxh3.Hash(raw[:]), Time: millis * 1000}
}
