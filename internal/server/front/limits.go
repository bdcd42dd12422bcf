package front

import (
	"time"

	"github.com/regrid/regrid/internal/op"
)

// Limits at which a connection's further commands wait, so that TCP pushes back on
// the client. The busy one applies when the server as a whole runs short.
const (
	// maxPipeline bounds the commands that await their replies. At 4 ms a round,
	// it lets one connection carry a million a second.
	maxPipeline = 4096
	// maxExpectedBytes bounds the replies that the requests in flight are likely
	// to bring, going by the latest ones.
	maxExpectedBytes  = 16 << 20
	busyExpectedBytes = 1 << 20
	// maxUnsentBytes bounds replies that the client has not taken. It is generous,
	// because some clients write a whole pipeline before they read.
	maxUnsentBytes = 32 << 20
	// maxWaitingBytes bounds the commands that wait for reads of their keys.
	maxWaitingBytes = 4 << 20
)

// Other limits of one connection.
const (
	// firstReplyGuess assumes the worst of a new connection. It lets 16 reads out
	// at first, and if their replies are small, the full depth two rounds later.
	firstReplyGuess = op.MaxValue
	// maxReadAhead is how much is read of a connection whose commands must wait.
	// Reading on is how the server notices that a waiting client has gone.
	maxReadAhead = 64 << 10

	// A reply of largeReply bytes or more takes replyByteTime for each byte off the waits of
	// the commands behind it. A short pipeline can ask for more than can be sent in a second.
	largeReply    = 16 << 10
	replyByteTime = 250 * time.Nanosecond

	// maxNameBytes holds the name of any command, with its length.
	maxNameBytes = 64

	// A client that has not logged in gets little room and time.
	maxGuestBytes     = 16 << 10
	loginTimeout      = time.Minute
	handshakeTimeout  = 10 * time.Second
	maxHandshakeBytes = 16 << 10

	// lingerTime is how long a closing connection's input is read and dropped.
	// Closing with unread input would reset it, and could cost the last reply.
	lingerTime = 500 * time.Millisecond
)

// Limits of the whole server. budget.go has those on memory.
const (
	// maxJobs bounds the scans and admin commands that run at once.
	maxJobs = 64

	// maxBatch is how many requests a worker gathers before the backend and the other
	// workers learn of them.
	maxBatch = 256
)

// Sizes of buffers, and of those that are kept for reuse.
const (
	readSize       = 64 << 10
	writeSize      = 64 << 10
	keptCallBytes  = 2 << 10
	keptInputBytes = 512
)

// reuse empties b, and lets go of it if it has grown beyond limit.
func reuse(b []byte, limit int) []byte {
	if cap(b) > limit {
		return nil
	}
	return b[:0]
}
