//go:build !linux

package poll

import (
	"errors"
	"net"
)

// Only Linux has the calls that make packets cheaper than connections. Elsewhere ListenPackets fails, so the rest is never used.

// Path is described in packets_linux.go, as is the rest.
type Path struct{}

func (*Path) String() string   { return "" }
func (*Path) Hash() uint32     { return 0 }
func (*Path) HostHash() uint32 { return 0 }

type Packets struct{}

func ListenPackets(*net.UDPAddr, int) ([]*Socket, error) { return nil, errors.ErrUnsupported }
func NewPackets(int) *Packets                            { return nil }
func (*Packets) Receive(*Socket) []Packet                { return nil }
func (*Packets) Send(*Socket, []Packet) int              { return 0 }
func (*Socket) ReceiveBuffer() int                       { return 0 }
