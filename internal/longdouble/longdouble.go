// Package longdouble reads floats as Redis does, for the nodes and for the sessions that must agree with them.
package longdouble

import (
	"bytes"
	"errors"
	"math"
	"math/big"
	"time"
)

// These are the precision and the range of x86's long double.
const (
	Precision      = 64
	MaxExp, minExp = 16384, -16444
)

// MaxText is the length from which a text is no float.
const MaxText = 5 << 10

// Parse reads a number as INCRBYFLOAT does. It may be infinite.
func Parse(text []byte) (*big.Float, bool) {
	if len(text) >= MaxText || bytes.IndexByte(text, '_') >= 0 {
		return nil, false
	}
	text = bytes.Replace(bytes.ToLower(text), []byte("infinity"), []byte("inf"), 1)
	base := 0
	if !bytes.Contains(text, []byte("0x")) {
		base = 10
		if bytes.IndexByte(text, 'p') >= 0 {
			return nil, false
		}
	}
	f, _, err := big.ParseFloat(string(text), base, Precision, big.ToNearestEven)
	if err != nil || (f.IsInf() && !bytes.HasSuffix(text, []byte("inf"))) {
		return nil, false
	}
	exp := f.MantExp(nil)
	return f, exp >= minExp && exp <= MaxExp
}

var (
	errTimeout         = errors.New("ERR timeout is not a float or out of range")
	errNegativeTimeout = errors.New("ERR timeout is negative")
	errHugeTimeout     = errors.New("ERR timeout is out of range")
)

// MaxWaitMillis is half the range of a Duration, so that adding it to a clock cannot overflow.
const MaxWaitMillis = math.MaxInt64 / 2 / int64(time.Millisecond)

// ParseTimeout reads a blocking pop's seconds, and rounds up to whole milliseconds. Its error is a reply's text.
func ParseTimeout(word []byte) (time.Duration, error) {
	seconds, ok := Parse(word)
	if !ok {
		return 0, errTimeout
	}
	millis, accuracy := seconds.Mul(seconds, big.NewFloat(1000)).Int64()
	if accuracy == big.Below && millis < math.MaxInt64 {
		millis++
	}
	switch {
	case millis < 0:
		return 0, errNegativeTimeout
	case millis == math.MaxInt64:
		return 0, errHugeTimeout
	}
	return time.Duration(min(millis, MaxWaitMillis)) * time.Millisecond, nil
}
