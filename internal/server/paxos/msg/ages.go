package msg

import (
	"github.com/regrid/regrid/internal/server/paxos/delta"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// Ages asks another member how old some states are, or answers that. It needs no epoch.
type Ages struct {
	Answer bool
	// States is a series of StateAge.
	States []byte
}

func (*Ages) Kind() Kind                 { return KindAges }
func (m *Ages) Append(dst []byte) []byte { return append(wire.AppendBool(dst, m.Answer), m.States...) }
func (m *Ages) Read(r *wire.Reader)      { *m = Ages{r.Bool(), r.Take(r.Len())} }

// AskAgain answers a question of Ages that has reached the wrong shard, while slots are being spread.
type AskAgain struct{ empty }

func (*AskAgain) Kind() Kind { return KindAskAgain }

// StateAge is what the sender knows of one state's age.
type StateAge struct {
	Key         []byte
	FirstBallot table.Ballot
	Age         table.Age
}

// Append encodes s.
func (s StateAge) Append(dst []byte) []byte {
	return s.Age.Append(s.FirstBallot.Append(wire.AppendBytes(dst, s.Key)))
}

// ReadStateAge decodes what StateAge.Append wrote.
func ReadStateAge(r *wire.Reader) StateAge {
	return StateAge{delta.ReadKey(r), table.ReadBallot(r), table.ReadAge(r)}
}
