package msg

import (
	"bytes"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/paxos/delta"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

func ballot(epoch uint32, seq uint64) table.Ballot { return table.Ballot{Epoch: epoch, Seq: seq} }

// samples has a body of each kind, in which no field that is sent is zero.
func samples() []Body {
	key, digest := []byte("ukey"), table.Digest{Hi: 1 << 63, Lo: 2}
	change := table.Change{
		Key: key, Ballot: ballot(9, 300), FirstBallot: ballot(8, 200), Head: []byte("head"), Receipts: 3, ReceiptBytes: 400, Sum: 1 << 60,
		Add: []table.Part{{ID: ballot(8, 199), Data: []byte("part")}}, Drop: []table.Ballot{ballot(2, 5), ballot(2, 6), ballot(3, 1)},
	}
	age := table.Age{Duration: 3 * time.Second, Exact: true}
	timed := change
	timed.Timed, timed.Age = true, age
	state := State{change, change.Append(nil)}
	ids, span := delta.IDSpan{From: ballot(1, 2), To: ballot(3, 4)}, delta.Span{From: 5, To: table.End}
	want := delta.Want{Key: key, Within: delta.AllIDs, Gap: ids, Held: []table.Ballot{ballot(1, 1), ballot(4, 7)}}
	listing := delta.Listing{Span: span, Floor: ballot(4, 5), Entries: ballot(4, 6).Append(ballot(4, 7).Append(wire.AppendBytes(nil, key)))}
	ranges := []table.Range{{To: 7, Digest: digest}, {To: table.End, Digest: digest}}
	standing := Standing{true, true, math.MaxUint32, 1 << 63, ballot(5, 6), ballot(7, 8), []byte("header"), false, table.Ballot{}, nil}
	answer, packet := BatchAnswer{1 << 40, []uint16{0, 200, keyslot.Count - 1}}, Packet{1 << 62, []byte("packet")}
	patches := (&Patch{timed, want.Held}).Append((&Patch{Change: change}).Append(nil))
	return []Body{
		&Accept{Previous: 198, State: state}, &Confirm{}, &EndBatch{1, 2, 3}, &BatchStored{answer}, &BatchConfirmed{answer},
		&Accepted{math.MaxUint64, ballot(2, 3)}, &Reject{7, 6, true},
		&Sweep{300, digest, ballot(2, 3), 1 << 63, ranges, nil}, &Differs{delta.Marks{0, 1}, ballot(4, 5), false, false}, &Offer{300, true, listing},
		&Differs{delta.Marks{1}, ballot(4, 5), true, true}, &Wants{span, []delta.Want{want, want}}, &Repair{Page{state, ids}, 0}, &Repair{Page{state, ids}, 7},
		&PreVote{}, &Verdict{standing}, &Prepare{Resigned: 6, Salvage: true}, &Promise{standing}, &Survey{Ranges: ranges}, &Surveyed{Marks: delta.Marks{1, 0}},
		&Survey{ranges, ballot(4, 5)}, &Surveyed{delta.Marks{1}, Copy{ballot(4, 6), ballot(5, 1), digest, table.Ballot{}, patches}}, &Sweep{Ranges: ranges, Patches: patches},
		&Prepare{6, true, false, digest}, &Prepare{Untorn: true}, &Match{ballot(5, 6), ballot(7, 8)}, &Adopt{digest},
		&Surveyed{delta.Marks{1}, Copy{table.Ballot{}, ballot(5, 1), digest, ballot(4, 6), patches}},
		&Vouch{Repair{Page: Page{state, ids}}}, &Vouched{300, Lacks, ballot(2, 3), want},
		&List{span}, &Listed{listing}, &Fetch{want}, &Fetched{Page{State{timed, timed.Append(nil)}, ids}},
		&Verdict{Standing{OnceTrusted: true, Header: []byte("header"), InDoubt: true, LastGrant: table.Ballot{Epoch: 3, Seq: 2}, RanAs: []uint64{1 << 63, 7}}}, &Owns{1 << 63}, &Resign{1 << 62}, &Drop{300, []byte("header")},
		&Forward{Key: key, Op: []byte("op"), Ticket: 1 << 50, RequestKind: 2, ResentBy: 77, Micros: 800_000},
		&Reply{1 << 50, Interrupted, []byte("reply"), nil}, &Reply{7, AnsweredAll, []byte("reply"), []byte("a ticket")},
		&Warning{5, 6, key, []byte("op")}, &Who{}, &CutOff{},
		&Note{true, 1 << 41}, &Poll{1 << 40}, &Polled{1 << 40, 1 << 33},
		&Relay{packet}, &Relayed{packet}, &Ages{OfOldHeads: true}, &Ages{Answer: true, OfOldHeads: true},
		&Burst{1 << 40, 9000, 70, true, true}, &BurstSeen{1 << 40, 9000, 800}, &Piece{7, 1 << 20, 4096, 900, true, []byte("piece")}, &Withheld{},
		&Ages{Dates: []byte{}}, &Ages{Answer: true, Dates: []byte{8, 0, 0}},
	}
}

func decode(d *Decoder, data []byte) (e Envelope, body Body, left int, err error) {
	r := wire.NewReader(data)
	e = ReadEnvelope(&r)
	body, err = d.Body(e.Kind, &r)
	return e, body, r.Len(), err
}

func TestEachKindIsReadAsItWasWritten(t *testing.T) {
	d, kinds := NewDecoder(), map[Kind]bool{}
	for _, sample := range append(samples(), samples()...) { // The second time, bodies are used again.
		kinds[sample.Kind()] = true
		e, body, left, err := decode(d, Append(nil, keyslot.Count-1, math.MaxUint32, sample))
		if err != nil || left != 0 || e != (Envelope{sample.Kind(), keyslot.Count - 1, math.MaxUint32}) || !reflect.DeepEqual(body, sample) {
			t.Errorf("%T%+v is read as %+v %+v, leaving %d bytes: %v", sample, sample, e, body, left, err)
		}
	}
	if kinds[kindRetired] = true; len(kinds) != int(kindCount) {
		t.Errorf("there are samples of %d kinds out of %d", len(kinds), kindCount)
	}
}

// A kind that ends in a list with no count may be cut between two items.
func TestAPieceOfAMessageIsRefusedOrWhole(t *testing.T) {
	for _, sample := range samples() {
		data := Append(nil, 1, 2, sample)
		for size := range data {
			e, body, _, err := decode(NewDecoder(), data[:size])
			if err == nil && !bytes.Equal(Append(nil, e.Slot, e.Epoch, body), data[:size]) {
				t.Errorf("%d of the %d bytes of a %T are read as %+v", size, len(data), sample, body)
			}
		}
	}
}

func TestMalformedMessagesAreRefused(t *testing.T) {
	for name, data := range map[string][]byte{
		"an unknown kind":      Envelope{Kind: kindCount}.Append(nil),
		"no such slot":         Append(nil, keyslot.Count, 1, &Confirm{}),
		"an empty key":         Append(nil, 0, 1, &Accept{}),
		"a long key":           Append(nil, 0, 1, &Fetch{delta.Want{Key: make([]byte, table.MaxKey+1)}}),
		"a long head":          Append(nil, 0, 1, &Accept{State: State{Change: table.Change{Key: []byte("u"), Head: make([]byte, table.MaxHead+1)}}}),
		"unsorted exceptions":  Append(nil, 0, 0, &BatchStored{BatchAnswer{Except: []uint16{2, 1}}}),
		"an excepted non-slot": Append(nil, 0, 0, &BatchConfirmed{BatchAnswer{Except: []uint16{keyslot.Count}}}),
		"ranges that fall":     Append(nil, 0, 1, &Survey{Ranges: []table.Range{{To: 9}, {To: 8}}}),
		"a range past the end": Append(nil, 0, 1, &Survey{Ranges: []table.Range{{To: table.End + 1}}}),
		"an empty span":        Append(nil, 0, 1, &List{delta.Span{From: 3, To: 3}}),
		"half an entry":        Append(nil, 0, 1, &Listed{delta.Listing{Span: delta.Span{To: 1}, Entries: []byte{1, 'u'}}}),
		"half a patch":         Append(nil, 0, 1, &Sweep{Patches: Patches{0, 1, 'u'}}),
		"an unknown outcome":   Append(nil, 0, 0, &Reply{Outcome: AnsweredAll + 1}),
	} {
		if _, body, _, err := decode(NewDecoder(), data); err == nil {
			t.Errorf("a message with %s is read as %+v", name, body)
		}
	}
}

func TestPeekKeyFindsTheKeyThatIsDecoded(t *testing.T) {
	for _, sample := range samples() {
		if m, ok := sample.(*Repair); ok {
			if got := PeekKey(wire.NewReader(m.Append(nil))); !bytes.Equal(got, m.State.Key) {
				t.Errorf("the key %q is given as %q", m.State.Key, got)
			}
		}
	}
}
