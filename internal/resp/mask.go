package resp

import "bytes"

// Mask goes before CLUSTERDOWN and TRYAGAIN in every reply that a stock client may get.
// At the bare words, stock clients send a whole pipeline again, with the writes
// in it that ran.
const Mask = "ERR "

// InvitesRetry reports whether an error's text starts with one of those two words.
func InvitesRetry(text []byte) bool {
	rest, ok := bytes.CutPrefix(text, []byte("TRYAGAIN"))
	if !ok {
		rest, ok = bytes.CutPrefix(text, []byte("CLUSTERDOWN"))
	}
	return ok && (len(rest) == 0 || rest[0] <= ' ')
}

// Unmask returns an error's text with its code as the first word.
func Unmask(text []byte) []byte {
	if inner, ok := bytes.CutPrefix(text, []byte(Mask)); ok && InvitesRetry(inner) {
		return inner
	}
	return text
}
