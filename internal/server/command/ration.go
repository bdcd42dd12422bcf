package command

import (
	"time"

	"github.com/regrid/regrid/internal/server/script"
)

const (
	// A Ration compiles for one part in compileShare of the time, and for about
	// compileBurst on end.
	compileShare = 4
	compileBurst = 40 * time.Millisecond
	// longestCharge keeps one pause of the process from using a whole burst up.
	longestCharge = compileBurst / 2
)

// Ration is one goroutine's use of a Scripts. It refuses scripts that are not remembered
// once it has spent its share of the time on such, so that the goroutine's other work goes on.
type Ration struct {
	scripts *Scripts
	clock   func() time.Time
	// paidAt is when the compilations so far will have been within the share.
	paidAt time.Time
}

// NewRation returns a ration with its whole burst left.
func NewRation(scripts *Scripts) *Ration { return &Ration{scripts: scripts, clock: time.Now} }

// Load is Scripts.Load within the ration.
func (r *Ration) Load(source []byte) (string, error) { return inHex(r.load(source)) }

func (r *Ration) load(source []byte) (script.Digest, error) { return r.scripts.loadIf(r.check, source) }

func (r *Ration) source(sha []byte) ([]byte, bool) { return r.scripts.source(sha) }

func (r *Ration) check(source []byte) error {
	began := r.clock()
	owed := max(r.paidAt.Sub(began), 0)
	if owed > (compileShare-1)*compileBurst {
		return errCompiling
	}
	err := script.Check(source)
	ended := r.clock()
	r.paidAt = ended.Add(owed + (compileShare-1)*min(ended.Sub(began), longestCharge))
	return err
}
