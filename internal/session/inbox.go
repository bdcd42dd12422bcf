package session

import (
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/resp"
)

const (
	// keptBuffer is the most room that an empty inbox keeps. More than that, up to pooledBuffer, serves the next that needs it.
	keptBuffer, pooledBuffer = 4 << 10, 2 * resp.MaxCommand
	// arrivalGrain is how exactly it is known when a command came.
	arrivalGrain = 100 * time.Millisecond
)

var largeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// inbox holds what the client has written. One goroutine may add to it while another takes.
type inbox struct {
	// backlog is the sum over all inboxes.
	backlog *atomic.Int64

	mu sync.Mutex
	// buf[start:] is unread, and begins at position. Its first command has at least needed bytes.
	buf           []byte
	start, needed int
	position      int64
	// borrowed is set while buf is from largeBuffers.
	borrowed *[]byte
	arrivals fifo.Queue[arrival]
	parser   resp.Parser
	// head is that command, if it has been parsed, and malformed why it cannot be.
	head      request
	malformed error
}

// arrival says that the bytes from position on came at about that time, or later.
type arrival struct {
	position int64
	at       time.Time
}

// request is one command, whose words are nil if there is none.
type request struct {
	words    []string
	size     int
	position int64
	cameAt   time.Time
}

func (in *inbox) add(p []byte) {
	now := time.Now()
	in.backlog.Add(int64(len(p)))
	in.mu.Lock()
	defer in.mu.Unlock()
	if n := in.arrivals.Len(); n == 0 || now.Sub(in.arrivals.Nth(n-1).at) > arrivalGrain {
		in.arrivals.Push(arrival{in.end(), now})
	}
	if in.start > len(in.buf)/2 {
		in.buf, in.start = in.buf[:copy(in.buf, in.buf[in.start:])], 0
	}
	if len(in.buf)+len(p) > keptBuffer && in.borrowed == nil {
		in.borrowed = largeBuffers.Get().(*[]byte)
		in.buf = append((*in.borrowed)[:0], in.buf...)
	}
	in.buf = append(in.buf, p...)
}

// end needs mu.
func (in *inbox) end() int64 { return in.position + int64(len(in.buf)-in.start) }

// peek returns the next whole command. Its error says that nothing more can be understood.
func (in *inbox) peek() (request, error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for in.head.words == nil && in.malformed == nil && len(in.buf)-in.start >= max(in.needed, 1) {
		unread := in.buf[in.start:]
		var args [][]byte
		if args, in.needed, in.malformed = in.parser.Parse(unread); in.malformed != nil || in.needed > len(unread) {
			break
		}
		if len(args) == 0 {
			in.consume(in.needed)
			continue
		}
		for in.arrivals.Len() > 1 && in.arrivals.Nth(1).position < in.position+int64(in.needed) {
			in.arrivals.Pop()
		}
		in.head = request{wordsOf(args), in.needed, in.position, in.arrivals.Nth(0).at}
		clear(args)
	}
	return in.head, in.malformed
}

// wordsOf copies them all into one string.
func wordsOf(args [][]byte) []string {
	size := 0
	for _, arg := range args {
		size += len(arg)
	}
	var all strings.Builder
	all.Grow(size)
	words := make([]string, len(args))
	for i, arg := range args {
		all.Write(arg)
		words[i] = all.String()[all.Len()-len(arg):]
	}
	return words
}

// take removes the command that peek has returned.
func (in *inbox) take() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.consume(in.head.size)
	in.head = request{}
}

// consume needs mu.
func (in *inbox) consume(size int) {
	in.backlog.Add(-int64(size))
	in.start, in.position, in.needed = in.start+size, in.position+int64(size), 0
	if in.start < len(in.buf) {
		return
	}
	if in.buf, in.start = in.buf[:0], 0; in.borrowed != nil {
		if *in.borrowed = in.buf; cap(in.buf) <= pooledBuffer {
			largeBuffers.Put(in.borrowed)
		}
		in.buf, in.borrowed = nil, nil
	}
	for in.arrivals.Len() > 0 {
		in.arrivals.Pop()
	}
}

// level returns the unread bytes, and whether they lack some of their first command.
func (in *inbox) level() (unread int, starved bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	unread = len(in.buf) - in.start
	return unread, in.head.words == nil && unread < max(in.needed, 1)
}

func (in *inbox) received() (end int64, midway bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	var parser resp.Parser
	for unread := in.buf[in.start:]; len(unread) > 0; {
		_, size, err := parser.Parse(unread)
		if err != nil || size > len(unread) {
			return in.end(), err == nil
		}
		unread = unread[size:]
	}
	return in.end(), false
}

func (in *inbox) discard() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.consume(len(in.buf) - in.start)
	in.head = request{}
}
