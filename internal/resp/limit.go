package resp

import "regexp"

// overLimit is in clients/SPEC.md too, so such errors must keep these words.
var overLimit = regexp.MustCompile(`^ERR (.*, so nothing was changed($|;)|script exceeded its |script's reply is longer |(.* )?(at most|longer than) \d)`)

// IsOverLimit reports whether an error says that an operation was too large to run, where Redis would have run it.
func IsOverLimit(line []byte) bool { return overLimit.Match(line) }
