package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/release"
)

// Every connection opens with magic and its purpose. For a link, the dialler
// adds its hello, and the other end answers with a verdict and its own hello.
const (
	magic          = "regrid\x00"
	purposeLink    = 'L'
	purposeControl = 'C'

	helloSize = 2 + 5*8
)

var errNotPeer = errors.New("the other end does not speak regrid's peer protocol, or only one end uses TLS")

type hello struct {
	version          release.Version
	cluster          uint64
	id, to           engine.NodeID
	incarnation, run uint64
}

func (h hello) append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint16(dst, uint16(h.version))
	for _, field := range []uint64{h.cluster, uint64(h.id), uint64(h.to), h.incarnation, h.run} {
		dst = binary.BigEndian.AppendUint64(dst, field)
	}
	return dst
}

func readHello(r io.Reader) (hello, error) {
	var buf [helloSize]byte
	if _, err := io.ReadFull(r, buf[:]); err != nil {
		return hello{}, err
	}
	field := func(i int) uint64 { return binary.BigEndian.Uint64(buf[2+8*i:]) }
	return hello{
		version: release.Version(binary.BigEndian.Uint16(buf[:])), cluster: field(0),
		id: engine.NodeID(field(1)), to: engine.NodeID(field(2)), incarnation: field(3), run: field(4),
	}, nil
}

func preamble(b byte) []byte { return append([]byte(magic), b) }

// readPreamble returns the byte after the magic: a purpose or a verdict.
func readPreamble(r io.Reader) (byte, error) {
	var buf [len(magic) + 1]byte
	if _, err := io.ReadFull(r, buf[:]); err != nil {
		return 0, err
	}
	if string(buf[:len(magic)]) != magic {
		return 0, errNotPeer
	}
	return buf[len(magic)], nil
}

// verdict is the answer to a hello. All but accepted are errors.
type verdict byte

const (
	accepted verdict = iota
	otherVersion
	unclaimed
	otherCluster
	otherNode
	notAdmitted
	secondRun
	crossed
)

var verdictTexts = map[verdict]string{
	otherVersion: "the two nodes speak different versions of the peer protocol",
	unclaimed:    "the peer belongs to no cluster yet",
	otherCluster: "the peer belongs to another cluster",
	otherNode:    "another node has the peer's address",
	notAdmitted:  "the peer does not count this node as a member",
	secondRun:    "the peer hears another process with this node's id: was the data directory copied?",
	crossed:      "the peer is dialling this node",
}

func (v verdict) Error() string {
	if text, ok := verdictTexts[v]; ok {
		return text
	}
	return fmt.Sprintf("refused for unknown reason %d", byte(v))
}

func (t *Transport) helloTo(peer engine.NodeID) hello {
	return hello{
		version: t.config.Directory.Version(), cluster: t.config.Directory.ClusterID(),
		id: t.config.ID, to: peer, incarnation: t.config.Incarnation, run: t.config.Run,
	}
}

// judge checks who the other end says it is. Both ends do so.
func (t *Transport) judge(peer hello) verdict {
	cluster := t.config.Directory.ClusterID()
	switch {
	case peer.version != t.config.Directory.Version():
		return otherVersion
	case cluster == 0:
		return unclaimed
	case peer.cluster != cluster:
		return otherCluster
	case peer.to != t.config.ID || peer.id == t.config.ID:
		return otherNode
	case peer.id == 0 || peer.incarnation == 0 || peer.run == 0 || !t.config.Directory.MayLink(peer.id, peer.version):
		return notAdmitted
	}
	return accepted
}

func hexID(id engine.NodeID) string { return fmt.Sprintf("%016x", uint64(id)) }
