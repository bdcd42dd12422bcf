package client

import (
	"context"

	"github.com/regrid/regrid/internal/resp"
)

// Value is the state of a register.
type Value struct {
	// Version is 0 if the register is absent.
	Version uint64
	// Data is nil if the register is absent, and only then.
	Data []byte
}

// Exists reports whether the register has a value.
func (v Value) Exists() bool { return v.Data != nil }

// Result is the outcome of a write.
type Result struct {
	// Applied is false if a condition did not hold, and nothing changed.
	Applied bool
	// Version is the one that the write made, or that its refusal saw.
	Version uint64
}

// Count is the outcome of an Add.
type Count struct {
	Result
	// Number is the sum, or the unchanged number after a refusal.
	Number int64
}

// do runs a call, decodes its reply and frees it.
func do[T any](ctx context.Context, c *Client, call *call, decode func(resp.Value) (T, bool)) (T, error) {
	defer call.free()
	var decoded T
	err := c.run(ctx, call, func() (ok bool) {
		decoded, ok = decode(call.reply)
		return ok
	})
	if err != nil {
		var zero T
		return zero, err
	}
	return decoded, nil
}

// shaped reports whether v is an array of n elements that starts with that
// many integers.
func shaped(v resp.Value, n, integers int) bool {
	if len(v.Elems) != n {
		return false
	}
	for _, elem := range v.Elems[:integers] {
		if elem.Kind != resp.Integer {
			return false
		}
	}
	return true
}

func decodeValue(v resp.Value) (Value, bool) {
	if !shaped(v, 2, 1) {
		return Value{}, false
	}
	data, ok := decodeData(v.Elems[1])
	return Value{Version: uint64(v.Elems[0].Int), Data: data}, ok
}

func decodeData(v resp.Value) ([]byte, bool) {
	if v.Bytes == nil && v.Kind == resp.Bulk {
		return []byte{}, true
	}
	return v.Bytes, v.Kind == resp.Bulk || v.Kind == resp.Null
}

func leadingResult(v resp.Value) Result {
	return Result{Applied: v.Elems[0].Int == 1, Version: uint64(v.Elems[1].Int)}
}

func decodeResult(v resp.Value) (Result, bool) {
	if !shaped(v, 2, 2) {
		return Result{}, false
	}
	return leadingResult(v), true
}

func decodeCount(v resp.Value) (Count, bool) {
	if !shaped(v, 3, 3) {
		return Count{}, false
	}
	return Count{Result: leadingResult(v), Number: v.Elems[2].Int}, true
}

func decodeAny(v resp.Value) (any, bool) { return toAny(v), true }

func toAny(v resp.Value) any {
	switch v.Kind {
	case resp.Null:
		return nil
	case resp.Integer:
		return v.Int
	case resp.Error:
		return ServerError(v.Bytes)
	case resp.Array:
		elems := make([]any, len(v.Elems))
		for i, elem := range v.Elems {
			elems[i] = toAny(elem)
		}
		return elems
	default:
		return string(v.Bytes)
	}
}
