package poll

import (
	"time"

	"golang.org/x/sys/unix"
)

type Batcher interface {
	Prepare()
	Flush(w *Worker)
}

type visit struct {
	socket  *Socket
	reading bool
	data    []byte
	errno   unix.Errno
	inputAt time.Duration
}

func (w *Worker) serveHand(first *Socket) {
	h := &w.hand
	h.next--
	h.sockets[h.next] = first
	for !h.empty() {
		var room [handful]visit
		visits, buf, size := room[:0], w.input, len(w.input)/urgentReads
		for !h.empty() && len(buf) >= size {
			s := h.sockets[h.next]
			h.sockets[h.next] = nil
			h.next++
			if s.news.Load()&allEvents == 0 || !s.mu.TryLock() {
				continue
			}
			if s.prefetcher != nil {
				s.prefetcher.Prefetch()
			}
			s.ready |= events(s.news.And(^uint32(allEvents))&allEvents) &^ (asked | nudged)
			v := visit{socket: s, reading: s.ready&s.wanted&readable != 0 && !s.closed && (s.urgent || s.ready&broken == 0)}
			if v.reading {
				v.inputAt = time.Duration(s.inputAt.Swap(0))
				v.data, v.errno = s.readInto(w, buf[:size], v.inputAt)
				buf = buf[len(v.data):]
			}
			visits = append(visits, v)
		}
		for i := range visits {
			if b := visits[i].socket.batcher; b != nil {
				b.Prepare()
			}
		}
		w.Batching = true
		for i := range visits {
			v := &visits[i]
			s := v.socket
			w.inputAt = v.inputAt
			s.handler.Begin(w)
			switch {
			case s.closed:
			case v.reading:
				s.deliver(w, v.data, v.errno)
			case s.ready&broken != 0:
				s.ready &^= broken | readable
				s.handler.Ended(unix.ECONNRESET)
			}
			if s.ready&s.wanted&writable != 0 && !s.closed {
				s.handler.Writable()
			}
			s.handler.End()
		}
		w.Batching = false
		for i := range visits {
			s := visits[i].socket
			if s.batcher != nil {
				s.batcher.Flush(w)
			}
			s.noteUnused()
			s.mu.Unlock()
			s.requeue()
		}
	}
}
