package msg

import (
	"encoding/binary"
	"math"

	"github.com/regrid/regrid/internal/server/paxos/delta"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// This file has the messages by which a slot changes its owner or its members.

// PreVote asks whether a prepare would succeed, and changes nothing.
type PreVote struct{ empty }

func (*PreVote) Kind() Kind { return KindPreVote }

// Prepare asks for a promise of the envelope's epoch. It is Paxos's phase 1a.
type Prepare struct {
	// Resigned is the epoch whose owner has named the sender as its successor, or zero.
	Resigned uint32
	// Salvage says that the takeover will replace the members outright.
	Salvage bool
	// Untorn says that a torn copy must refuse, since no sound majority makes up for it. There is then no Resigned.
	Untorn bool
	// Digest, unless zero, is that of the candidate's copy, and allows a Match.
	Digest table.Digest
}

func (*Prepare) Kind() Kind { return KindPrepare }

// untornMark travels in the place of Resigned. Release 7 takes it for an epoch that it has not promised.
const untornMark = math.MaxUint32

func (m *Prepare) Append(dst []byte) []byte {
	resigned := m.Resigned
	if m.Untorn {
		resigned = untornMark
	}
	if dst = wire.AppendBool(binary.AppendUvarint(dst, uint64(resigned)), m.Salvage); m.Digest == (table.Digest{}) {
		return dst
	}
	return appendDigest(dst, m.Digest)
}

func (m *Prepare) Read(r *wire.Reader) {
	if *m = (Prepare{Resigned: r.Uint32(), Salvage: r.Bool()}); r.Len() > 0 {
		m.Digest = readDigest(r)
	}
	if m.Resigned == untornMark {
		m.Resigned, m.Untorn = 0, true
	}
}

// Standing is what an acceptor tells a candidate of itself.
type Standing struct {
	Agrees bool
	// OnceTrusted says that it has had a grant in the slot, under any incarnation.
	OnceTrusted bool
	Promise     uint32
	// Owner is the owner that the acceptor hears, if any.
	Owner quorum.NodeID
	Grant table.Ballot
	// Header is the latest that the acceptor knows, accepted at HeaderBallot.
	HeaderBallot table.Ballot
	Header       []byte
	// InDoubt says that the disk may have lost something since it was last trusted. There is then no Grant.
	InDoubt bool
	// LastGrant is the grant for whichever incarnation, while RanAs is forgotten. It implies OnceTrusted.
	LastGrant table.Ballot
	// RanAs has the disk's earlier incarnations from its grant on, if that is for one of them.
	RanAs []uint64
}

// doubtMark travels in a grant's place. No grant is without an epoch.
var doubtMark = table.Ballot{Seq: 1}

func (m *Standing) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(wire.AppendBool(wire.AppendBool(dst, m.Agrees), m.OnceTrusted), uint64(m.Promise))
	grant := m.Grant
	if m.InDoubt {
		grant = doubtMark
	}
	dst = grant.Append(binary.LittleEndian.AppendUint64(dst, uint64(m.Owner)))
	dst = wire.AppendBytes(m.HeaderBallot.Append(dst), m.Header)
	if m.LastGrant.Epoch != 0 || len(m.RanAs) > 0 {
		dst = m.LastGrant.Append(dst)
	}
	for _, incarnation := range m.RanAs {
		dst = binary.LittleEndian.AppendUint64(dst, incarnation)
	}
	return dst
}

func (m *Standing) Read(r *wire.Reader) {
	*m = Standing{
		Agrees: r.Bool(), OnceTrusted: r.Bool(), Promise: r.Uint32(), Owner: quorum.NodeID(r.Uint64()),
		Grant: table.ReadBallot(r), HeaderBallot: table.ReadBallot(r), Header: r.Bytes(),
	}
	if r.Len() > 0 {
		m.LastGrant = table.ReadBallot(r)
	}
	for r.Len() > 0 {
		m.RanAs = append(m.RanAs, r.Uint64())
	}
	if m.Grant == doubtMark {
		m.Grant, m.InDoubt = table.Ballot{}, true
	}
}

// Verdict answers a pre-vote.
type Verdict struct{ Standing }

func (*Verdict) Kind() Kind { return KindVerdict }

// Promise answers a prepare. With the listings that follow, it is Paxos's phase 1b.
type Promise struct{ Standing }

func (*Promise) Kind() Kind { return KindPromise }

// Match is the promise of an acceptor that has a grant, and whose copy has the prepare's digest. So it holds the candidate's header too.
type Match struct{ Grant, HeaderBallot table.Ballot }

func (*Match) Kind() Kind                 { return KindMatch }
func (m *Match) Append(dst []byte) []byte { return m.HeaderBallot.Append(m.Grant.Append(dst)) }
func (m *Match) Read(r *wire.Reader)      { *m = Match{table.ReadBallot(r), table.ReadBallot(r)} }

// Adopt is the first sweep of a tenure, for a member that has sent a Match. It says that its sender serves the slot, as Owns would,
// and is answered with the accepts of its batch.
type Adopt struct{ Digest table.Digest }

func (*Adopt) Kind() Kind                 { return KindAdopt }
func (m *Adopt) Append(dst []byte) []byte { return appendDigest(dst, m.Digest) }
func (m *Adopt) Read(r *wire.Reader)      { m.Digest = readDigest(r) }

// Survey asks an acceptor to confirm its promise, and to compare its slot with the candidate's.
type Survey struct {
	Ranges []table.Range
	// Through, unless zero, is the ballot at which the candidate's copy is exact, and asks for
	// a Copy.
	Through table.Ballot
}

func (*Survey) Kind() Kind { return KindSurvey }

func (m *Survey) Append(dst []byte) []byte {
	if dst = appendRanges(dst, m.Ranges); m.Through.Epoch == 0 {
		return dst
	}
	return m.Through.Append(dst)
}

func (m *Survey) Read(r *wire.Reader) {
	if *m = (Survey{Ranges: readRanges(r)}); r.Len() > 0 {
		m.Through = table.ReadBallot(r)
	}
}

// Surveyed answers a survey.
type Surveyed struct {
	Marks delta.Marks
	// Copy is zero if the acceptor has nothing to say of it.
	Copy Copy
}

// Copy describes a slot that is exactly what an owner held at the ballot Through. That may be zero,
// for one that is behind.
type Copy struct {
	// Highest is the highest ballot that has been accepted in it.
	Through, Highest table.Ballot
	Digest           table.Digest
	// Since is for one that is behind: a guess at the last ballot through which it had missed nothing.
	Since table.Ballot
	// Patches lead to an exact one from the candidate's copy, unless they would be more than a page.
	// Of one that is behind, they are all that it has accepted above the candidate's Through.
	Patches Patches
}

func (*Surveyed) Kind() Kind { return KindSurveyed }

func (m *Surveyed) Append(dst []byte) []byte {
	c := &m.Copy
	if dst = wire.AppendBytes(dst, m.Marks); c.Highest.Epoch == 0 {
		return dst
	}
	if dst = appendDigest(c.Highest.Append(c.Through.Append(dst)), c.Digest); c.Through.Epoch == 0 {
		dst = c.Since.Append(dst)
	}
	return append(dst, c.Patches...)
}

func (m *Surveyed) Read(r *wire.Reader) {
	if *m = (Surveyed{Marks: r.Bytes()}); r.Len() == 0 {
		return
	}
	m.Copy = Copy{Through: table.ReadBallot(r), Highest: table.ReadBallot(r), Digest: readDigest(r)}
	if m.Copy.Highest.Epoch == 0 {
		r.Fail()
	} else if m.Copy.Through.Epoch == 0 {
		m.Copy.Since = table.ReadBallot(r)
	}
	m.Copy.Patches = readPatches(r)
}

// List asks for the first page of a span.
type List struct{ delta.Span }

func (*List) Kind() Kind            { return KindList }
func (m *List) Read(r *wire.Reader) { m.Span = delta.ReadSpan(r) }

// Listed answers List.
type Listed struct{ delta.Listing }

func (*Listed) Kind() Kind            { return KindListed }
func (m *Listed) Read(r *wire.Reader) { m.Listing = delta.ReadListing(r) }

// Fetch asks for a register's state.
type Fetch struct{ delta.Want }

func (*Fetch) Kind() Kind            { return KindFetch }
func (m *Fetch) Read(r *wire.Reader) { m.Want = delta.ReadWant(r) }

// Fetched answers a fetch.
type Fetched struct{ Page }

func (*Fetched) Kind() Kind { return KindFetched }

// Owns names the node that serves under the envelope's epoch. With none, it answers a Who: the sender has no owner in sight. Release 7 ignores that.
type Owns struct{ Owner quorum.NodeID }

func (*Owns) Kind() Kind { return KindOwns }

func (m *Owns) Append(dst []byte) []byte {
	return binary.LittleEndian.AppendUint64(dst, uint64(m.Owner))
}

func (m *Owns) Read(r *wire.Reader) { m.Owner = quorum.NodeID(r.Uint64()) }

// Resign ends a tenure or a campaign.
type Resign struct {
	// Successor should campaign at once. It may be zero.
	Successor quorum.NodeID
}

func (*Resign) Kind() Kind { return KindResign }

func (m *Resign) Append(dst []byte) []byte {
	return binary.LittleEndian.AppendUint64(dst, uint64(m.Successor))
}

func (m *Resign) Read(r *wire.Reader) { m.Successor = quorum.NodeID(r.Uint64()) }

// Drop tells a former member to forget the slot.
type Drop struct {
	Seq uint64
	// Header is the chosen one, which leaves the receiver out.
	Header []byte
}

func (*Drop) Kind() Kind { return KindDrop }

func (m *Drop) Append(dst []byte) []byte {
	return wire.AppendBytes(binary.AppendUvarint(dst, m.Seq), m.Header)
}

func (m *Drop) Read(r *wire.Reader) { *m = Drop{r.Uvarint(), r.Bytes()} }
