package shard

import (
	"slices"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/quota"
)

// SetPrefixes says by which prefixes memory is counted and limited. If it precedes Load, the limits hold from the first step.
func (s *Set) SetPrefixes(list []quota.Prefix) {
	before := s.prefixes.Load()
	if next := before.Next(list, slices.ContainsFunc(s.shards, (*engine.Node).Counting)); next != before {
		s.each(func(e *engine.Node) { e.SetPrefixes(next) })
		s.prefixes.Store(next)
	}
}

// Prefixes returns what they take. It may be called at any time, from any goroutine.
func (s *Set) Prefixes() *quota.Accounts { return s.prefixes.Load() }
