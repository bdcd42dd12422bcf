package front

import "net"

// poller is how a loop learns of its sockets' events.
type poller interface {
	// adopt takes over conn, also when it fails. Events then reach s through its
	// methods received, writable, ended and close.
	adopt(conn net.Conn, s *session) (socket, error)
	// wait gathers events, without the loop's lock. If it may sleep, it does so
	// until there are some or wake is called.
	wait(maySleep bool)
	// dispatch passes on what wait has gathered.
	dispatch()
	// wake may be called from any goroutine.
	wake()
	close()
}

// socket is one connection. Its methods need the loop's lock, and never block.
type socket interface {
	// write takes as much of p as it can. If it reports full, the session waits to
	// be told that the socket is writable, and then calls it again even if it has
	// nothing more to send.
	write(p []byte) (n int, full bool, err error)
	// watch says which events the session wants. At first it wants only input.
	watch(input, writable bool) error
	// closeWrite tells the client that no more replies follow.
	closeWrite()
	close()
}
