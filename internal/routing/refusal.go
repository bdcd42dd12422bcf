package routing

import "strings"

// Refusal is what an error reply says about the attempt that got it. It follows
// from the reply's code, so that a server may reword the rest.
type Refusal uint8

// The kinds of Refusal.
const (
	// Unfamiliar says nothing: the attempt may have run.
	Unfamiliar Refusal = iota
	// Unknown means that the attempt may have run, and that a repeat will tell.
	Unknown
	// Down, Busy, Misdated and Barred mean that this attempt did not run, and say
	// nothing of earlier ones. Another node may help with Down, waiting with Busy,
	// and an id from a better clock with Misdated.
	Down
	Busy
	Misdated
	Barred
	// Closed means that no attempt with this id has run, or ever will.
	Closed
	// Failed is the command's own error. This attempt changed nothing, and a repeat would not help.
	Failed
)

// Decides reports whether the refusal leaves no reason to await another attempt of the call.
func (r Refusal) Decides() bool { return r != Unknown && r != Down && r != Busy }

// Prefix returns the first word of an error reply.
func Prefix(line string) string {
	prefix, _, _ := strings.Cut(line, " ")
	return prefix
}

// codeOf returns an error's first word, with one exception: an ERR that is not the command's own.
// A repeat that meets an owner with a slower clock can get that after an attempt that may yet run.
func codeOf(line string) string {
	if strings.HasSuffix(line, " (IDAHEAD)") {
		return "IDAHEAD"
	}
	return Prefix(line)
}

// RefusalOf classifies an error reply.
func RefusalOf(line string) Refusal {
	switch codeOf(line) {
	case "UNKNOWN":
		return Unknown
	case "CLUSTERDOWN":
		return Down
	case "TRYAGAIN":
		return Busy
	case "IDEXPIRED", "IDAHEAD":
		return Misdated
	case "IDREUSED", "NOAUTH", "WRONGPASS", "NOPERM", "NOSCRIPT", "OOM", "DAMAGED":
		return Barred
	case "NOTAPPLIED":
		return Closed
	case "ERR", "WRONGTYPE", "CROSSSLOT", "EXECABORT":
		return Failed
	default:
		return Unfamiliar
	}
}
