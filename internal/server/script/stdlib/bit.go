package stdlib

import (
	"fmt"
	"math"
	"math/bits"
	"strings"

	"github.com/regrid/regrid/internal/server/script/lua"
)

// bitLibrary works on 32 bits, and gives signed results.
func bitLibrary() Fields {
	return Functions{
		"tobit":   func(t *lua.Thread) int { return returnBits(t, bitsArg(t, 1)) },
		"bnot":    func(t *lua.Thread) int { return returnBits(t, ^bitsArg(t, 1)) },
		"bswap":   func(t *lua.Thread) int { return returnBits(t, bits.ReverseBytes32(bitsArg(t, 1))) },
		"band":    combine(func(a, b uint32) uint32 { return a & b }),
		"bor":     combine(func(a, b uint32) uint32 { return a | b }),
		"bxor":    combine(func(a, b uint32) uint32 { return a ^ b }),
		"lshift":  shift(func(x uint32, n int) uint32 { return x << n }),
		"rshift":  shift(func(x uint32, n int) uint32 { return x >> n }),
		"arshift": shift(func(x uint32, n int) uint32 { return uint32(int32(x) >> n) }),
		"rol":     shift(bits.RotateLeft32),
		"ror":     shift(func(x uint32, n int) uint32 { return bits.RotateLeft32(x, -n) }),
		"tohex":   toHex,
	}.Fields("bit.", "")
}

// bitsArg rounds by an addition that leaves the whole part in the low bits.
func bitsArg(t *lua.Thread, n int) uint32 { return uint32(math.Float64bits(t.NumberArg(n) + 3<<51)) }

func returnBits(t *lua.Thread, x uint32) int { return t.Return(lua.Int(int(int32(x)))) }

func combine(operator func(a, b uint32) uint32) lua.Native {
	return func(t *lua.Thread) int {
		t.Spend(len(t.Args()) / 4)
		x := bitsArg(t, 1)
		for n := len(t.Args()); n > 1; n-- {
			x = operator(x, bitsArg(t, n))
		}
		return returnBits(t, x)
	}
}

func shift(operator func(x uint32, n int) uint32) lua.Native {
	return func(t *lua.Thread) int { return returnBits(t, operator(bitsArg(t, 1), int(bitsArg(t, 2)%32))) }
}

func toHex(t *lua.Thread) int {
	t.Spend(6)
	text, digits := fmt.Sprintf("%08x", bitsArg(t, 1)), 8
	if len(t.Args()) > 1 {
		digits = int(int32(bitsArg(t, 2)))
	}
	if digits < 0 {
		text, digits = strings.ToUpper(text), -digits
	}
	return t.Return(lua.String(text[8-min(digits, 8):]))
}
