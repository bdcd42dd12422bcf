package datagram

import (
	"encoding/binary"
	"hash/crc32"
)

// Name stands for a node or a zone in hints. Two that share one cost only a detour. Zero is none.
type Name uint32

// NodeName names the node that clients reach at an address, as CLUSTER ROUTES spells it.
func NodeName(addr string) Name { return nameOf("node " + addr) }

// ZoneName names all nodes of a zone.
func ZoneName(zone string) Name { return nameOf("zone " + zone) }

func nameOf(text string) Name { return max(Name(crc32.ChecksumIEEE([]byte(text))), 1) }

// MaxAway bounds Hints.Away.
const MaxAway = 8

// Hints are what every reply tells a client beside its answer. They are advice: a wrong one costs time, and never a right answer.
type Hints struct {
	// Away lists the nodes and zones that should get no calls now, and ends at the first zero.
	Away [MaxAway]Name
	// Route is for the slot of the command. It is zero if that named no key.
	Route Route
	// Shed is the share of its calls, in 256ths, that the client should not send to this node.
	Shed uint8
	// Renew says that the ticket will stop working within hours.
	Renew bool
	// From is a hash of the address from which the node has seen the request come.
	From uint32
	// Roster is the sum of the names of all nodes in the node's table, or zero if it has none to go by.
	Roster Name
}

// Route says which node should get the next call for a range of slots.
type Route struct {
	Node        Name
	First, Last uint16
	// Hot says that this is one slot whose calls its members share, so that Node may not be its owner.
	Hot bool
}

const (
	// The low bits of the first byte count the names that are away.
	awayBits  = 0x0F
	renewFlag = 0x10
	hotFlag   = 0x20
	// ordinaryFlag is no hint, but a Reply's. Here it is passed over by clients that do not know it.
	ordinaryFlag = 0x40

	leastHintsSize = 2 + 8 + 4 + 4
	maxHintsSize   = leastHintsSize + 4*MaxAway
)

func (h *Hints) append(dst []byte) []byte {
	start := len(dst)
	dst = binary.LittleEndian.AppendUint32(append(dst, 0, h.Shed), uint32(h.Route.Node))
	dst = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(dst, h.Route.First), h.Route.Last)
	dst = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(dst, h.From), uint32(h.Roster))
	for _, name := range h.Away {
		if name == 0 {
			break
		}
		dst = binary.LittleEndian.AppendUint32(dst, uint32(name))
		dst[start]++
	}
	if h.Renew {
		dst[start] |= renewFlag
	}
	if h.Route.Hot {
		dst[start] |= hotFlag
	}
	return dst
}

func (h *Hints) parse(b []byte) (rest []byte, ok bool) {
	if len(b) < leastHintsSize {
		return nil, false
	}
	flags, away := b[0], int(b[0]&awayBits)
	if away > MaxAway || len(b) < leastHintsSize+4*away {
		return nil, false
	}
	*h = Hints{Shed: b[1], Renew: flags&renewFlag != 0, From: binary.LittleEndian.Uint32(b[10:]), Route: Route{
		Node:  Name(binary.LittleEndian.Uint32(b[2:])),
		First: binary.LittleEndian.Uint16(b[6:]),
		Last:  binary.LittleEndian.Uint16(b[8:]),
		Hot:   flags&hotFlag != 0,
	}}
	h.Roster = Name(binary.LittleEndian.Uint32(b[14:]))
	for i := range away {
		h.Away[i] = Name(binary.LittleEndian.Uint32(b[leastHintsSize+4*i:]))
	}
	return b[leastHintsSize+4*away:], true
}
