package regridredis

import (
	"bytes"
	"context"
	"errors"
	"net"
	"strings"
	"time"
)

// link is a real connection to one node.
type link struct {
	net.Conn
	// checked is set once the node is known to be of the right cluster.
	checked bool
	input   bytes.Buffer
	// forget keeps the end of the client's connection from closing this one.
	forget func() bool
}

// patience is the silence to put up with, unless the deadline comes first.
type patience struct {
	silence  time.Duration
	deadline time.Time
}

// patienceFor relies on a healthy node answering within a second, and nearly always
// within half of that.
func patienceFor(attempt int, deadline time.Time) patience {
	return patience{500 * time.Millisecond << min(attempt/2, 2), deadline}
}

func (p patience) until(hold time.Duration) time.Time {
	if end := time.Now().Add(p.silence + hold); end.Before(p.deadline) {
		return end
	}
	return p.deadline
}

// openLink makes a link that closes when life ends.
func openLink(life context.Context, dial dialer, addr string, p patience) (*link, error) {
	ctx, cancel := context.WithDeadline(life, p.until(0))
	defer cancel()
	conn, err := dial(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return &link{Conn: conn, forget: context.AfterFunc(life, func() { conn.Close() })}, nil
}

func (l *link) close() {
	l.forget()
	l.Close()
}

func (l *link) send(commands []command, p patience) error {
	if err := l.SetWriteDeadline(p.until(0)); err != nil {
		return err
	}
	_, err := l.Write(appendCommands(nil, commands...))
	return err
}

func (l *link) receive(count int, hold time.Duration, p patience) (replies []string, err error) {
	for len(replies) < count && err == nil {
		switch reply := nextValue(&l.input); {
		case reply == "":
			err = l.fill(p.until(hold))
		case strings.HasPrefix(reply, "-ERR max number of clients"):
			err = errors.New("the node has too many clients")
		default:
			replies = append(replies, reply)
		}
	}
	return replies, err
}

func (l *link) fill(deadline time.Time) error {
	if err := l.SetReadDeadline(deadline); err != nil {
		return err
	}
	l.input.Grow(4 << 10)
	room := l.input.AvailableBuffer()
	n, err := l.Read(room[:cap(room)])
	l.input.Write(room[:n])
	return err
}

func (l *link) ask(commands []command, p patience) ([]string, error) {
	if err := l.send(commands, p); err != nil {
		return nil, err
	}
	return l.receive(len(commands), 0, p)
}
