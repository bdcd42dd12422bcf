package local

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
)

// Free ports come from below Linux's ephemeral range. One inside it could be
// taken by an outgoing connection while its node is down for a restart.
const (
	firstFreePort = 20000
	freePorts     = 12000
)

var (
	portSeed   = rand.IntN(freePorts)
	portsTried atomic.Int64
)

// freePort finds a loopback port that this process has not handed out before.
func freePort() (int, error) {
	var err error
	for range freePorts {
		port := firstFreePort + (portSeed+int(portsTried.Add(1)))%freePorts
		var listener net.Listener
		if listener, err = net.Listen("tcp", loopback(port)); err == nil {
			return port, listener.Close()
		}
	}
	return 0, fmt.Errorf("no free port: %w", err)
}
