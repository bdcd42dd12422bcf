// Package resp reads and writes the Redis wire protocol, versions 2 and 3.
//
// A server uses Parser and the Append functions. A client writes commands with
// AppendCommand, or with AppendArray followed by one AppendBulk for each
// argument, and reads replies with Reader, or with Decoder if it does its own
// I/O. Nothing here allocates once its buffers have grown.
package resp

import (
	"bytes"
	"math"
)

// ProtocolError reports bytes that are not RESP, or exceed a limit. The stream
// cannot be followed beyond them.
type ProtocolError string

func (e ProtocolError) Error() string { return "Protocol error: " + string(e) }

// maxNumberLine is the longest line that holds a type byte and a 64-bit number.
const maxNumberLine = len("*-9223372036854775808\r\n")

// ParseInt parses a signed decimal number.
func ParseInt(b []byte) (int64, bool) {
	negative := len(b) > 0 && b[0] == '-'
	if negative {
		b = b[1:]
	}
	if len(b) == 0 || len(b) > len("9223372036854775808") {
		return 0, false
	}
	var n uint64
	for _, c := range b {
		if c-'0' > 9 {
			return 0, false
		}
		n = n*10 + uint64(c-'0')
	}
	if negative {
		return -int64(n), n <= -math.MinInt64
	}
	return int64(n), n <= math.MaxInt64
}

// numberLine reads the line at the start of b: a type byte, a number and CRLF.
// The size is zero if the line is incomplete.
func numberLine(b []byte) (n int64, size int, ok bool) {
	// Nearly all lengths have one or two digits.
	if len(b) >= 5 && b[1]-'0' <= 9 {
		if b[2] == '\r' && b[3] == '\n' {
			return int64(b[1] - '0'), 4, true
		}
		if b[2]-'0' <= 9 && b[3] == '\r' && b[4] == '\n' {
			return int64(b[1]-'0')*10 + int64(b[2]-'0'), 5, true
		}
	}
	end := bytes.IndexByte(b[:min(len(b), maxNumberLine)], '\n')
	if end < 0 {
		return 0, 0, len(b) < maxNumberLine
	}
	if end < 2 || b[end-1] != '\r' {
		return 0, 0, false
	}
	n, ok = ParseInt(b[1 : end-1])
	return n, end + 1, ok
}
