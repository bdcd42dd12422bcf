// Package msg has a type for each message between nodes, with its encoding. A message
// is an envelope and a body. Decoded bodies share the memory of the frame.
package msg

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/wire"
)

// Kind is a message's first byte.
type Kind byte

// Each kind has the body of the same name.
const (
	KindAccept Kind = iota
	KindConfirm
	KindEndBatch
	KindBatchStored
	KindBatchConfirmed
	KindAccepted
	KindReject

	KindSweep
	KindDiffers
	KindOffer
	KindWants
	KindRepair

	KindPreVote
	KindVerdict
	KindPrepare
	KindPromise
	KindSurvey
	KindSurveyed
	KindList
	KindListed
	KindFetch
	KindFetched

	KindOwns
	KindResign
	KindDrop

	KindForward
	KindReply
	KindWarning
	KindWho
	KindCutOff

	KindRelay
	KindRelayed

	KindAges
	KindNote
	kindRetired // No release since 6 sends it.

	KindPoll
	KindPolled

	KindBurst
	KindBurstSeen
	KindPiece
	KindWithheld

	KindMatch
	KindAdopt

	KindVouch
	KindVouched
	kindCount
)

// Stored reports whether a message of this kind is answered by the BatchStored of its batch.
func (k Kind) Stored() bool { return k == KindAccept || k == KindAdopt }

// Envelope is what every message starts with. Messages about no slot have zeros.
type Envelope struct {
	Kind  Kind
	Slot  uint16
	Epoch uint32
}

// Append encodes e.
func (e Envelope) Append(dst []byte) []byte {
	return binary.AppendUvarint(append(dst, byte(e.Kind), byte(e.Slot), byte(e.Slot>>8)), uint64(e.Epoch))
}

// ReadEnvelope decodes what Envelope.Append wrote.
func ReadEnvelope(r *wire.Reader) Envelope {
	fixed := r.Take(3)
	if fixed == nil {
		return Envelope{}
	}
	e := Envelope{Kind(fixed[0]), binary.LittleEndian.Uint16(fixed[1:]), r.Uint32()}
	if e.Kind >= kindCount || e.Slot >= keyslot.Count {
		r.Fail()
		return Envelope{}
	}
	return e
}

// Body is the rest of a message.
type Body interface {
	Kind() Kind
	Append(dst []byte) []byte
	// Read overwrites every field.
	Read(r *wire.Reader)
}

// Append encodes a whole message.
func Append(dst []byte, slot uint16, epoch uint32, body Body) []byte {
	return body.Append(Envelope{body.Kind(), slot, epoch}.Append(dst))
}

// Decoder has one body of each kind, which it uses again and again.
type Decoder struct{ bodies [kindCount]Body }

// NewDecoder returns a decoder.
func NewDecoder() *Decoder {
	d := new(Decoder)
	for _, body := range []Body{
		new(Accept), new(Confirm), new(EndBatch), new(BatchStored), new(BatchConfirmed), new(Accepted), new(Reject),
		new(Sweep), new(Differs), new(Offer), new(Wants), new(Repair), new(Vouch), new(Vouched),
		new(PreVote), new(Verdict), new(Prepare), new(Promise), new(Match), new(Adopt),
		new(Survey), new(Surveyed), new(List), new(Listed), new(Fetch), new(Fetched),
		new(Owns), new(Resign), new(Drop),
		new(Forward), new(Reply), new(Warning), new(Who), new(CutOff),
		new(Relay), new(Relayed), new(Ages), new(Note),
		new(Poll), new(Polled),
		new(Burst), new(BurstSeen), new(Piece), new(Withheld),
	} {
		d.bodies[body.Kind()] = body
	}
	return d
}

// Body decodes what follows an envelope. It lasts until the next of that kind.
func (d *Decoder) Body(kind Kind, r *wire.Reader) (Body, error) {
	if kind == kindRetired {
		return nil, wire.ErrMalformed
	}
	d.bodies[kind].Read(r)
	return d.bodies[kind], r.Err()
}

// empty is the encoding of a body without fields.
type empty struct{}

func (empty) Append(dst []byte) []byte { return dst }
func (empty) Read(*wire.Reader)        {}
