package resp

import "bytes"

// Withholds reports whether an error may stand in place of what a key holds, so that no write sent behind it may destroy that.
// Every error does, but for those that Valkey gives for the data itself, and those that a node has marked as ordinary.
// It takes the line without its sign and its end.
//
// The list is in clients/SPEC.md and in each package too. If an error's words change, it only bars more.
func Withholds(line []byte) bool {
	switch string(line) {
	case "ERR no such key", "ERR index out of range",
		"ERR value is not an integer or out of range", "ERR value is not a valid float",
		"ERR hash value is not an integer", "ERR hash value is not a float",
		"ERR increment or decrement would overflow", "ERR increment would produce NaN or Infinity",
		"ERR resulting score is not a number (NaN)":
		return false
	}
	return !bytes.HasPrefix(line, []byte("WRONGTYPE "))
}

// ordinaryMark ends an error that Valkey would give too, such as a script's own, for a client that has asked for that.
const ordinaryMark = " (ORDINARY)"

// MarkOrdinary marks the error with which some replies end.
func MarkOrdinary(replies []byte) []byte {
	return append(replies[:len(replies)-len("\r\n")], ordinaryMark+"\r\n"...)
}

// CutOrdinary returns an error's line without that mark, and reports whether it had it.
func CutOrdinary(line []byte) (_ []byte, marked bool) {
	return bytes.CutSuffix(line, []byte(ordinaryMark))
}
