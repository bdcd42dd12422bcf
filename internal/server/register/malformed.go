package register

// Malformed reports whether an encoded head, which is not empty, cannot be read.
func Malformed(encoded []byte) bool { return !new(head).readStored(encoded) }
