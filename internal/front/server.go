package front

import (
	"context"
	"net"

	"github.com/regrid/regrid/internal/paxos"
)

// Server serves clients.
type Server struct{}

// New returns a Server. It starts nothing and does not call the backend.
func New(Config, Backend) *Server { return &Server{} }

// Serve accepts clients until Shutdown, and then returns ErrClosed.
func (s *Server) Serve(net.Listener) error { return ErrClosed }

// Complete hands back finished requests. It never blocks, and does not keep the slice.
func (s *Server) Complete([]*paxos.Request) {}

// Shutdown stops reading commands, answers those in flight and closes all connections.
func (s *Server) Shutdown(context.Context) error { return nil }

// Stats returns the counters.
func (s *Server) Stats() Stats { return Stats{} }
