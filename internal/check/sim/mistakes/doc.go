// Package mistakes tests the simulator. It builds it with each of some known
// protocol mistakes made, through an overlay that leaves the sources alone, and
// demands that it reports a wrong answer.
//
// A recorded seed makes each check quick. Any change to the core can change what
// a seed does, and the test then searches for another. To record those:
//
//	go test ./internal/check/sim/mistakes -update
package mistakes
