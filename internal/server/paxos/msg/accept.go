package msg

import (
	"encoding/binary"
	"slices"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// This file has the messages of reads and writes.

// State is a register's state with its encoding, which goes to disk as it came.
type State struct {
	table.Change
	Encoded []byte
}

func (s *State) read(r *wire.Reader) {
	rest := r.Rest()
	s.Read(r)
	s.Encoded = rest[:len(rest)-r.Len()]
}

// Accept proposes one register's state. It is Paxos's phase 2a.
type Accept struct {
	// Previous is the seq of the owner's accept before this one, in the same slot.
	Previous uint64
	State    State
	// Hash is that of the key. It is not sent: the receiver fills it in.
	Hash table.Hash
}

func (*Accept) Kind() Kind { return KindAccept }

func (m *Accept) Append(dst []byte) []byte {
	return m.State.Append(AppendAcceptPrefix(dst, m.Previous))
}

// AppendAcceptPrefix encodes what comes before an accept's state, for a sender that
// wants the state's encoding for its disk too.
func AppendAcceptPrefix(dst []byte, previous uint64) []byte {
	return binary.AppendUvarint(dst, previous)
}

func (m *Accept) Read(r *wire.Reader) {
	m.Previous = r.Uvarint()
	m.State.read(r)
}

// Confirm asks whether the sender's epoch is still the highest that was promised.
type Confirm struct{ empty }

func (*Confirm) Kind() Kind { return KindConfirm }

// Series is how many a node's batches and forwards are numbered in. Each shard has one, and counts in steps of
// Series, so that an answer finds it by the number alone.
const Series = 16

// EndBatch follows some accepts and confirms, of any slots, in the same frame.
type EndBatch struct {
	// Number is never used again by this run of the sender.
	Number            uint64
	Accepts, Confirms uint64
}

func (*EndBatch) Kind() Kind { return KindEndBatch }

func (m *EndBatch) Append(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(dst, m.Number), m.Accepts), m.Confirms)
}

func (m *EndBatch) Read(r *wire.Reader) { *m = EndBatch{r.Uvarint(), r.Uvarint(), r.Uvarint()} }

// BatchAnswer says yes to a batch in every slot but those named.
type BatchAnswer struct {
	Number uint64
	// Except is in rising order.
	Except []uint16
}

func (m *BatchAnswer) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, m.Number)
	for _, slot := range m.Except {
		dst = binary.AppendUvarint(dst, uint64(slot))
	}
	return dst
}

func (m *BatchAnswer) Read(r *wire.Reader) {
	m.Number, m.Except = r.Uvarint(), m.Except[:0]
	for r.Len() > 0 {
		m.Except = append(m.Except, uint16(r.Below(keyslot.Count)))
	}
	if !slices.IsSorted(m.Except) { // A search would miss a slot, and so turn its no into a yes.
		r.Fail()
	}
}

// BatchStored answers a batch's accepts: each is on disk, and so is all that came
// before it in its slot. It is Paxos's phase 2b.
type BatchStored struct{ BatchAnswer }

func (*BatchStored) Kind() Kind { return KindBatchStored }

// BatchConfirmed answers a batch's confirms.
type BatchConfirmed struct{ BatchAnswer }

func (*BatchConfirmed) Kind() Kind { return KindBatchConfirmed }

// Poll asks a node how many promises it has raised.
type Poll struct {
	// Number is that of the sender's batch.
	Number uint64
}

func (*Poll) Kind() Kind                 { return KindPoll }
func (m *Poll) Append(dst []byte) []byte { return binary.AppendUvarint(dst, m.Number) }
func (m *Poll) Read(r *wire.Reader)      { m.Number = r.Uvarint() }

// Polled answers it with the count for all slots, since the start of the process.
type Polled struct{ Number, Promises uint64 }

func (*Polled) Kind() Kind { return KindPolled }

func (m *Polled) Append(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, m.Number), m.Promises)
}

func (m *Polled) Read(r *wire.Reader) { *m = Polled{r.Uvarint(), r.Uvarint()} }

// Accepted is a member's answer for one slot, after a sweep or a missed accept.
type Accepted struct {
	// Through is the seq up to which all is on disk, or zero if there is a gap.
	Through uint64
	// Grant is the trust that the member holds.
	Grant table.Ballot
}

func (*Accepted) Kind() Kind { return KindAccepted }

func (m *Accepted) Append(dst []byte) []byte {
	return m.Grant.Append(binary.AppendUvarint(dst, m.Through))
}

func (m *Accepted) Read(r *wire.Reader) { *m = Accepted{r.Uvarint(), table.ReadBallot(r)} }

// Reject says that a higher epoch has been promised.
type Reject struct {
	Promise uint32
	// SweptEpoch is the latest epoch whose owner got as far as a sweep.
	SweptEpoch uint32
	// RivalHeard says that the holder of the promise is still heard.
	RivalHeard bool
}

func (*Reject) Kind() Kind { return KindReject }

func (m *Reject) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(m.Promise)), uint64(m.SweptEpoch))
	return wire.AppendBool(dst, m.RivalHeard)
}

func (m *Reject) Read(r *wire.Reader) { *m = Reject{r.Uint32(), r.Uint32(), r.Bool()} }
