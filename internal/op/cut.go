package op

// A cut lets a backup read a slot over many requests, and yet see no half of a change to several keys. A Get of
// the shape Floor begins or ends one, as its Number says. One of the shape Dump reads under the cut that its Token names.
//
// BeginCut is answered by an array of the cut's id. Before release.V6 it is answered by the floor, and none is needed.
const (
	BeginCut = 1
	EndCut   = -1
)

// MayConcernCut is a quick test of an encoded operation.
func MayConcernCut(encoded []byte) bool {
	return len(encoded) > fixedSize && Code(encoded[0]) == Get && (Shape(encoded[1]) == Dump || Shape(encoded[1]) == Floor)
}
