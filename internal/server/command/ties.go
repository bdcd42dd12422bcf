package command

import (
	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/op"
)

// This file parses the options IFLEASE and BOUND, each of which is followed by a lease's key and a token.

const tieWords = 3

var tieNames = [...]string{op.IfLease: "iflease", op.Bound: "bound"}

// tied marks a command that takes such options.
func (s *Spec) tied(ties ...op.Tie) *Spec {
	for _, tie := range ties {
		s.KeyWords = append(s.KeyWords, tieNames[tie])
	}
	return s
}

// isTie reports whether args start with such an option, which the operation can still take.
func isTie(o *op.Op, args [][]byte, tie op.Tie) bool {
	return len(args) >= tieWords && o.Tie == op.Untied && Is(args[0], tieNames[tie])
}

// takeTie reads that option. It leaves the lease's bare key in o.Keys, for placeLease.
func takeTie(o *op.Op, args [][]byte, tie op.Tie) (rest [][]byte, err error) {
	o.Tie, o.Keys = tie, args[1]
	o.LeaseToken, err = parseVersion(args[2])
	return args[tieWords:], err
}

func placeLease(o *op.Op, p *Parsed) error {
	both := places{first: p.Key}
	o.LeaseAt = both.of(o.Keys)
	o.Keys = both.others
	both.needs(acl.Read, p)
	return both.err
}
