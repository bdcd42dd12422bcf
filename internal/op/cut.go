package op

import "github.com/zeebo/xxh3"

// A cut shows a slot as it was at one moment, so that a backup can read it over many requests. A Get of the shape
// Floor begins or ends one, as its Number says. One of the shape Dump reads under the cut that its Token names.
//
// BeginCut is answered by an array of the cut's id.
const (
	BeginCut = 1
	EndCut   = -1
)

// FirstCutID is the least of a cut. All are below twice as much, so that any client keeps them exact.
const FirstCutID = 1<<52 + 1

// NoRoomForCut refuses a BeginCut.
const NoRoomForCut = "TRYAGAIN this user has all the export views that the slot's owner allows, until one ends"

// MayConcernCut is a quick test of an encoded operation.
func MayConcernCut(encoded []byte) bool {
	return len(encoded) > fixedSize && Code(encoded[0]) == Get && (Shape(encoded[1]) == Dump || Shape(encoded[1]) == Floor)
}

// BeginsCut reports whether an encoded operation is a BeginCut.
func BeginsCut(encoded []byte) bool {
	if !MayConcernCut(encoded) {
		return false
	}
	var o Op
	return o.Decode(encoded) && o.Shape == Floor && o.Number == BeginCut
}

// AppendBeginCut encodes a user's BeginCut. Its Version stands for the name.
func AppendBeginCut(dst []byte, user string) []byte {
	return (&Op{Code: Get, Shape: Floor, Number: BeginCut, Version: xxh3.HashString(user) % MaxRestoredVersion}).Append(dst)
}
