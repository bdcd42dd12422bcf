package web

import (
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
)

// maxConnections is well within the descriptors that a node keeps from its clients.
const maxConnections = 64

// connections bounds those of the port. It makes room for a new one by closing the oldest of the host that has most.
// So a host that opens many closes only its own, and cannot shut out another's probe.
type connections struct {
	mu sync.Mutex
	// open is oldest first.
	open []connection
}

type connection struct {
	net.Conn
	host string
}

// note is an http.Server's ConnState.
func (c *connections) note(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch state {
	case http.StateNew:
		host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
		if c.open = append(c.open, connection{conn, host}); len(c.open) > maxConnections {
			c.makeRoom()
		}
	case http.StateClosed, http.StateHijacked:
		c.open = slices.DeleteFunc(c.open, func(other connection) bool { return other.Conn == conn })
	}
}

func (c *connections) makeRoom() {
	held, most := map[string]int{}, 0
	for _, conn := range c.open {
		held[conn.host]++
		most = max(most, held[conn.host])
	}
	i := slices.IndexFunc(c.open, func(conn connection) bool { return held[conn.host] == most })
	cut(c.open[i].Conn)
	c.open = slices.Delete(c.open, i, i+1)
}

// cut goes round TLS, which would wait to say goodbye.
func cut(conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	conn.Close()
}
