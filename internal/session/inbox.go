package session

import (
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/resp"
)

const (
	// keptBuffer is the most room that an empty inbox keeps. More than that, up to pooledBuffer, serves the next that needs it.
	keptBuffer, pooledBuffer = 4 << 10, 2 * resp.MaxCommand
	// arrivalGrain is how exactly it is known when a command came.
	arrivalGrain = 100 * time.Millisecond
	// Of a command that is skipped, so many bytes of keys are kept: if it is too large, and if there is no room for it.
	oversizedKeys, unwelcomeKeys = 1 << 20, 4 << 10
)

var largeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// inbox holds what the client has written. One goroutine may add to it while another takes.
type inbox struct {
	// backlog is the sum over all inboxes.
	backlog *atomic.Int64
	// answersBlanks is set if the client awaits a reply even to a command without words.
	answersBlanks bool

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
	// While a command is skipped, head has all but its words. Its size is then of those, and not of buf.
	skipping *resp.Abridger
	// scanned is the start of a command, before which received need not look again.
	scanned int64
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
	// refusal is set if it has been skipped. Its long words are then empty, and if it is abridged the last ones are missing.
	refusal  string
	abridged bool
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
		if in.skipping != nil {
			in.skip(unread)
			continue
		}
		var args [][]byte
		if args, in.needed, in.malformed = in.parser.Parse(unread); in.malformed != nil && resp.IsOversized(unread) {
			in.startSkipping("ERR "+in.malformed.Error(), oversizedKeys)
			continue
		} else if in.malformed != nil || in.needed > len(unread) {
			break
		}
		if len(args) == 0 {
			if in.answersBlanks {
				in.head = request{words: []string{""}, position: in.position, cameAt: time.Now(), refusal: "ERR the command is empty"}
			}
			in.consume(in.needed)
			continue
		}
		for in.arrivals.Len() > 1 && in.arrivals.Nth(1).position < in.position+int64(in.needed) {
			in.arrivals.Pop()
		}
		in.head = request{words: wordsOf(args), size: in.needed, position: in.position, cameAt: in.arrivals.Nth(0).at}
		clear(args)
	}
	return in.head, in.malformed
}

// unfinished returns the bytes of a first command that peek has found incomplete, and is not skipping.
func (in *inbox) unfinished() int {
	in.mu.Lock()
	defer in.mu.Unlock()
	if unread := len(in.buf) - in.start; in.head.words == nil && in.skipping == nil && in.malformed == nil && unread < in.needed {
		return unread
	}
	return 0
}

// refuse has that command skipped. It is longer than any inline one.
func (in *inbox) refuse(text string) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.startSkipping(text, unwelcomeKeys)
}

// startSkipping needs mu.
func (in *inbox) startSkipping(refusal string, room int) {
	var header int
	in.skipping, header = resp.Abridge(in.buf[in.start:], client.MaxKey, room)
	in.head, in.malformed = request{position: in.position, refusal: refusal}, nil
	in.consume(header)
}

// skip needs mu.
func (in *inbox) skip(unread []byte) {
	var used int
	used, in.malformed = in.skipping.Skip(unread)
	in.consume(used)
	in.backlog.Add(int64(in.skipping.Size - in.head.size))
	if in.head.size = in.skipping.Size; in.skipping.Active() {
		in.needed = len(unread) - used + 1
		return
	}
	in.head.words, in.head.abridged, in.head.cameAt, in.skipping = in.skipping.Words, in.skipping.Cut, time.Now(), nil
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
	if in.head.refusal == "" {
		in.consume(in.head.size)
	}
	in.dropHead()
}

// dropHead needs mu.
func (in *inbox) dropHead() {
	if in.head.refusal != "" {
		in.backlog.Add(-int64(in.head.size))
	}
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

// level returns the unread bytes, and whether they lack some of their first command. One that is skipped counts as a byte.
func (in *inbox) level() (unread int, starved bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	unread = len(in.buf) - in.start
	if starved = in.head.words == nil && unread < max(in.needed, 1); in.head.refusal != "" {
		unread++
	}
	return unread, starved
}

// front returns the position of the first command that has not been taken.
func (in *inbox) front() int64 {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.head.refusal != "" {
		return in.head.position
	}
	return in.position
}

// size returns the position of the next byte to come.
func (in *inbox) size() int64 {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.end()
}

// received returns that too, and whether the byte may be within a command.
func (in *inbox) received() (end int64, midway bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.skipping != nil {
		return in.end(), true
	}
	var parser resp.Parser
	for in.scanned = max(in.scanned, in.position); in.scanned < in.end(); {
		rest := in.buf[in.start+int(in.scanned-in.position):]
		_, size, err := parser.Parse(rest)
		if err != nil || size > len(rest) {
			return in.end(), true
		}
		in.scanned += int64(size)
	}
	return in.end(), false
}

func (in *inbox) discard() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.consume(len(in.buf) - in.start)
	in.dropHead()
}
