//go:build !linux

package arena

// Off Linux a region is an object without pointers in Go's heap. Its free pages are
// used again, but not given back.

func mapRegion(*region) []byte { return make([]byte, regionBytes) }

func (r *region) populate([]byte) {}

func (r *region) discard(int) {}

func (r *region) beginSmall(int) {}
