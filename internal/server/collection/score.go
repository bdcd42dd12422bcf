package collection

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"strconv"

	"github.com/regrid/regrid/internal/op"
)

// orderOf returns a number that sorts as the score does. The two zeros are one.
func orderOf(score float64) uint64 {
	if score < 0 {
		return ^math.Float64bits(score)
	}
	return math.Float64bits(score) | 1<<63
}

func appendScore(dst []byte, score float64) []byte {
	return binary.BigEndian.AppendUint64(dst, orderOf(score))
}

func readScore(stored []byte) float64 {
	order := binary.BigEndian.Uint64(stored)
	if order < 1<<63 {
		return math.Float64frombits(^order)
	}
	return math.Float64frombits(order &^ (1 << 63))
}

// parseDouble reads anything but NaN. The number is not inRange if it has been rounded to zero or infinity.
func parseDouble(text []byte) (f float64, ok, inRange bool) {
	if n, isWhole := op.ParseInt(text); isWhole {
		return float64(n), true, true
	}
	// ParseFloat drops digits of a long text that an exponent could make count.
	if len(text) >= op.MaxFloatText && bytes.ContainsAny(text, "eE") || bytes.ContainsAny(text, "xX_") {
		return 0, false, false
	}
	f, err := strconv.ParseFloat(string(text), 64)
	inRange = err == nil
	if f == 0 {
		digits, _, _ := bytes.Cut(bytes.ToLower(text), []byte("e"))
		inRange = !bytes.ContainsAny(digits, "123456789")
	}
	return f, !math.IsNaN(f) && !errors.Is(err, strconv.ErrSyntax), inRange
}

func parseScore(text []byte) (float64, error) {
	score, ok, inRange := parseDouble(text)
	if !ok || !inRange {
		return 0, op.NotFloat
	}
	return score, nil
}
