package resp

import (
	"bytes"
	"strconv"
	"strings"
)

// Kind is the type of a reply, and the byte that starts it on the wire.
type Kind byte

// The kinds of Value. The nulls of RESP2 are Null, and a verbatim string is Bulk.
const (
	Simple  Kind = '+'
	Error   Kind = '-'
	Integer Kind = ':'
	Bulk    Kind = '$'
	Array   Kind = '*'
	Null    Kind = '_'
	Boolean Kind = '#'
	Double  Kind = ','
	Map     Kind = '%'
	Set     Kind = '~'
	Push    Kind = '>'

	verbatim       Kind = '='
	verbatimFormat      = "txt:"
)

// Value is a reply.
type Value struct {
	Kind Kind
	// Int is the value of an Integer, or 1 for a true Boolean.
	Int int64
	// Bytes is the text of a Simple, Error, Bulk or Double.
	Bytes []byte
	// Elems are the elements of an Array, Set or Push, or a Map's keys and values in turn.
	Elems []Value
}

// ServerError is an error reply.
type ServerError string

func (e ServerError) Error() string { return string(e) }

// Err returns a ServerError if v is an error reply, and otherwise nil.
func (v Value) Err() error {
	if v.Kind == Error {
		return ServerError(v.Bytes)
	}
	return nil
}

// Clone returns a copy that shares no memory with the reader's buffers.
func (v Value) Clone() Value {
	v.Bytes = bytes.Clone(v.Bytes)
	if v.Elems != nil {
		elems := make([]Value, len(v.Elems))
		for i, elem := range v.Elems {
			elems[i] = elem.Clone()
		}
		v.Elems = elems
	}
	return v
}

// String renders v for people, as in [1 "text" nil].
func (v Value) String() string {
	switch v.Kind {
	case Null:
		return "nil"
	case Integer, Boolean:
		return strconv.FormatInt(v.Int, 10)
	case Bulk:
		return strconv.Quote(string(v.Bytes))
	case Error:
		return "-" + string(v.Bytes)
	case Array, Set, Map, Push:
		elems := make([]string, len(v.Elems))
		for i, elem := range v.Elems {
			elems[i] = elem.String()
		}
		return "[" + strings.Join(elems, " ") + "]"
	default:
		return string(v.Bytes)
	}
}
