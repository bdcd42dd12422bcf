// Package release names the two versions that a node of this build can run at.
//
// A version covers the peer protocol, the stored format and the cluster map. A node always
// reads both versions. It sends and stores what is new only once its cluster is at
// [Current], so until then nodes of the previous release can work beside it, and can open its
// data. The cluster's version is in its map. `regrid upgrade finish` raises it while nodes
// run, it reaches them at slightly different times, and it never falls.
//
// All code that serves the previous release compares a version with Current. The next
// release that needs a new version deletes that code, and raises both constants.
package release

// Version is a version of the peer protocol, the stored format and the cluster map.
type Version uint16

const (
	// Previous is the only version that the previous release runs at.
	Previous Version = 3
	// Current is the version of new clusters, and of those whose upgrade is finished.
	Current Version = 4
)
