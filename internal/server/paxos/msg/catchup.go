package msg

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/server/paxos/delta"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// This file has the messages by which an owner catches a member up.

// Sweep is an accept of a whole slot, as its owner held it at Seq.
type Sweep struct {
	Seq    uint64
	Digest table.Digest
	// Grant, unless zero, makes the incarnation Grantee trusted.
	Grant   table.Ballot
	Grantee uint64
	// Ranges let a member whose digest differs say where.
	Ranges []table.Range
	// Patches are states that the member is known to lack.
	Patches Patches
}

func (*Sweep) Kind() Kind { return KindSweep }

func (m *Sweep) Append(dst []byte) []byte {
	dst = appendDigest(binary.AppendUvarint(dst, m.Seq), m.Digest)
	dst = appendRanges(binary.LittleEndian.AppendUint64(m.Grant.Append(dst), m.Grantee), m.Ranges)
	return append(dst, m.Patches...)
}

func (m *Sweep) Read(r *wire.Reader) {
	*m = Sweep{r.Uvarint(), readDigest(r), table.ReadBallot(r), r.Uint64(), readRanges(r), readPatches(r)}
}

// Differs refuses a sweep.
type Differs struct {
	Marks delta.Marks
	// Since is a guess at the last ballot through which the member had missed nothing.
	Since table.Ballot
	// Declined says that the member had no room for a draft. Busy says that it has
	// refused a state only because its disk could take no more just then.
	Declined, Busy bool
}

func (*Differs) Kind() Kind { return KindDiffers }

func (m *Differs) Append(dst []byte) []byte {
	if dst = m.Since.Append(wire.AppendBytes(dst, m.Marks)); m.Declined || m.Busy {
		dst = wire.AppendBool(wire.AppendBool(dst, m.Declined), m.Busy)
	}
	return dst
}

func (m *Differs) Read(r *wire.Reader) {
	if *m = (Differs{Marks: r.Bytes(), Since: table.ReadBallot(r)}); r.Len() > 0 {
		m.Declined, m.Busy = r.Bool(), r.Bool()
	}
}

// Offer is a page of the owner's listing at Seq.
type Offer struct {
	Seq uint64
	// Complete says that registers which it does not list are absent.
	Complete bool
	Page     delta.Listing
}

func (*Offer) Kind() Kind { return KindOffer }

func (m *Offer) Append(dst []byte) []byte {
	return m.Page.Append(wire.AppendBool(binary.AppendUvarint(dst, m.Seq), m.Complete))
}

func (m *Offer) Read(r *wire.Reader) { *m = Offer{r.Uvarint(), r.Bool(), delta.ReadListing(r)} }

// Wants answers an offer.
type Wants struct {
	Span  delta.Span
	Wants []delta.Want
}

func (*Wants) Kind() Kind { return KindWants }

func (m *Wants) Append(dst []byte) []byte {
	dst = m.Span.Append(dst)
	for _, w := range m.Wants {
		dst = w.Append(dst)
	}
	return dst
}

func (m *Wants) Read(r *wire.Reader) {
	*m = Wants{Span: delta.ReadSpan(r)}
	for r.Len() > 0 {
		m.Wants = append(m.Wants, delta.ReadWant(r))
	}
}

// Page is a register's state, with some or all of the parts that the receiver lacks.
type Page struct {
	State State
	// Left is the span of parts that has yet to be compared.
	Left delta.IDSpan
}

func (m *Page) Append(dst []byte) []byte {
	dst = m.Left.Append(m.State.Append(dst))
	if m.State.Timed {
		dst = m.State.Age.Append(dst)
	}
	return dst
}

func (m *Page) Read(r *wire.Reader) {
	m.State.read(r)
	m.Left = delta.ReadIDSpan(r)
	if m.State.Timed {
		m.State.Age = table.ReadAge(r)
	}
}

// Repair is an accept of a state that a member has missed.
type Repair struct {
	Page
	// Chosen, unless zero, is a seq as of which every register is chosen.
	Chosen uint64
}

func (*Repair) Kind() Kind { return KindRepair }

func (m *Repair) Append(dst []byte) []byte {
	if dst = m.Page.Append(dst); m.Chosen != 0 {
		dst = binary.AppendUvarint(dst, m.Chosen)
	}
	return dst
}

func (m *Repair) Read(r *wire.Reader) {
	m.Page.Read(r)
	if m.Chosen = 0; r.Len() > 0 {
		m.Chosen = r.Uvarint()
	}
}

func appendDigest(dst []byte, d table.Digest) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, d.Hi), d.Lo)
}

func readDigest(r *wire.Reader) table.Digest { return table.Digest{Hi: r.Uint64(), Lo: r.Uint64()} }

func appendRanges(dst []byte, ranges []table.Range) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(ranges)))
	for _, r := range ranges {
		dst = appendDigest(binary.AppendUvarint(dst, uint64(r.To)), r.Digest)
	}
	return dst
}

func readRanges(r *wire.Reader) []table.Range {
	ranges := make([]table.Range, r.Count())
	var from table.Position
	for i := range ranges {
		ranges[i] = table.Range{To: table.Position(r.Uvarint()), Digest: readDigest(r)}
		if ranges[i].To <= from || ranges[i].To > table.End {
			r.Fail()
		}
		from = ranges[i].To
	}
	return ranges
}
