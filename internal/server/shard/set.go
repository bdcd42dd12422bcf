// Package shard makes one core out of a node's engines.
package shard

import "github.com/regrid/regrid/internal/server/engine"

// Set is a node's engines, as the rest of the node sees them.
type Set struct{ *engine.Node }

// New returns a set with no slots.
func New(config engine.Config) *Set { return &Set{engine.New(config)} }

// ReportInSteps is Report in short steps, each of which it has do run on the set.
func ReportInSteps(do func(func(*Set)), visit func(*engine.SlotReport)) {
	engine.ReportInSteps(onEngine(do), visit)
}

// ReportServingInSteps leaves out the slots that others own, and so most of the work.
func ReportServingInSteps(do func(func(*Set)), visit func(*engine.SlotReport)) {
	engine.ReportServingInSteps(onEngine(do), visit)
}

func onEngine(do func(func(*Set))) func(func(*engine.Node)) {
	return func(f func(*engine.Node)) { do(func(s *Set) { f(s.Node) }) }
}
