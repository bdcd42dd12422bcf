package transport

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/server/engine"
	frames "github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/link/lane"
	"github.com/regrid/regrid/internal/server/scratch"
)

func TestFramesArriveWholeAndInOrder(t *testing.T) {
	plainAndTLS(t, func(t *testing.T, a, b *end) {
		connect(t, a, b)
		random := rand.NewChaCha8([32]byte{})
		sizes := []int{0, 1, 16<<10 - headerSize, 16 << 10, maxUndelivered, maxWrite, 20 << 20, 3}
		for range 2000 {
			sizes = append(sizes, int(random.Uint64()%(1<<(random.Uint64()%16))))
		}
		var sent [][]byte
		for _, size := range sizes {
			frame := make([]byte, size)
			_, _ = random.Read(frame)
			sent = append(sent, bytes.Clone(frame))
			a.Send(2, frame)
			clear(frame)
		}
		until(t, func() bool { return len(b.received) >= len(sent) }, a, b)
		if !slices.EqualFunc(sent, b.received, bytes.Equal) {
			t.Error("the frames differ")
		}
	})
}

func TestCrossingDialsLeaveOneWorkingLink(t *testing.T) {
	resets := 0
	for range 100 {
		a, b := newPair(t, nil)
		until(t, func() bool {
			a.Dial(2)
			b.Dial(1)
			a.Send(2, []byte("a"))
			b.Send(1, []byte("b"))
			return len(a.received) > 3 && len(b.received) > 3
		}, a, b)
		resets += a.downs + b.downs
		a.Close()
		b.Close()
	}
	if resets > 0 {
		t.Errorf("%d links were set up and then lost", resets)
	}
}

func TestFrameForAnOldLinkStaysOutOfTheNewOne(t *testing.T) {
	a, b := newPair(t, nil)
	connect(t, a, b)
	b.end(b.announced[1], io.EOF)
	until(t, func() bool {
		a.serve()
		a.Take()
		b.Dial(1)
		return b.downs == 1 && b.runs[1] != 0
	}, b)
	a.Send(2, []byte("old")) // a's Handler has yet to hear of either change
	until(t, func() bool { return a.downs == 1 && a.runs[2] != 0 }, a)
	a.Send(2, []byte("new"))
	until(t, func() bool { return len(b.received) > 0 }, a, b)
	if got := string(b.received[0]); got != "new" {
		t.Errorf("received %q", got)
	}
}

func TestRejectedFrameEndsTheLinkAtBothEnds(t *testing.T) {
	plainAndTLS(t, func(t *testing.T, a, b *end) {
		connect(t, a, b)
		for _, frame := range []string{"good", "bad", "late"} {
			a.Send(2, []byte(frame))
		}
		until(t, func() bool { return a.downs == 1 && b.downs == 1 }, a, b)
		if len(b.received) != 1 {
			t.Errorf("received %q", b.received)
		}
		connect(t, a, b)
	})
}

func TestFrozenPeerLosesItsLinkAndNeverBlocksSend(t *testing.T) {
	plainAndTLS(t, func(t *testing.T, a, b *end) {
		connect(t, a, b)
		l, frame := a.announced[2], make([]byte, 1<<20)
		for range 2 * lane.MostBacklog / len(frame) {
			a.Send(2, frame)
		}
		until(t, func() bool { return a.downs == 1 }, a)
		if !errors.Is(l.cause, lane.ErrBacklog) {
			t.Errorf("the link ended with %v", l.cause)
		}
	})
}

func TestFrameAboveTheBacklogLimitGetsThrough(t *testing.T) {
	a, b := newPair(t, nil)
	connect(t, a, b)
	a.Send(2, make([]byte, lane.MostBacklog+1))
	a.Send(2, []byte("heartbeat"))
	until(t, func() bool { return len(b.received) == 2 }, a, b)
}

func TestSlowEngineJamsItsPeerAndLosesNothing(t *testing.T) {
	plainAndTLS(t, func(t *testing.T, a, b *end) {
		connect(t, a, b)
		const frames = 3000
		for range frames {
			a.Send(2, make([]byte, 16<<10))
		}
		until(t, func() bool {
			b.serve()
			return b.announced[1].undelivered.Load() >= maxUndelivered
		}, a)
		for range 100 {
			a.serve()
			b.serve()
		}
		if read := b.Stats().ReceivedBytes; read > 2*maxUndelivered || len(a.Jams()) != 1 {
			t.Errorf("%d bytes were read ahead, and the jams are %v", read, a.Jams())
		}
		until(t, func() bool { return len(b.received) == frames }, a, b)
		if len(a.Jams()) != 0 {
			t.Error("the jam has not cleared")
		}
	})
}

func TestSilenceEndsALinkButNotJustBehindARequest(t *testing.T) {
	a, b := newPair(t, nil)
	connect(t, a, b)
	for range idleTicks - 1 {
		a.countSilence()
	}
	for range silentTicks {
		a.Send(2, []byte("anyone there?"))
		a.countSilence()
	}
	if cause := a.announced[2].cause; cause != nil {
		t.Fatalf("the link ended early: %v", cause)
	}
	a.countSilence()
	until(t, func() bool { return a.downs == 1 && b.downs == 1 }, a, b)
}

func TestALinkOutlastsItsLastHeartbeat(t *testing.T) {
	a, b := newPair(t, nil)
	connect(t, a, b)
	for range 2 * silentTicks {
		a.Send(2, frames.Empty(nil))
		a.countSilence()
	}
	if cause := a.announced[2].cause; cause != nil {
		t.Fatalf("the link has ended: %v", cause)
	}
}

func TestAnIdleLinkEndsAtLast(t *testing.T) {
	a, b := newPair(t, nil)
	connect(t, a, b)
	for range idleTicks {
		a.countSilence()
	}
	until(t, func() bool { return a.downs == 1 && b.downs == 1 }, a, b)
}

func TestSecondRunIsRefusedWhileTheFirstIsHeard(t *testing.T) {
	a, original := newPair(t, nil)
	connect(t, original, a)
	duplicate := newEnd(t, Config{ID: 2, Run: 99, Directory: a.config.Directory})
	if err := duplicate.tryLink(1); !errors.Is(err, secondRun) {
		t.Fatalf("got %v", err)
	}
	for range heardTicks {
		a.countSilence()
	}
	connect(t, duplicate, a)
	until(t, func() bool { return original.downs == 1 }, original)
}

func TestHandshakeRefusals(t *testing.T) {
	for want, c := range map[verdict]struct {
		listener *directory
		id       engine.NodeID
	}{
		unclaimed:    {&directory{}, 2},
		otherCluster: {&directory{cluster: 8}, 2},
		notAdmitted:  {&directory{cluster: 7, banned: 1}, 2},
		otherNode:    {&directory{cluster: 7}, 3},
	} {
		d := &directory{cluster: 7}
		a, b := newEnd(t, Config{ID: 1, Directory: d}), newEnd(t, Config{ID: c.id, Directory: c.listener})
		d.addrs.Store(engine.NodeID(2), b.addr())
		if err := a.tryLink(2); !errors.Is(err, want) || b.Stats().Links != 0 {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestPeerWithoutTheClustersCertificateIsRefused(t *testing.T) {
	ours, d := peerTLS(t), &directory{cluster: 7}
	anonymous, foreign := ours(), ours()
	anonymous.Certificates, foreign.Certificates = nil, peerTLS(t)().Certificates
	b := newEnd(t, Config{ID: 2, Directory: d, TLS: ours})
	for name, config := range map[string]Config{"plain": {}, "anonymous": {TLS: always(anonymous)}, "foreign": {TLS: always(foreign)}} {
		config.ID, config.Directory = 1, d
		if err := newEnd(t, config).tryLink(2); err == nil || b.Stats().Links != 0 {
			t.Errorf("the %s peer got a link", name)
		}
	}
}

func TestAPeersCertificateFromAnotherAuthorityIsLoggedOnce(t *testing.T) {
	var log strings.Builder
	d := &directory{cluster: 7}
	newEnd(t, Config{ID: 2, Directory: d, TLS: peerTLS(t)})
	a, state := newEnd(t, Config{ID: 1, Directory: d, TLS: peerTLS(t), Log: slog.New(slog.NewTextHandler(&log, nil))}), &dial{}
	for range 2 {
		a.failed(2, state, a.tryLink(2))
	}
	if strings.Count(log.String(), "unknown authority") != 1 {
		t.Errorf("the log has: %s", &log)
	}
}

func TestControlConnectionsShareThePort(t *testing.T) {
	plainAndTLS(t, func(t *testing.T, a, b *end) {
		out, err := a.DialControl(t.Context(), b.addr())
		must(t, err)
		_, err = out.Write([]byte("hello"))
		must(t, errors.Join(err, out.Close()))
		in, err := b.ControlListener().Accept()
		must(t, err)
		defer in.Close()
		if got, _ := io.ReadAll(in); string(got) != "hello" {
			t.Errorf("read %q", got)
		}
	})
}

func TestFramesThatAreHeldStayIntactAndStopTheReading(t *testing.T) {
	a, b := newPair(t, nil)
	connect(t, a, b)
	b.holds = true
	const size, frames = 16 << 10, 4 * maxUndelivered / (16 << 10)
	for i := range frames {
		a.Send(2, bytes.Repeat([]byte{byte(i)}, size))
	}
	until(t, func() bool { return len(b.received)*size >= maxUndelivered-2*size }, a, b)
	turns := 0
	until(t, func() bool { turns++; return turns > 100 }, a, b)
	if len(b.received) > frames/2 {
		t.Errorf("%d frames of %d have been read", len(b.received), frames)
	}
	for i, frame := range b.received {
		if bytes.Count(frame, []byte{byte(i)}) != size {
			t.Fatalf("frame %d has been written over", i)
		}
	}
	b.holds = false
	for _, hold := range b.held {
		hold.Release()
	}
	until(t, func() bool { return len(b.received) == frames }, a, b)
}

func TestAPortKnowsOfAFrameThatHasOnlyBegun(t *testing.T) {
	const size = 1 << 20
	var whole scratch.Buffer
	appendFrame(&whole, make([]byte, size))
	l := &link{transport: &Transport{}}
	p := Port{announced: map[engine.NodeID]*link{1: l}}
	l.Received(whole.Bytes[:100])
	l.passFrames()
	if arriving := slices.Collect(p.Arriving); !slices.Equal(arriving, []engine.NodeID{1}) {
		t.Errorf("it is told of %v", arriving)
	}
}
