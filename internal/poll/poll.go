// Package poll lets one goroutine at a time serve many TCP connections, plain or
// TLS, without ever waiting for any one of them. Clients and peers both use it.
//
// A connection shakes hands as a Conn, which blocks. It then becomes a Socket,
// which does not, and joins a Poller.
package poll

import "time"

const (
	// maxEvents bounds the sockets in one turn, and turnBytes what is read from all
	// of them together. Those with more to say are heard again in the next.
	maxEvents = 256
	turnBytes = 4 << 20
)

// Handler hears of one socket. It may use and close any socket of the same Poller.
type Handler interface {
	// Received must not keep data, which is plain text.
	Received(data []byte)
	// Ended reports io.EOF if the other end sends no more, though it may still
	// read. After any other error the socket can only be closed.
	Ended(err error)
	// Writable repeats for as long as it is watched for and true.
	Writable()
}

// events is a set of things that a socket is ready for, or is watched for.
type events uint8

const (
	readable events = 1 << iota
	writable
	broken
)

// watcher is the part that depends on the operating system.
type watcher interface {
	// add, change and remove act on s.wanted. remove closes the descriptor too.
	add(s *Socket) error
	change(s *Socket) error
	remove(s *Socket)
	// gather calls handle for each of the sockets that are ready, with their number.
	gather(handle func(s *Socket, ready events, among int))
	sleep(until time.Time)
	wake()
	close()
}

// Poller watches a set of sockets. Its caller must let only one goroutine at a time
// use it and those sockets, except as Sleep and Wake say.
type Poller struct {
	watcher watcher
	// handle is bound once, since a method value allocates.
	handle func(*Socket, events, int)
	// All sockets share these buffers, so an idle one needs none.
	input []byte
	plain [maxRecord]byte
}

// New returns a Poller that reads at most readSize bytes from a socket in one turn.
func New(readSize int) (*Poller, error) {
	w, err := newNativeWatcher()
	if err != nil {
		return nil, err
	}
	return newPoller(w, readSize), nil
}

// NewPortable is what New is on systems without epoll, so that Linux can test it.
func NewPortable(readSize int) (*Poller, error) {
	return newPoller(newPortableWatcher(), readSize), nil
}

func newPoller(w watcher, readSize int) *Poller {
	p := &Poller{watcher: w, input: make([]byte, readSize)}
	p.handle = func(s *Socket, ready events, among int) { s.handle(ready, p.input[:min(readSize, turnBytes/among)]) }
	return p
}

// Add starts to watch s for input. A TLS handshake may have read some already, so h
// may be called before Add returns.
func (p *Poller) Add(s *Socket, h Handler) error {
	s.handler, s.wanted = h, readable
	if err := p.watcher.add(s); err != nil {
		return err
	}
	s.poller = p
	s.deliver(nil)
	return nil
}

// Turn reads once from each socket that has input, and calls the handlers. It never waits.
func (p *Poller) Turn() { p.watcher.gather(p.handle) }

// Sleep waits until a socket is ready, Wake is called, or the time comes; the zero
// time never does. It may return early. One goroutine may sleep while another uses
// the Poller.
func (p *Poller) Sleep(until time.Time) { p.watcher.sleep(until) }

// Wake ends the current Sleep, or else the next. Any goroutine may call it, even
// after Close.
func (p *Poller) Wake() { p.watcher.wake() }

// Close must follow that of all the sockets, and the last Sleep.
func (p *Poller) Close() { p.watcher.close() }
