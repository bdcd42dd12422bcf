// Package agent serves stock Redis clients on one machine. Each connection is a session, so its writes get ids and its
// commands go to their keys' owners, through any failover. See docs/agent.md.
package agent

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/session"
	"github.com/regrid/regrid/internal/wait"
)

const (
	// acceptPause follows a failure to accept, as for want of file descriptors.
	acceptPause = 50 * time.Millisecond
	// lastWords is how long the errors of a stop may take to be written.
	lastWords = time.Second
)

// Config is that of an Agent.
type Config struct {
	Hub        *session.Hub
	MaxClients int
	// Timeout is for how long the commands that have come may go on after a stop, and a refusal may wait for its client to read.
	Timeout time.Duration
	Log     *slog.Logger
}

// Agent serves the connections of some listeners.
type Agent struct {
	config Config
	// stopping ends when connections are to close as soon as they owe nothing, and life when no command may go on.
	stopping, life context.Context

	clients atomic.Int64
	// turnedAway counts the connections beyond MaxClients, and jammed those that were closed for not reading.
	turnedAway, jammed atomic.Uint64
	serving            sync.WaitGroup
}

// New returns one that has yet to Serve.
func New(config Config) *Agent { return &Agent{config: config} }

// Serve returns once ctx has ended and every connection has closed. It closes the listeners.
func (a *Agent) Serve(ctx context.Context, listeners ...net.Listener) {
	life, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	a.stopping, a.life = ctx, life
	var accepting sync.WaitGroup
	for _, listener := range listeners {
		accepting.Go(func() { a.accept(listener) })
	}
	<-ctx.Done()
	for _, listener := range listeners {
		_ = listener.Close() // nothing depends on it
	}
	accepting.Wait()
	defer time.AfterFunc(a.config.Timeout, end).Stop()
	a.serving.Wait()
}

func (a *Agent) accept(listener net.Listener) {
	for {
		socket, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			a.config.Log.Warn("cannot accept a connection", "error", err)
			wait.For(a.stopping, acceptPause)
		case a.clients.Add(1) > int64(a.config.MaxClients):
			a.turnedAway.Add(1)
			_, _ = socket.Write([]byte("-ERR max number of clients reached\r\n")) // which fits a new socket's buffer
			_ = socket.Close()
			a.clients.Add(-1)
		default:
			a.serving.Go(func() {
				defer a.clients.Add(-1)
				a.serve(socket)
			})
		}
	}
}
