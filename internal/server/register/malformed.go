package register

// Malformed reports whether an encoded head, which is not empty, cannot be read.
func Malformed(encoded []byte) bool { return !new(facts).readStored(new(body), encoded) }
