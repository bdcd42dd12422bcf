package creds

import (
	"crypto/x509"
	"slices"
	"time"
)

// notice is how long before its end a certificate is warned of. For a short-lived one it
// is the last quarter of its life, since tools that renew them act when a third is left.
const notice = 30 * 24 * time.Hour

// Expiry is when the node's certificate stops being accepted.
type Expiry struct {
	At, WarnFrom time.Time
	// File is the one whose certificate ends then: the node's own, or the authority's.
	File string
}

// expiryOf returns the end of the chain that lasts longest. A chain ends when any of its
// certificates does.
func expiryOf(chains [][]*x509.Certificate) (latest Expiry) {
	for _, chain := range chains {
		first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		e := Expiry{At: first.NotAfter, File: CAFile}
		e.WarnFrom = e.At.Add(-min(notice, e.At.Sub(first.NotBefore)/4))
		if first != chain[len(chain)-1] || len(chain) == 1 { // intermediates are in the node's file
			e.File = nodeCertFile
		}
		if e.At.After(latest.At) {
			latest = e
		}
	}
	return latest
}

// Near reports whether it is time to warn.
func (e Expiry) Near() bool { return !e.At.IsZero() && time.Now().After(e.WarnFrom) }
