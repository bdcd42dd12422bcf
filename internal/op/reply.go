package op

import (
	"encoding/binary"
	"errors"
	"slices"
)

// Kind is the type of a reply.
type Kind uint8

// The kinds of reply, which are those of RESP.
const (
	Nil Kind = iota
	Int
	Bulk
	Status
	Error
	Double
	Array
)

// A reply is kept in every receipt, so it is compact: it starts with its Kind,
// or with a byte that holds the whole of a common reply or an array's length.
const (
	tagGroup      = 0x0a // plus a Grouping
	tagNilArray   = 0x0e
	tagOK         = 0x0f
	tagShortArray = 0x10
	tagFault      = 0x20
	tagSmallInt   = 0x80
)

// These start no reply. In a receipt they mark what stands before it.
const (
	TagKeys = 0x08
	TagUser = 0x09
)

// Grouping says how RESP3 shows an Array's items. RESP2 and scripts always get them flat.
type Grouping uint8

// The groupings. Zero is none.
const (
	AsMap Grouping = iota + 1
	AsSet
	AsPairs
)

// MaxDepth bounds the nesting of arrays in a reply.
const MaxDepth = 32

// AppendNil appends a reply that holds nothing.
func AppendNil(dst []byte) []byte { return append(dst, byte(Nil)) }

// AppendNilArray appends the reply of a transaction whose guard failed.
func AppendNilArray(dst []byte) []byte { return append(dst, tagNilArray) }

// AppendOK appends the status OK.
func AppendOK(dst []byte) []byte { return append(dst, tagOK) }

// AppendInt appends an integer.
func AppendInt(dst []byte, n int64) []byte {
	if uint64(n) < tagSmallInt {
		return append(dst, tagSmallInt|byte(n))
	}
	return binary.AppendVarint(append(dst, byte(Int)), n)
}

// AppendBool appends 1 or 0.
func AppendBool(dst []byte, b bool) []byte {
	if b {
		return AppendInt(dst, 1)
	}
	return AppendInt(dst, 0)
}

// AppendText appends a Bulk, a Status, an Error or a Double.
func AppendText[T string | []byte](dst []byte, kind Kind, text T) []byte {
	dst = binary.AppendUvarint(append(dst, byte(kind)), uint64(len(text)))
	return append(dst, text...)
}

// FillText replaces the empty Bulk with which a reply ends.
func FillText(reply, text []byte) []byte {
	const emptyText = 2
	return AppendText(reply[:len(reply)-emptyText], Bulk, text)
}

// AppendArray starts an array. Its n items must follow.
func AppendArray(dst []byte, n int) []byte {
	if n < tagFault-tagShortArray {
		return append(dst, tagShortArray|byte(n))
	}
	return binary.AppendVarint(append(dst, byte(Array)), int64(n))
}

// AppendGroup is AppendArray with a grouping. A pair counts as two items.
func AppendGroup(dst []byte, g Grouping, n int) []byte {
	return binary.AppendUvarint(append(dst, tagGroup+byte(g)), uint64(n))
}

// AppendFault appends a well-known error.
func AppendFault(dst []byte, f Fault) []byte { return append(dst, tagFault+byte(f)) }

// IsFault reports whether a reply is nothing but one of these errors.
func IsFault(reply []byte, faults ...Fault) bool {
	return len(reply) == 1 && slices.Contains(faults, Fault(reply[0]-tagFault))
}

// Token is one step through a reply: a scalar, or the start of an array.
type Token struct {
	Kind     Kind
	Grouping Grouping
	// Int is an integer, or the length of an array. It is -1 for the Nil in place of one.
	Int  int64
	Text []byte
}

var textOK = []byte("OK")

// NextToken reads the first token of a reply without allocating. The token's
// text must not be changed.
func NextToken(reply []byte) (t Token, rest []byte, ok bool) {
	if len(reply) == 0 {
		return Token{}, nil, false
	}
	tag, rest := reply[0], reply[1:]
	switch kind := Kind(tag); {
	case tag >= tagSmallInt:
		return Token{Kind: Int, Int: int64(tag - tagSmallInt)}, rest, true
	case tag > tagFault && Fault(tag-tagFault) < faultEnd:
		return Token{Kind: Error, Text: faultTexts[tag-tagFault]}, rest, true
	case tag >= tagShortArray && tag < tagFault:
		return Token{Kind: Array, Int: int64(tag - tagShortArray)}, rest, true
	case tag == tagNilArray:
		return Token{Kind: Nil, Int: -1}, rest, true
	case tag == tagOK:
		return Token{Kind: Status, Text: textOK}, rest, true
	case kind == Nil:
		return Token{}, rest, true
	case kind == Int || kind == Array:
		if n, size := binary.Varint(rest); size > 0 && (kind == Int || uint64(n) <= uint64(len(rest))) {
			return Token{Kind: kind, Int: n}, rest[size:], true
		}
	case tag > tagGroup && tag < tagNilArray:
		n, size := binary.Uvarint(rest)
		if whole := n%2 == 0 || Grouping(tag-tagGroup) == AsSet; size > 0 && n <= uint64(len(rest)) && whole {
			return Token{Kind: Array, Grouping: Grouping(tag - tagGroup), Int: int64(n)}, rest[size:], true
		}
	case kind < Array:
		if n, size := binary.Uvarint(rest); size > 0 && n <= uint64(len(rest)-size) {
			return Token{Kind: kind, Text: rest[size:][:n]}, rest[size:][n:], true
		}
	}
	return Token{}, nil, false
}

// NextNumber is a quicker NextToken for an integer or the start of a short array, which is
// all that most replies hold. For anything else the size is zero.
func NextNumber(reply []byte) (kind Kind, n int64, size int) {
	switch {
	case len(reply) == 0:
	case reply[0] >= tagSmallInt:
		return Int, int64(reply[0] - tagSmallInt), 1
	case reply[0] >= tagShortArray && reply[0] < tagFault:
		return Array, int64(reply[0] - tagShortArray), 1
	case Kind(reply[0]) == Int:
		if n, size := binary.Varint(reply[1:]); size > 0 {
			return Int, n, 1 + size
		}
	}
	return Nil, 0, 0
}

// Reply is a whole decoded reply, for callers off the hot path.
type Reply struct {
	Token
	Items []Reply
}

// ErrBadReply reports bytes that are not a reply.
var ErrBadReply = errors.New("UNKNOWN malformed reply from the register's owner")

// ParseReply decodes a reply. Its texts point into encoded.
func ParseReply(encoded []byte) (Reply, error) {
	reply, rest, ok := parseReply(encoded, 0)
	if !ok || len(rest) > 0 {
		return Reply{}, ErrBadReply
	}
	return reply, nil
}

func parseReply(b []byte, depth int) (reply Reply, rest []byte, ok bool) {
	reply.Token, rest, ok = NextToken(b)
	if reply.Kind != Array {
		return reply, rest, ok
	}
	ok = depth <= MaxDepth
	for i := int64(0); ok && i < reply.Int; i++ {
		var item Reply
		item, rest, ok = parseReply(rest, depth+1)
		reply.Items = append(reply.Items, item)
	}
	return reply, rest, ok
}

// Err returns an error reply as an error, and nil for any other. A well-known
// one is a Fault.
func (r Reply) Err() error {
	if r.Kind != Error {
		return nil
	}
	for f := Fault(1); f < faultEnd; f++ {
		if string(faultTexts[f]) == string(r.Text) {
			return f
		}
	}
	return errors.New(string(r.Text))
}
