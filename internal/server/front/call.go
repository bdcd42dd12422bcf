package front

import (
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

// call is one command's place in its connection's line of replies. Calls are
// reused with their buffers, so that a request allocates nothing.
type call struct {
	// request.Reply also holds the reply of a command that needs no request.
	request  engine.Request
	session  *session
	next     *call
	state    callState
	resp3    bool // a later HELLO must not change this reply
	native   bool // its errors need no mask
	started  time.Duration
	expected int // what counts toward the loop's expectedBytes
	// shared is the reply of a call in the state sharedReply.
	shared []byte
}

type callState uint8

const (
	submitted    callState = iota // the backend holds the request
	awaitingJob                   // the session's job will give the reply
	compactReply                  // request.Reply is a register's reply
	encodedReply                  // request.Reply is RESP
	sharedReply                   // shared is RESP that other calls use too
)

func (c *call) answered() bool { return c.state >= compactReply }

// maxSpareCalls bounds the calls that a loop keeps after a burst.
const maxSpareCalls = 32 << 10

func (l *loop) newCall() *call {
	last := len(l.spare) - 1
	if last < 0 {
		c := new(call)
		c.request.Context = c
		return c
	}
	c := l.spare[last]
	l.spare[last], l.spare = nil, l.spare[:last]
	return c
}

func (l *loop) release(c *call) {
	if len(l.spare) == maxSpareCalls {
		return
	}
	c.request.Op = reuse(c.request.Op, keptCallBytes)
	c.request.Reply = reuse(c.request.Reply, keptCallBytes)
	c.session, c.next, c.shared = nil, nil, nil
	l.spare = append(l.spare, c)
}

// callQueue is a connection's calls, oldest first.
type callQueue struct {
	first, last *call
	length      int
}

func (q *callQueue) push(c *call) {
	if q.first == nil {
		q.first = c
	} else {
		q.last.next = c
	}
	q.last = c
	q.length++
}

func (q *callQueue) pop() *call {
	c := q.first
	if q.first = c.next; q.first == nil {
		q.last = nil
	}
	q.length--
	return c
}
