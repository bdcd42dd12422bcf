package op

// A SCAN WITH PACKED gives the keys that have plain dumps in one string: each key as a bulk reply, and then its dump, both
// as nodes encode them. That spares a backup seven values of the Redis protocol for each key.

const plainDumpItems = 5

// PlainDump is a reply to REG.DUMP for a string or a lease that is bound to nothing.
type PlainDump struct {
	Key, Value []byte
	// MillisLeft and Deadline are negative if it has no end.
	Version, MillisLeft, Deadline, Token int64
}

// AppendPacked adds a key and its dump, if that is plain.
func AppendPacked(packed, key, dump []byte) (_ []byte, plain bool) {
	if kind, items, _ := NextNumber(dump); kind != Array || items != plainDumpItems {
		return packed, false
	}
	return append(AppendText(packed, Bulk, key), dump...), true
}

// NextPacked reads the first of them, which shares their memory.
func NextPacked(packed []byte) (d PlainDump, rest []byte, ok bool) {
	rest, ok = packed, true
	next := func(kind Kind) Token {
		token, after, read := NextToken(rest)
		rest, ok = after, ok && read && token.Kind == kind
		return token
	}
	d.Key = next(Bulk).Text
	items := next(Array).Int
	d.Version, d.Value = next(Int).Int, next(Bulk).Text
	d.MillisLeft, d.Deadline, d.Token = next(Int).Int, next(Int).Int, next(Int).Int
	return d, rest, ok && items == plainDumpItems
}
