package engine

import (
	"encoding/binary"
	"slices"

	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

var headerKey = []byte{headerSpace}

// maxMembers bounds a header: five old members, five new ones, and room to spare.
const maxMembers = 16

// roles says in which of a slot's two member sets a node votes. They are the
// same set except in the joint phase of a move. A newcomer has no role at first.
type roles byte

const (
	inOld roles = 1 << iota
	inNew
	inBoth = inOld | inNew
)

type member struct {
	peer        *peer
	incarnation uint64
	// named is the ballot of the header that named this incarnation. A grant of
	// trust quotes it, so trust from an earlier naming can never count again.
	named table.Ballot
	roles roles
}

// present reports whether the incarnation that the header names is heard.
func (m *member) present() bool { return m.peer.alive && m.peer.incarnation == m.incarnation }

// trusts reports whether an answer that quotes this grant counts toward a majority.
func (m *member) trusts(grant table.Ballot) bool {
	return grant.Epoch != 0 && grant == m.named && m.peer.incarnation == m.incarnation
}

// header is the state of a slot's own register.
type header struct {
	members []member
	// version and horizon cover every register that has been removed.
	version uint64
	horizon int64
}

func (h header) clone() header {
	h.members = slices.Clone(h.members)
	return h
}

func (h *header) index(p *peer) int {
	return slices.IndexFunc(h.members, func(m member) bool { return m.peer == p })
}

func (h *header) votes(p *peer) bool {
	i := h.index(p)
	return i >= 0 && h.members[i].roles != 0
}

func (h *header) joint() bool {
	return slices.ContainsFunc(h.members, func(m member) bool { return m.roles == inOld || m.roles == inNew })
}

// majority reports whether the members that agree are most of both sets.
func (h *header) majority(agrees func(i int) bool) bool {
	oldLead, newLead := 0, 0
	for i := range h.members {
		vote := -1
		if agrees(i) {
			vote = 1
		}
		if h.members[i].roles&inOld != 0 {
			oldLead += vote
		}
		if h.members[i].roles&inNew != 0 {
			newLead += vote
		}
	}
	return oldLead > 0 && newLead > 0
}

// everyone reports whether each voter agrees or has been declared lost.
func (h *header) everyone(agrees func(i int) bool) bool {
	for i, m := range h.members {
		if m.roles != 0 && !m.peer.lost && !agrees(i) {
			return false
		}
	}
	return len(h.members) > 0
}

// reached returns the highest number, if above known, that a majority has reached.
func (h *header) reached(known uint64, number func(i int) uint64) uint64 {
	for i := range h.members {
		if v := number(i); v > known && h.majority(func(j int) bool { return number(j) >= v }) {
			known = v
		}
	}
	return known
}

func (h *header) append(dst []byte) []byte {
	dst = binary.AppendVarint(binary.AppendUvarint(dst, h.version), h.horizon)
	dst = binary.AppendUvarint(dst, uint64(len(h.members)))
	for _, m := range h.members {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(m.peer.id))
		dst = binary.LittleEndian.AppendUint64(dst, m.incarnation)
		dst = append(m.named.Append(dst), byte(m.roles))
	}
	return dst
}

func (n *Node) parseHeader(data []byte) (header, error) {
	r := wire.NewReader(data)
	h := header{version: r.Uvarint(), horizon: r.Varint()}
	h.members = make([]member, r.Below(maxMembers+1))
	for i := range h.members {
		id, incarnation, named, roles := NodeID(r.Uint64()), r.Uint64(), table.ReadBallot(&r), roles(r.Byte())
		if id == 0 || roles > inBoth || r.Err() != nil {
			return header{}, wire.ErrMalformed
		}
		h.members[i] = member{n.peer(id), incarnation, named, roles}
	}
	return h, r.Err()
}

// setHeader notes the header that the slot now holds.
func (n *Node) setHeader(s *slot, h header) {
	for _, m := range s.header.members {
		n.membersChanged = n.membersChanged || h.index(m.peer) < 0
	}
	for _, m := range h.members {
		if !m.peer.neighbour {
			n.befriend(m.peer)
		}
	}
	n.stats.HeldSlots += min(len(h.members), 1) - min(len(s.header.members), 1)
	s.header, n.strays.possible = h, true
}
