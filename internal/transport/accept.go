package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"
)

const (
	// handshakeTimeout bounds the time from connecting to the verdict.
	handshakeTimeout = 2 * time.Second
	// maxHandshakes bounds the connections that have not yet said who they are.
	// More wait in the kernel's accept queue.
	maxHandshakes = 1024
	// acceptPause follows a failed accept, such as when descriptors run out.
	acceptPause = 50 * time.Millisecond
	// crossingTicks is how long after its own dial a node still takes the peer's
	// for the other half of a crossing, not for news that the link is dead.
	crossingTicks = 2
)

// connection is a stream that has yet to become a link or a control connection.
type connection struct {
	net.Conn
	socket *socket
}

// wrap puts TLS, if any, on a new connection, and starts the handshake's clock.
func (t *Transport) wrap(conn net.Conn, side func(net.Conn, *tls.Config) *tls.Conn) (connection, error) {
	s, err := newSocket(conn.(*net.TCPConn))
	if err == nil {
		err = conn.SetDeadline(time.Now().Add(handshakeTimeout))
	}
	if t.config.TLS == nil {
		return connection{s, s}, err
	}
	return connection{side(s, t.config.TLS), s}, err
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
			l := t.accept(conn)
			<-handshakes
			if l != nil {
				t.serve(l)
			}
		})
	}
}

// accept returns the installed link, if that is what conn became.
func (t *Transport) accept(conn net.Conn) *link {
	defer context.AfterFunc(t.ctx, func() { conn.Close() })()
	l, err := t.identify(conn)
	if err != nil {
		conn.Close()
		t.config.Log.Debug("refused a connection to the peer port", "addr", conn.RemoteAddr().String(), "error", err)
	}
	return l
}

func (t *Transport) identify(conn net.Conn) (*link, error) {
	c, err := t.wrap(conn, tls.Server)
	if err != nil {
		return nil, err
	}
	switch purpose, err := readPreamble(c); {
	case err != nil:
		return nil, err
	case purpose == purposeControl:
		return nil, t.control.offer(c.Conn)
	case purpose == purposeLink:
		return t.answer(c)
	}
	return nil, errNotPeer
}

func (t *Transport) answer(c connection) (*link, error) {
	peer, err := readHello(c)
	if err != nil {
		return nil, err
	}
	l, self, v := newLink(c, peer, false), t.helloTo(peer.id), t.judge(peer)

	// The verdict is sent under the lock, so that it precedes the core's first frame.
	t.mu.Lock()
	defer t.mu.Unlock()
	if v == accepted {
		v = t.arbitrate(peer)
	}
	if _, err := c.Write(self.append(preamble(byte(v)))); err != nil {
		return nil, err
	}
	c.socket.flush()
	if v != accepted {
		return nil, v
	}
	t.install(l)
	return l, nil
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
