package poll

import (
	"crypto/tls"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/creds"
)

// reader notes its input, piece by piece.
type reader struct {
	echo
	pieces      []string
	first, last time.Duration
}

func (r *reader) Begin(w *Worker)      { r.first, r.last = w.Waited() }
func (r *reader) Received(data []byte) { r.pieces = append(r.pieces, string(data)) }

// newReader returns one that has had its first visit. Its input is queued by the time that send returns.
func newReader(t *testing.T, config *tls.Config) (r *reader, w *Worker, send func(string)) {
	p, err := New()
	must(t, err)
	t.Cleanup(p.Close)
	socket, far := connect(t, config, nil)
	r, w = &reader{echo: echo{socket: socket}}, p.NewWorker(1024)
	must(t, p.Add(socket, r))
	for w.look(); w.Behind(); {
		w.Turn()
	}
	return r, w, func(text string) {
		before := socket.Unread()
		_, err := far.Write([]byte(text))
		must(t, err)
		for socket.Unread() == before {
			time.Sleep(time.Millisecond)
		}
		w.look()
	}
}

func TestRecordsThatAreReadTogetherComeInOnePieceWithTheirWaits(t *testing.T) {
	const gap = 5 * time.Millisecond
	dir := t.TempDir()
	must(t, creds.Create(dir, nil))
	bundle, err := creds.Load(dir)
	must(t, err)
	r, w, send := newReader(t, bundle.PeerTLS())
	send("old ")
	time.Sleep(gap)
	send("new")
	w.serve(inputs, patience)
	if !slices.Equal(r.pieces, []string{"old new"}) || r.first-r.last < gap {
		t.Errorf("it got %q, which had waited from %v to %v", r.pieces, r.first, r.last)
	}
}

func TestAYieldingSocketIsReadOnlyInItsTurn(t *testing.T) {
	for _, yields := range []bool{false, true} {
		r, w, send := newReader(t, nil)
		r.socket.Yield(yields)
		send("more")
		w.poller.Schedule(r.socket)
		w.serveHand(w.poller.queues.deal(make([]*Socket, 1), replies))
		if read := len(r.pieces) > 0; read == yields {
			t.Errorf("yields: %v; read with its replies: %v", yields, read)
		}
		if w.serveOne(inputs); !slices.Equal(r.pieces, []string{"more"}) {
			t.Errorf("yields: %v; after its turn it has %q", yields, r.pieces)
		}
	}
}
