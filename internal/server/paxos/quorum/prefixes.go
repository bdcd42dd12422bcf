package quorum

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/regrid/regrid/internal/server/table"
)

// PrefixHorizons are horizons that hold only for the keys with some prefix, as the import of one needs. Each has
// its time, its prefix's length and its prefix's hash, in big-endian bytes, and the latest comes first. A hash
// that matches by chance only refuses more ids.
type PrefixHorizons string

const (
	// MostPrefixHorizons bounds a slot's. With one more, the earliest becomes the whole slot's horizon.
	MostPrefixHorizons = 8

	lengthAt, hashAt, prefixHorizonBytes = 8, 10, 18
)

// HorizonUnder returns bases that refuse the ids of a prefix's keys up to a time, which must not be negative.
func HorizonUnder(prefix []byte, horizon int64) Bases {
	entry := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, uint64(horizon)), uint16(len(prefix)))
	return Bases{Prefixes: PrefixHorizons(binary.BigEndian.AppendUint64(entry, uint64(table.HashOf(prefix))))}
}

// Of returns the latest that holds for a key, or zero.
func (p PrefixHorizons) Of(key []byte) int64 {
	for ; p != ""; p = p[prefixHorizonBytes:] {
		entry := []byte(p[:prefixHorizonBytes])
		length := int(binary.BigEndian.Uint16(entry[lengthAt:]))
		if length <= len(key) && uint64(table.HashOf(key[:length])) == binary.BigEndian.Uint64(entry[hashAt:]) {
			return int64(binary.BigEndian.Uint64(entry))
		}
	}
	return 0
}

// Latest returns the latest that holds for any key. There must be one.
func (p PrefixHorizons) Latest() int64 { return int64(binary.BigEndian.Uint64([]byte(p[:lengthAt]))) }

func (p PrefixHorizons) valid() bool {
	return len(p)%prefixHorizonBytes == 0 && len(p) <= MostPrefixHorizons*prefixHorizonBytes
}

// beyond puts any entries in order, and leaves out those that the slot's horizon covers. It raises that over those that do not fit.
func (p PrefixHorizons) beyond(horizon int64) (PrefixHorizons, int64) {
	var kept [][]byte
	for _, entry := range slices.Backward(slices.SortedFunc(slices.Chunk([]byte(p), prefixHorizonBytes), bytes.Compare)) {
		samePrefix := func(later []byte) bool { return bytes.Equal(later[lengthAt:], entry[lengthAt:]) }
		switch time := int64(binary.BigEndian.Uint64(entry)); {
		case time <= horizon || slices.ContainsFunc(kept, samePrefix):
		case len(kept) == MostPrefixHorizons:
			return p.beyond(time)
		default:
			kept = append(kept, entry)
		}
	}
	return PrefixHorizons(slices.Concat(kept...)), horizon
}
