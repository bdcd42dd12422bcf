package resp

import "bytes"

// Withholds reports whether an error may stand in place of what a key holds, so that no write sent behind it may destroy that.
// Every error does, but for those that Valkey gives for the data itself. It takes the line without its sign and its end.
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
