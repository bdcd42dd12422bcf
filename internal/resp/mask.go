package resp

import "bytes"

// Mask goes before CLUSTERDOWN and TRYAGAIN in the reply to a plain Redis command.
// At the bare words, stock clients send a whole pipeline again, with the writes
// in it that ran.
const Mask = "ERR "

// InvitesRetry reports whether an error's text starts with one of those two words.
func InvitesRetry(text []byte) bool {
	return bytes.HasPrefix(text, []byte("TRYAGAIN ")) || bytes.HasPrefix(text, []byte("CLUSTERDOWN "))
}

// Unmask returns an error's text as regrid's own commands would have got it.
func Unmask(text []byte) []byte {
	if inner, ok := bytes.CutPrefix(text, []byte(Mask)); ok && InvitesRetry(inner) {
		return inner
	}
	return text
}
