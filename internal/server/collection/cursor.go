package collection

import (
	"crypto/sha256"
	"encoding/binary"
	"math/big"
	"slices"
	"strconv"
	"strings"
)

// digest orders the members of a crowd.
type digest [sha256.Size]byte

// fineBits is how much of a digest a short cursor has. It keeps those below 2^53, which any client holds exactly.
const fineBits = 21

func (d digest) fine() uint64 { return binary.BigEndian.Uint64(d[:]) >> (64 - fineBits) }

func (d digest) compare(other digest) int { return slices.Compare(d[:], other[:]) }

// leastWith returns the first digest that starts with some fine bits.
func leastWith(fine uint64) (d digest) {
	binary.BigEndian.PutUint64(d[:], fine<<(64-fineBits))
	return d
}

// scanCursor is where a page starts. The zero value is the first page's, and follows the last.
type scanCursor struct {
	hash uint32
	// from is zero outside a crowd.
	from digest
	// alien marks a number that no scan gives. A client may have cut a long cursor down to it.
	alien bool
}

// A long cursor is a number whose bytes are longStart, the hash, the whole digest and longEnd.
// If it is rounded it loses that end, and if it is cut to 64 bits it is alien.
const (
	longStart, longEnd = "\x01", "\xff\xff\xff\xff\xff\xff\xff\xff"
	longBytes          = len(longStart) + hashBytes + sha256.Size + len(longEnd)
	mostDigits         = 3 * longBytes
)

// String is long only between members that agree in their fine bits.
func (c scanCursor) String() string {
	if fine := c.from.fine(); c.from == leastWith(fine) {
		return strconv.FormatUint(fine<<32|uint64(c.hash), 10)
	}
	return new(big.Int).SetBytes(slices.Concat(binary.BigEndian.AppendUint32([]byte(longStart), c.hash), c.from[:], []byte(longEnd))).String()
}

func parseCursor(r *request) error {
	text := strings.TrimPrefix(string(r.args[0]), "+")
	if n, err := strconv.ParseUint(text, 10, 64); err == nil {
		r.cursor = scanCursor{uint32(n), leastWith(n >> 32), n>>32 >= 1<<fineBits}
		return nil
	}
	if len(text) > mostDigits {
		return errCursor
	}
	n, ok := new(big.Int).SetString(text, 10)
	if !ok || len(n.Bytes()) != longBytes {
		return errCursor
	}
	fields := n.Bytes()[len(longStart):]
	if r.cursor = (scanCursor{hash: binary.BigEndian.Uint32(fields), from: digest(fields[hashBytes:])}); r.cursor.String() != text {
		return errCursor
	}
	return nil
}
