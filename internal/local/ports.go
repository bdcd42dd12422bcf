package local

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
)

// Free ports come from below Linux's ephemeral range, which starts at 32768. One
// inside it could be taken by an outgoing connection at any time.
const (
	firstFreePort = 20000
	freePorts     = 9000
	// Above the single ports lie the blocks of FreePort.
	firstBlockPort = firstFreePort + freePorts
)

var (
	portSeed   = rand.IntN(freePorts)
	portsTried atomic.Int64
)

// freePort finds a loopback port that this process has not handed out before.
func freePort() (port int, err error) {
	for range freePorts {
		port = firstFreePort + (portSeed+int(portsTried.Add(1)))%freePorts
		if err = tryPort(port); err == nil {
			return port, nil
		}
	}
	return 0, fmt.Errorf("no free port: %w", err)
}

// FreePort finds a value for Options.Port at which all ports of so many nodes are free.
func FreePort(nodes int) (first int, err error) {
	for range PeerPortOffset {
		first = firstBlockPort + rand.IntN(PeerPortOffset-nodes+1)
		if err = tryBlock(first, nodes); err == nil {
			return first, nil
		}
	}
	return 0, fmt.Errorf("no free ports for %d nodes: %w", nodes, err)
}

func tryBlock(first, nodes int) error {
	for _, offset := range []int{0, PeerPortOffset, HTTPPortOffset} {
		for i := range nodes {
			if err := tryPort(first + offset + i); err != nil {
				return err
			}
		}
	}
	return nil
}

func tryPort(port int) error {
	listener, err := net.Listen("tcp", loopback(port))
	if err != nil {
		return err
	}
	return listener.Close()
}
