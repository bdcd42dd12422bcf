package release

// Format says how a version labels what it stores. The data file's label has the version itself.
type Format struct {
	// Map is the format of the cluster map and of the identity file.
	Map int
	// Backup is the format_version of a whole export.
	Backup int
}

// Formats has every version whose data this build opens. Each only adds to the one before, so nothing is
// rewritten at a start: a register takes today's form with its next change, through consensus.
//
// Where a version has replaced an encoding, the reader of the former one is in a file named oldformat.go. Those
// readers fill in private types, so each lies in the package whose type that is. test/e2e/testdata has data that each release wrote.
var Formats = [...]Format{
	1: {Map: 1, Backup: 1},
	2: {Map: 1, Backup: 1},
	// Receipts are shorter. The former ones: register/oldformat.go.
	V3: {Map: 1, Backup: 1},
	// Sectors have checksums. Plain ones: store/oldformat.go.
	V4: {Map: 2, Backup: 2},
	// A disk knows its earlier incarnations. One that does not: store/oldformat.go and paxos/oldformat.go.
	V5: {Map: 3, Backup: 3},
	// An expiry has a term. One that counts from its proposal: register/oldformat.go and paxos/oldformat.go.
	V6: {Map: 4, Backup: 4},
	// A receipt hashes its command's meaning, and an import's pages wait beside the value. The former ways: register/oldformat.go.
	V7: {Map: 5, Backup: 4},
	V8: {Map: 6, Backup: 6},
}
