package regridredis

import (
	"context"
	"errors"
	"net"
	"time"
)

// wire is a socket to one node.
type wire struct {
	net.Conn
	input splitter
	// forget keeps the end of the client's connection from closing this one.
	forget func() bool
}

// patience is the silence to put up with, unless a deadline comes first.
type patience struct {
	silence  time.Duration
	deadline time.Time
}

// patienceFor relies on a healthy node answering within a second, and nearly always
// within half of that. Lasting silence may be a slow network.
func patienceFor(silences int, deadline time.Time) patience {
	return patience{500 * time.Millisecond << min(silences/2, 16), deadline}
}

func isSilence(err error) bool {
	timeout, ok := errors.AsType[net.Error](err)
	return ok && timeout.Timeout()
}

func (p patience) until(hold time.Duration) time.Time {
	if end := time.Now().Add(p.silence + hold); p.deadline.IsZero() || end.Before(p.deadline) {
		return end
	}
	return p.deadline
}

// openWire makes a wire that closes when life ends.
func openWire(life context.Context, dial dialer, addr string, p patience) (*wire, error) {
	ctx, cancel := context.WithDeadline(life, p.until(0))
	defer cancel()
	conn, err := dial(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return &wire{Conn: conn, forget: context.AfterFunc(life, func() { conn.Close() })}, nil
}

func (w *wire) close() {
	w.forget()
	w.Close()
}

func (w *wire) send(commands []command, p patience) error {
	if len(commands) == 0 {
		return nil
	}
	if err := w.SetWriteDeadline(p.until(0)); err != nil {
		return err
	}
	_, err := w.Write(appendCommands(nil, commands...))
	return err
}

func (w *wire) receive(hold time.Duration, p patience) (string, error) {
	for {
		if reply := w.input.next(); reply != "" {
			return reply, nil
		}
		if err := w.fill(p.until(hold)); err != nil {
			return "", err
		}
	}
}

func (w *wire) fill(deadline time.Time) error {
	if err := w.SetReadDeadline(deadline); err != nil {
		return err
	}
	w.input.Grow(4 << 10)
	room := w.input.AvailableBuffer()
	n, err := w.Read(room[:cap(room)])
	w.input.Write(room[:n])
	return err
}
