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
	// Recall comes with an answer.
	Recall Recall
	// Dated says that the question is about the slot's moment.Book, and no single state. Its answer has that as Dates.
	// It is set only since release.V6.
	Dated bool
	Dates []byte
}

// The first byte says which it is.
const agesQuestion, agesAnswer, datesQuestion, datesAnswer = 0, 2, 3, 4

func (*Ages) Kind() Kind { return KindAges }

func (m *Ages) Append(dst []byte) []byte {
	switch {
	case m.Dated && m.Answer:
		return append(append(dst, datesAnswer), m.Dates...)
	case m.Dated:
		return append(dst, datesQuestion)
	case !m.Answer:
		return append(append(dst, agesQuestion), m.States...)
	}
	return append(m.Recall.Dated.Append(m.Recall.Loaded.Append(append(dst, agesAnswer))), m.States...)
}

func (m *Ages) Read(r *wire.Reader) {
	form := r.Below(datesAnswer + 1)
	if form >= datesQuestion {
		*m = Ages{Answer: form == datesAnswer, Dated: true, Dates: r.Take(r.Len())}
		return
	}
	*m = Ages{Answer: form != agesQuestion}
	if m.Answer {
		m.Recall = Recall{table.ReadBallot(r), table.ReadBallot(r)}
	}
	m.States = r.Take(r.Len())
}

// Recall says how far back a member's knowledge of a slot's time goes.
type Recall struct {
	// Loaded is the highest ballot that the member had accepted when its process started.
	Loaded table.Ballot
	// Dated is the first ballot of the earliest timed state for which that process has had an exact date,
	// or has heard that another member has. It is zero if there is none.
	Dated table.Ballot
}

// Date takes note of a state with an exact date, unless the ballot is zero.
func (r *Recall) Date(first table.Ballot) {
	if first.Epoch != 0 && (r.Dated.Epoch == 0 || first.Less(r.Dated)) {
		r.Dated = first
	}
}

// Dates reports whether some state up to that ballot has had an exact date.
func (r *Recall) Dates(through table.Ballot) bool {
	return r.Dated.Epoch != 0 && !through.Less(r.Dated)
}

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
