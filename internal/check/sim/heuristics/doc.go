// Package heuristics lists the server's heuristics, each with a test that fails without it.
// It builds those tests once, through an overlay that leaves the sources alone and adds a
// switch to every heuristic. It then runs each test with its heuristic off, and demands a failure.
//
// To see which tests of a package notice that a heuristic is off:
//
//	go test ./internal/check/sim/heuristics -v -run /probation -survey check/sim
package heuristics
