package transport

import (
	"net"

	"github.com/regrid/regrid/internal/server/generation"
)

// guarded is a connection on which a reverted machine says nothing more. A link has its own check, in write.
type guarded struct {
	net.Conn
	guard *generation.Guard
}

func (c guarded) Write(p []byte) (int, error) {
	if err := c.guard.Check(c.guard.Now()); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}
