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

// connections bounds those of the port. It makes room for a new one by closing the one that has
// waited longest for a request, or else the one with the oldest request, so that no client shuts out a probe.
type connections struct {
	mu sync.Mutex
	// waiting is oldest first.
	waiting, active []net.Conn
}

// note is an http.Server's ConnState.
func (c *connections) note(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	is := func(other net.Conn) bool { return other == conn }
	c.waiting, c.active = slices.DeleteFunc(c.waiting, is), slices.DeleteFunc(c.active, is)
	if state == http.StateNew && len(c.waiting)+len(c.active) >= maxConnections {
		from := &c.waiting
		if len(c.waiting) == 0 {
			from = &c.active
		}
		cut((*from)[0])
		*from = slices.Delete(*from, 0, 1)
	}
	switch state {
	case http.StateNew, http.StateIdle:
		c.waiting = append(c.waiting, conn)
	case http.StateActive:
		c.active = append(c.active, conn)
	}
}

// cut goes round TLS, which would wait to say goodbye.
func cut(conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	conn.Close()
}
