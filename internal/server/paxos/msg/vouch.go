package msg

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/server/paxos/delta"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// This file has the messages by which a member that is behind counts for single registers.

// Vouch is an accept of one register that is answered by itself. It may leave out parts, which the member then asks for.
type Vouch struct{ Repair }

func (*Vouch) Kind() Kind { return KindVouch }

// Vouched answers it, after the sync.
type Vouched struct {
	// Seq is that of the question.
	Seq     uint64
	Outcome VouchOutcome
	// Grant is the trust that the member holds.
	Grant table.Ballot
	// Want has only the key, unless the outcome is Lacks.
	Want delta.Want
}

// VouchOutcome is what has become of a Vouch.
type VouchOutcome byte

const (
	// Holds says that the state, or a later one, is on disk under the owner's epoch.
	Holds VouchOutcome = iota
	// Lacks asks for more parts.
	Lacks
	// HasNoRoom says that those would be refused.
	HasNoRoom
)

func (*Vouched) Kind() Kind { return KindVouched }

func (m *Vouched) Append(dst []byte) []byte {
	return m.Want.Append(m.Grant.Append(append(binary.AppendUvarint(dst, m.Seq), byte(m.Outcome))))
}

func (m *Vouched) Read(r *wire.Reader) {
	*m = Vouched{r.Uvarint(), VouchOutcome(r.Below(uint64(HasNoRoom) + 1)), table.ReadBallot(r), delta.ReadWant(r)}
}
