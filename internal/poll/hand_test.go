package poll

import (
	"bytes"
	"slices"
	"testing"
)

// pooling passes on what it has received only when it is flushed, with that of the others.
type pooling struct {
	echo
	// held is shared by all.
	held          *[]*pooling
	input, passed []byte
	most          *int
	t             *testing.T
}

func (*pooling) Prepare() {}

func (p *pooling) Received(data []byte) {
	p.input, *p.held = slices.Clone(data), append(*p.held, p)
	_ = append(data, "must not reach the next socket's input"...)
}

func (p *pooling) Flush(*Worker) {
	for _, other := range *p.held {
		if other.socket.mu.TryLock() {
			p.t.Error("a socket was free before the flush")
			other.socket.mu.Unlock()
		}
		other.passed = append(other.passed, other.input...)
	}
	*p.most, *p.held = max(*p.most, len(*p.held)), nil
}

func TestEachSocketOfAHandGetsItsOwnInputAndIsLockedUntilTheFlush(t *testing.T) {
	const readSize = 64
	eachPoller(t, func(t *testing.T, p *Poller) {
		var held, all []*pooling
		var sent [][]byte
		most := 0
		for i := range 3 * handful {
			sent = append(sent, bytes.Repeat([]byte{byte(i)}, 1+i*i))
			socket, _ := connect(t, nil, sent[i])
			all = append(all, &pooling{echo: echo{socket: socket}, held: &held, most: &most, t: t})
			must(t, p.Add(socket, all[i]))
		}
		w := p.NewWorker(readSize)
		for i, h := range all {
			for len(h.passed) < len(sent[i]) {
				w.Wait()
				w.serveHand(p.queues.deal(make([]*Socket, handful), foreground))
			}
			if !bytes.Equal(h.passed, sent[i]) {
				t.Errorf("socket %d got %v", i, h.passed)
			}
		}
		if most < 2 {
			t.Error("each flush followed one socket")
		}
	})
}
