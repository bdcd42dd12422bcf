package local

import (
	"fmt"
	"io"
	"math/rand/v2"
)

// Free ports come from below Linux's usual ephemeral range, which a load of many
// connections can fill.
const (
	firstFreePort = 20000
	freePorts     = 9000
	maxPortTries  = 1000
)

// Reservation keeps ports from other clusters, in this process or another, also
// while their node is down. It lasts until it is released or is garbage.
type Reservation []io.Closer

// Release frees the ports.
func (r Reservation) Release() {
	for _, port := range r {
		port.Close()
	}
}

// ReservePorts finds a value for Options.Port at which all ports of so many nodes are free.
func ReservePorts(nodes int) (first int, ports Reservation, err error) {
	for range maxPortTries {
		first = firstFreePort + rand.IntN(freePorts)
		if ports, err = reserveFrom(first, nodes); err == nil {
			return first, ports, nil
		}
	}
	return 0, nil, fmt.Errorf("found no free ports: %w", err)
}

func reserveFrom(first, nodes int) (ports Reservation, err error) {
	for _, offset := range []int{0, PeerPortOffset, HTTPPortOffset, ClusterPortOffset} {
		for i := range nodes {
			port, err := reserve(first + offset + i)
			if err != nil {
				ports.Release()
				return nil, err
			}
			ports = append(ports, port)
		}
	}
	return ports, nil
}
