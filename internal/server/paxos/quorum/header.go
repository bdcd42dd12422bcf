package quorum

import (
	"encoding/binary"
	"slices"

	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/server/table/spans"
	"github.com/regrid/regrid/internal/wire"
)

// MaxMembers bounds a header: five old members, five new ones, and room to spare.
const MaxMembers = 16

// Roles says in which of a slot's two member sets a node votes. They are the same
// set except in the joint phase of a move. A learner has no role.
type Roles byte

// The roles.
const (
	InOld Roles = 1 << iota
	InNew
	// Away, Tied and Proven are a voter's part in an Absence. Formats before 8 have none.
	Away
	Tied
	Proven
	InBoth = InOld | InNew
)

// Sets returns the roles without any part in an Absence.
func (r Roles) Sets() Roles { return r & InBoth }

// InBoth reports whether the member votes in both sets.
func (r Roles) InBoth() bool { return r&InBoth == InBoth }

// Member is one acceptor of a slot.
type Member struct {
	Peer        *Peer
	Incarnation uint64
	// Named is the ballot of the header that named this incarnation. A grant of
	// trust quotes it, so trust from an earlier naming can never count again.
	Named table.Ballot
	Roles Roles
}

// Present reports whether the incarnation that the header names is alive.
func (m *Member) Present() bool { return m.Peer.Alive && m.Peer.Incarnation == m.Incarnation }

// Trusts reports whether an answer that quotes this grant counts toward a majority.
func (m *Member) Trusts(grant table.Ballot) bool {
	return grant.Epoch != 0 && grant == m.Named && m.Peer.Incarnation == m.Incarnation
}

// Naming is the incarnation that a header names for a member, and the epoch and seq at which it did.
// It is an array so that thousands of them are short in JSON.
type Naming [3]uint64

// Naming returns the member's.
func (m *Member) Naming() Naming { return Naming{m.Incarnation, uint64(m.Named.Epoch), m.Named.Seq} }

// Supersedes reports whether the naming is that of a copy, which may have stored writes in place of a
// once-trusted member. That shows if the member still quotes an earlier grant, for it has then run as one
// incarnation throughout. Otherwise it shows if the member says as which it has run since its grant, and
// the one named is none of them. A founder is named under none.
func (n Naming) Supersedes(runsAs uint64, grant table.Ballot, ranAs []uint64) bool {
	if n[0] == 0 || n[0] == runsAs || !grant.Less(table.Ballot{Epoch: uint32(n[1]), Seq: n[2]}) {
		return false
	}
	return grant.Epoch != 0 || len(ranAs) > 0 && !slices.Contains(ranAs, n[0])
}

// Small reports whether a set of voters may consist of so few sound disks that they need not know
// of the next header. An old disk from a time when the cluster was smaller has such a set.
func Small(voters, replicas int) bool { return voters < replicas-1 }

// OldDisks returns for how many hidden old disks a set must allow: a minority of it, or if
// it is small, of the set that the slot may have had since.
func OldDisks(voters, replicas int) int {
	if Small(voters, replicas) {
		return replicas / 2
	}
	return (voters - 1) / 2
}

// Header is a slot's configuration. It is the state of a register of the slot, and
// so is changed by Paxos like any other.
type Header struct {
	Members []Member
	Bases
	// AlwaysThree says that the slot has had three voters or more since the cluster was founded, and no salvage. So no two
	// old disks can take themselves for all of its members. Formats before 7 kept no such account.
	AlwaysThree bool
	// Chosen, unless zero, is a ballot as of which every register was chosen before this header was proposed.
	Chosen table.Ballot
}

// These are added to the stored count of members.
const alwaysThree, hasChosen, hasEnded = 2 * MaxMembers, 4 * MaxMembers, 8 * MaxMembers

// Bases cover every register that has been removed. Consensus only keeps them from falling.
type Bases struct {
	Version uint64
	Horizon int64
	// Fence is zero before format 5.
	Fence int64
	// Outage is the last ballot before all members were down together, so that none can date a state up to it.
	// Only release 7 reads or raises it. This one passes it on.
	Outage table.Ballot
	// Window has nothing to do with them either. It is zero until the cluster's has changed.
	Window Window
	// Prefixes are later than Horizon.
	Prefixes PrefixHorizons
	// Ended has the deadlines of counts that have expired, in Unix milliseconds.
	Ended spans.Set
}

// Window is the retry window by which a slot's owners go.
type Window struct {
	// Change counts the cluster's changes up to this one.
	Change uint32
	// Length is in nanoseconds.
	Length int64
	// IDsUpTo is the latest date of an id that may have run under an earlier window, in Unix microseconds.
	IDsUpTo int64
}

// Max returns the least bases that cover both.
func (b Bases) Max(other Bases) Bases {
	if b.Window.Change < other.Window.Change {
		b.Window = other.Window
	}
	b.Version, b.Horizon, b.Fence, b.Outage = max(b.Version, other.Version), max(b.Horizon, other.Horizon), max(b.Fence, other.Fence), b.Outage.Max(other.Outage)
	b.Ended = b.Ended.Union(other.Ended)
	if all := b.Prefixes + other.Prefixes; all != "" {
		b.Prefixes, b.Horizon = all.beyond(b.Horizon)
	}
	return b
}

// Clone returns a header that can be edited.
func (h Header) Clone() Header {
	h.Members = slices.Clone(h.Members)
	return h
}

// Index returns the peer's place among the members, or -1.
func (h *Header) Index(p *Peer) int {
	return slices.IndexFunc(h.Members, func(m Member) bool { return m.Peer == p })
}

// Has reports whether the peer is a member, with or without a vote.
func (h *Header) Has(p *Peer) bool { return h.Index(p) >= 0 }

// Votes reports whether the peer is a member with a vote.
func (h *Header) Votes(p *Peer) bool {
	i := h.Index(p)
	return i >= 0 && h.Members[i].Roles != 0
}

// Voters returns the members of one set.
func (h *Header) Voters(set Roles) (ids []NodeID) {
	for _, m := range h.Members {
		if m.Roles&set != 0 {
			ids = append(ids, m.Peer.ID)
		}
	}
	return ids
}

// FewestVoters returns the size of the smaller set.
func (h *Header) FewestVoters() int { return min(len(h.Voters(InOld)), len(h.Voters(InNew))) }

// Namings returns the naming of each member of one set.
func (h *Header) Namings(set Roles) (namings []Naming) {
	for i := range h.Members {
		if m := &h.Members[i]; m.Roles&set != 0 {
			namings = append(namings, m.Naming())
		}
	}
	return namings
}

// Joint reports whether the old and the new set differ.
func (h *Header) Joint() bool {
	return slices.ContainsFunc(h.Members, func(m Member) bool { return m.Roles.Sets() == InOld || m.Roles.Sets() == InNew })
}

// Is reports whether the members are exactly the wanted ones, all voting.
func (h *Header) Is(wanted []NodeID) bool {
	return len(h.Members) == len(wanted) && !slices.ContainsFunc(h.Members, func(m Member) bool {
		return !m.Roles.InBoth() || !slices.Contains(wanted, m.Peer.ID)
	})
}

// Tally counts votes in both member sets. Give it every member's, for or against.
type Tally struct{ oldLead, newLead, say int }

// Vote adds one member's vote.
func (t *Tally) Vote(roles Roles, agrees bool) {
	vote := -1
	if agrees {
		vote = 1
		t.say += roles.say()
	}
	if roles&InOld != 0 {
		t.oldLead += vote
	}
	if roles&InNew != 0 {
		t.newLead += vote
	}
}

// Won reports whether most of both sets agree, and no Absence rules them out. Any two such quorums share a member,
// also if one is counted before a step of a move and the other after it.
func (t Tally) Won() bool { return t.oldLead > 0 && t.newLead > 0 && t.say >= neededSay }

// Majority reports whether the members that agree are most of both sets.
func (h *Header) Majority(agrees func(*Member) bool) bool {
	var t Tally
	for i := range h.Members {
		t.Vote(h.Members[i].Roles, agrees(&h.Members[i]))
	}
	return t.Won()
}

// Everyone reports whether each voter agrees or has been declared lost.
func (h *Header) Everyone(agrees func(*Member) bool) bool {
	for i := range h.Members {
		m := &h.Members[i]
		if m.Roles != 0 && !m.Peer.Decommissioned && !agrees(m) {
			return false
		}
	}
	return len(h.Members) > 0
}

// Append encodes h.
func (h *Header) Append(dst []byte) []byte {
	dst = binary.AppendVarint(binary.AppendUvarint(dst, h.Version), h.Horizon)
	count := uint64(len(h.Members))
	if h.AlwaysThree {
		count += alwaysThree
	}
	if h.Ended != "" {
		count += hasEnded
	}
	if h.Chosen.Epoch != 0 {
		dst = h.Chosen.Append(binary.AppendUvarint(dst, count+hasChosen))
	} else {
		dst = binary.AppendUvarint(dst, count)
	}
	if h.Ended != "" {
		dst = wire.AppendBytes(dst, []byte(h.Ended))
	}
	for _, m := range h.Members {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(m.Peer.ID))
		dst = binary.LittleEndian.AppendUint64(dst, m.Incarnation)
		dst = append(m.Named.Append(dst), byte(m.Roles))
	}
	if w := h.Window; w.Change != 0 || h.Prefixes != "" {
		dst = binary.AppendUvarint(h.Outage.Append(binary.AppendVarint(dst, h.Fence)), uint64(w.Change))
		return append(binary.AppendVarint(binary.AppendVarint(dst, w.Length), w.IDsUpTo), h.Prefixes...)
	}
	if h.Outage.Epoch != 0 {
		return h.Outage.Append(binary.AppendVarint(dst, h.Fence))
	}
	if h.Fence != 0 {
		dst = binary.AppendVarint(dst, h.Fence)
	}
	return dst
}

// ParseHeader decodes what Header.Append wrote.
func (d *Directory) ParseHeader(data []byte) (Header, error) {
	r := wire.NewReader(data)
	h := Header{Bases: Bases{Version: r.Uvarint(), Horizon: r.Varint()}}
	count := r.Uvarint()
	ended := count >= hasEnded
	if ended {
		count -= hasEnded
	}
	if count >= hasChosen {
		count, h.Chosen = count-hasChosen, table.ReadBallot(&r)
	}
	if ended {
		h.Ended = spans.Set(r.Bytes())
	}
	if h.AlwaysThree = count >= alwaysThree; h.AlwaysThree {
		count -= alwaysThree
	}
	if count > MaxMembers {
		return Header{}, wire.ErrMalformed
	}
	h.Members = make([]Member, count)
	for i := range h.Members {
		id, runsAs, named, roles := NodeID(r.Uint64()), r.Uint64(), table.ReadBallot(&r), Roles(r.Byte())
		if id == 0 || r.Err() != nil || h.Has(d.Peer(id)) { // A member that is named twice would vote twice.
			return Header{}, wire.ErrMalformed
		}
		h.Members[i] = Member{d.Peer(id), runsAs, named, roles}
	}
	if r.Len() > 0 {
		h.Fence = r.Varint()
	}
	if r.Len() > 0 {
		h.Outage = table.ReadBallot(&r)
	}
	if r.Len() > 0 {
		h.Window = Window{r.Uint32(), r.Varint(), r.Varint()}
	}
	if h.Prefixes = PrefixHorizons(r.Rest()); !h.Prefixes.valid() || !h.Ended.Valid() || !h.validRoles() {
		r.Fail()
	}
	return h, r.Err()
}
