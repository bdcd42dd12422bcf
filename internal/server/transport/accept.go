package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/engine/link/lane"
)

const (
	// handshakeTimeout bounds the time from connecting to the verdict.
	handshakeTimeout = 2 * time.Second
	// maxHandshakes bounds the connections that have not yet said who they are, each of which
	// may take 64 KiB. More wait in the kernel's accept queue.
	maxHandshakes = 256
	// A handshake goes on beyond shortHandshake bytes only as one of maxLongHandshakes. A certificate
	// that names many hosts needs that, and crypto/tls gathers up to 256 KiB of one.
	shortHandshake, maxLongHandshakes = 16 << 10, 8
	// acceptPause follows a failed accept, such as when descriptors run out.
	acceptPause = 50 * time.Millisecond
	// crossingTicks is how long after its own dial a node assumes that a dial from the peer
	// merely crossed it. A later one means that the peer has lost the link.
	crossingTicks = 2
)

// wrap puts TLS, if any, on a new connection, and starts the handshake's clock.
func (t *Transport) wrap(conn net.Conn, side func(net.Conn, *tls.Config) *tls.Conn) (poll.Conn, error) {
	var config *tls.Config
	if t.config.TLS != nil {
		config = t.config.TLS()
	}
	c := poll.Wrap(conn, side, config)
	c.Conn = guarded{c.Conn, t.config.Guard}
	return c, conn.SetDeadline(time.Now().Add(handshakeTimeout))
}

func (t *Transport) acceptAll() {
	handshakes := make(chan struct{}, maxHandshakes)
	for {
		conn, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.config.Log.Warn("cannot accept a peer", "error", err)
			time.Sleep(acceptPause)
			continue
		}
		handshakes <- struct{}{}
		t.workers.Go(func() {
			t.accept(conn)
			<-handshakes
		})
	}
}

func (t *Transport) accept(conn net.Conn) {
	defer context.AfterFunc(t.ctx, func() { conn.Close() })()
	if err := t.identify(conn); err != nil {
		conn.Close()
		t.config.Log.Debug("refused a connection to the peer port", "addr", conn.RemoteAddr().String(), "error", err)
	}
}

func (t *Transport) identify(conn net.Conn) error {
	c, err := t.shakeHands(conn)
	if err != nil {
		return err
	}
	switch purpose, err := readPreamble(c); {
	case err != nil:
		return err
	case purpose == purposeControl:
		return t.control.offer(c.Conn)
	case purpose == purposeLink:
		return t.answer(c)
	}
	return errNotPeer
}

func (t *Transport) answer(c poll.Conn) error {
	peer, err := readHello(c)
	if err != nil {
		return err
	}
	l, err := t.newLink(c, peer, false)
	if err != nil {
		return err
	}
	if err = t.admit(l); err != nil {
		l.socket.Close()
	}
	return err
}

func (t *Transport) admit(l *link) error {
	self, v := t.helloTo(l.peer.id), t.judge(l.peer)
	if err := t.config.Guard.Check(t.config.Guard.Now()); err != nil {
		return err
	}

	// The verdict is sent under the lock, so that it precedes the core's first frame.
	t.mu.Lock()
	defer t.mu.Unlock()
	if v == accepted {
		v = t.arbitrate(l.peer)
	}
	switch _, full, err := l.socket.Write(self.append(preamble(byte(v)))); {
	case err != nil:
		return err
	case full:
		return lane.ErrBacklog
	case v != accepted:
		return v
	}
	t.install(l)
	return nil
}

// arbitrate decides between an incoming link and any other to the same peer. Of
// two dials that cross, the one from the lower id wins. Otherwise the new link
// does, since a peer dials only once it has lost the old one. The caller holds mu.
func (t *Transport) arbitrate(peer hello) verdict {
	old, d := t.links[peer.id], t.dials[peer.id]
	if old != nil && old.peer.run != peer.run {
		if old.silence.sinceHeard < heardTicks {
			return secondRun
		}
		return accepted
	}
	justDialled := old != nil && old.dialled && old.silence.age < crossingTicks
	if t.config.ID < peer.id && (justDialled || d != nil && d.greeting) {
		return crossed
	}
	return accepted
}
