package op

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/regrid/regrid/internal/wire"
)

// An encoded operation is an optional id, a fixed part, and then each field
// that is not zero, behind a byte that names it. One operation has one
// encoding, so a hash of the bytes after the id identifies the command.
const (
	idMark    = 0xff // less its form, starts an id
	idSize    = 17
	userMark  = 0xf0 // less its sight, starts an id's User, which follows the id unless it is zero
	userSize  = 8
	afterMark = 0xe0 // starts an id's After, which comes last unless it is zero
	anyMark   = 0xe1 // takes its place for AfterAny
	afterSize = 9
	fixedSize = 6
)

const (
	fieldNumber = iota
	fieldMin
	fieldMax
	fieldMillis
	fieldVersion
	fieldToken
	fieldValue
	fieldMatch
	fieldFloatMin
	fieldFloatMax
	fieldItems
	fieldType
	fieldKeys // comes first
	fieldAt
	fieldTie
	fieldPlaces
	fieldGuards
	fieldSeries
)

// Append encodes o.
func (o *Op) Append(dst []byte) []byte {
	if o.ID != (ID{}) {
		dst = o.ID.append(dst)
	}
	dst = append(dst, byte(o.Code), byte(o.Shape), byte(o.If), byte(o.Expiry), byte(o.Flags), byte(o.Flags>>8))
	dst = appendText(dst, fieldKeys, o.Keys)
	dst = appendNumber(dst, fieldAt, int64(o.At))
	if o.Tie != Untied {
		dst = AppendGuard(append(dst, fieldTie, byte(o.Tie)), o.LeaseAt, o.LeaseToken)
	}
	dst = appendText(dst, fieldPlaces, o.Places)
	dst = appendText(dst, fieldGuards, o.Guards)
	dst = appendNumber(dst, fieldNumber, o.Number)
	dst = appendNumber(dst, fieldMin, o.Min)
	dst = appendNumber(dst, fieldMax, o.Max)
	dst = appendNumber(dst, fieldMillis, o.Millis)
	dst = appendNumber(dst, fieldVersion, int64(o.Version))
	dst = appendNumber(dst, fieldToken, int64(o.Token))
	dst = appendNumber(dst, fieldType, int64(o.Type))
	dst = appendNumber(dst, fieldSeries, int64(o.Series))
	dst = appendText(dst, fieldValue, o.Value)
	dst = appendText(dst, fieldMatch, o.Match)
	dst = appendText(dst, fieldFloatMin, o.FloatMin)
	dst = appendText(dst, fieldFloatMax, o.FloatMax)
	return appendText(dst, fieldItems, o.Items)
}

// AppendItems gives Items to an operation that has just been encoded without.
func AppendItems(dst []byte, items [][]byte) []byte {
	if len(items) == 0 {
		return dst
	}
	size := 0
	for _, item := range items {
		size += (bits.Len(uint(len(item))|1)+6)/7 + len(item)
	}
	dst = binary.AppendUvarint(append(dst, fieldItems), uint64(size))
	for _, item := range items {
		dst = wire.AppendBytes(dst, item)
	}
	return dst
}

func (id *ID) append(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint64(append(dst, idMark-byte(id.Form)), id.Lane)
	dst = binary.LittleEndian.AppendUint64(dst, uint64(id.Time))
	dst = id.User.append(dst, id.Sight)
	if id.After == 0 {
		return dst
	}
	mark := byte(afterMark)
	if id.AfterAny {
		mark = anyMark
	}
	return binary.LittleEndian.AppendUint64(append(dst, mark), id.After)
}

func (u User) append(dst []byte, s Sight) []byte {
	if u == 0 {
		return dst
	}
	return binary.LittleEndian.AppendUint64(dst, uint64(u)<<8|uint64(userMark-s))
}

// hasUser is for an operation with an id.
func hasUser(encoded []byte) bool {
	return len(encoded) >= idSize+userSize && Sight(userMark-encoded[idSize]) < sightEnd
}

// pastUser is for an operation with an id.
func pastUser(encoded []byte) []byte {
	if hasUser(encoded) {
		return encoded[idSize+userSize:]
	}
	return encoded[idSize:]
}

func startsWithAfter(rest []byte) bool {
	return len(rest) >= afterSize && (rest[0] == afterMark || rest[0] == anyMark)
}

// IsChained reports whether an encoded operation has an id with an After.
func IsChained(encoded []byte) bool { return hasID(encoded) && startsWithAfter(pastUser(encoded)) }

// WithUser gives a user to the id of an encoded operation, which has none yet. It may change the slice in place.
func WithUser(encoded []byte, u User, s Sight) []byte {
	if !hasID(encoded) {
		return encoded
	}
	var room [userSize]byte
	return slices.Insert(encoded, idSize, u.append(room[:0], s)...)
}

func hasID(encoded []byte) bool { return len(encoded) >= idSize && Form(idMark-encoded[0]) < formEnd }

// read overwrites a zero id with that of an operation which has one, and returns the command.
func (id *ID) read(encoded []byte) (command []byte) {
	fixed := (*[idSize]byte)(encoded)
	id.Lane = binary.LittleEndian.Uint64(fixed[1:])
	id.Time = int64(binary.LittleEndian.Uint64(fixed[9:]))
	id.Form = Form(idMark - fixed[0])
	command = encoded[idSize:]
	if hasUser(encoded) {
		word := binary.LittleEndian.Uint64(command)
		id.User, id.Sight = User(word>>8), Sight(userMark-byte(word))
		command = command[userSize:]
	}
	if startsWithAfter(command) {
		id.After, id.AfterAny = binary.LittleEndian.Uint64(command[1:]), command[0] == anyMark
		return command[afterSize:]
	}
	return command
}

// AppendWithID appends an encoded operation under the given id, in place of any that it has.
func AppendWithID(dst []byte, id ID, encoded []byte) []byte {
	return append(id.append(dst), Command(encoded)...)
}

// AckingLane returns the lane and user of an encoded operation's id, and whether that has Acks.
func AckingLane(encoded []byte) (lane uint64, user User, acks bool) {
	if !hasID(encoded) {
		return 0, 0, false
	}
	var id ID
	id.read(encoded)
	return id.Lane, id.User, id.Acks()
}

func appendNumber(dst []byte, field byte, n int64) []byte {
	if n == 0 {
		return dst
	}
	return binary.AppendVarint(append(dst, field), n)
}

func appendText(dst []byte, field byte, text []byte) []byte {
	if len(text) == 0 {
		return dst
	}
	return wire.AppendBytes(append(dst, field), text)
}

// Command returns an encoded operation without its id.
func Command(encoded []byte) []byte {
	if !hasID(encoded) {
		return encoded
	}
	rest := pastUser(encoded)
	if startsWithAfter(rest) {
		return rest[afterSize:]
	}
	return rest
}

// CodeOf returns that of an encoded operation, or zero.
func CodeOf(encoded []byte) Code {
	if b := Command(encoded); len(b) > 0 {
		return Code(b[0])
	}
	return 0
}

// ShapeOf returns that of an encoded operation, or zero.
func ShapeOf(encoded []byte) Shape {
	if b := Command(encoded); len(b) > 1 {
		return Shape(b[1])
	}
	return 0
}

// SetConfined changes that flag of an encoded operation, if it can have scripts.
func SetConfined(encoded []byte, confined bool) {
	b := Command(encoded)
	if code := Code(b[0]); code == Eval || code == Multi {
		flags := Flags(binary.LittleEndian.Uint16(b[4:])) &^ Confined
		if confined {
			flags |= Confined
		}
		binary.LittleEndian.PutUint16(b[4:], uint16(flags))
	}
}

// IsDrawn reports whether an encoded operation may draw its reply at random, as any script may. No other's reply will then do for it.
func IsDrawn(encoded []byte) bool {
	var o Op
	drawn := o.Decode(encoded) && (o.Code == Eval || o.Flags&Drawn != 0)
	for steps := wire.NewReader(o.Items); o.Code == Multi && steps.Len() > 0 && !drawn; {
		drawn = IsDrawn(steps.Bytes())
	}
	return drawn
}

// Decode overwrites o, and reports whether the bytes were a valid operation.
// The byte fields of o point into encoded.
func (o *Op) Decode(encoded []byte) bool {
	*o = Op{} // This is inlined, and so costs nothing right after o is declared.
	return o.decodeOntoZero(encoded)
}

func (o *Op) decodeOntoZero(b []byte) bool {
	if hasID(b) {
		if b = o.ID.read(b); o.ID.Time <= 0 {
			return false
		}
	}
	if len(b) < fixedSize || len(b) > MaxSize {
		return false
	}
	o.Code, o.Shape, o.If, o.Expiry = Code(b[0]), Shape(b[1]), Condition(b[2]), Expiry(b[3])
	o.Flags = Flags(binary.LittleEndian.Uint16(b[4:]))
	return (len(b) == fixedSize || o.decodeFields(b[fixedSize:])) && o.valid()
}

func (o *Op) decodeFields(b []byte) bool {
	r := wire.NewReader(b)
	for r.Len() > 0 && r.Err() == nil {
		switch r.Byte() {
		case fieldNumber:
			o.Number = r.Varint()
		case fieldMin:
			o.Min = r.Varint()
		case fieldMax:
			o.Max = r.Varint()
		case fieldMillis:
			o.Millis = r.Varint()
		case fieldVersion:
			o.Version = uint64(r.Varint())
		case fieldToken:
			o.Token = uint64(r.Varint())
		case fieldSeries:
			o.Series = uint64(r.Varint())
		case fieldValue:
			o.Value = r.Bytes()
		case fieldMatch:
			o.Match = r.Bytes()
		case fieldFloatMin:
			o.FloatMin = r.Bytes()
		case fieldFloatMax:
			o.FloatMax = r.Bytes()
		case fieldItems:
			o.Items = r.Bytes()
		case fieldKeys:
			o.Keys = r.Bytes()
		case fieldAt:
			o.At = Place(min(uint64(r.Varint()), MaxKeys))
		case fieldTie:
			o.Tie, o.LeaseAt, o.LeaseToken = Tie(r.Below(uint64(tieEnd))), Place(r.Below(MaxKeys)), r.Uvarint()
		case fieldPlaces:
			o.Places = r.Bytes()
		case fieldGuards:
			o.Guards = r.Bytes()
		case fieldType:
			if o.Type = Type(r.Varint()); !o.Type.Valid() {
				return false
			}
		default:
			return false
		}
	}
	return r.Err() == nil
}

func (o *Op) valid() bool {
	switch o.Code {
	case Patch, GetBit, SetBit:
		if o.Number < 0 {
			return false
		}
	case Acquire, Renew, Queue:
		if o.Millis <= 0 {
			return false
		}
	case Resolve:
		if o.ID.Time == 0 {
			return false
		}
	case Restore, RaiseFloor:
		if max(o.Version, uint64(o.Max)) > MaxImportedVersion || o.Token > o.Version || (o.Token != 0 && o.Millis <= 0) {
			return false
		}
	}
	return o.Code > 0 && o.Code < codeEnd && o.Shape < shapeEnd && o.If < conditionEnd &&
		o.Expiry < expiryEnd && len(o.Value) <= MaxValue
}
