package session

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/resp"
)

// The cases of clients/SPEC.md and test/e2e try sessions on real nodes. Here none can be reached.
func hubWithoutNodes(t testing.TB) *Hub {
	h, err := NewHub(Config{
		Client: client.Config{Addrs: []string{"node:1"}},
		Dial:   func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no way") },
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(h.Close)
	return h
}

// converse returns all that a session says by a deadline that has passed.
func converse(t *testing.T, s *Session, input string) (replies []string) {
	s.Write([]byte(input))
	var output []byte
	for err := error(nil); !errors.Is(err, io.EOF) && !errors.Is(err, os.ErrDeadlineExceeded); {
		s.SetDeadline(time.Unix(1, 0))
		output, err = s.Next(output)
	}
	for len(output) > 0 {
		_, size, err := new(resp.Decoder).Decode(output)
		if size == 0 {
			t.Fatalf("%q is no reply: %v", output, err)
		}
		replies, output = append(replies, string(output[:size])), output[size:]
	}
	return replies
}

func countCommands(input string) (count int) {
	for rest := []byte(input); ; {
		args, size, err := new(resp.Parser).Parse(rest)
		if err != nil || size > len(rest) {
			return count
		}
		count, rest = count+min(len(args), 1), rest[size:]
	}
}

func FuzzAnyInputGetsWholeRepliesAndLeavesNothing(f *testing.F) {
	f.Add("HELLO 3 AUTH a b SETNAME c\r\nAUTH\r\nCLIENT CAPA release x\r\nCLIENT SETINFO a\r\nRESET\r\n")
	f.Add("WATCH a a\r\nMULTI\r\nEVALSHA\r\nONCE a EVALSHA b 1\r\nONCE a EXEC b\r\nONCE a EXEC\r\nSCRIPT EXISTS\r\nSCRIPT\r\n")
	f.Add("UNSUBSCRIBE\r\nREG.WAIT a 1 2\r\nONCE a DBSIZE\r\nREGRID\r\nCLUSTER SLOTS\r\nPSUBSCRIBE a* a*\r\nPING\r\n*1\r\n:")
	f.Add("INCR a\r\nQUIT\r\nPING\r\nPING\r\n")
	f.Add("MULTI\r\n*99999\r\n$3\r\nGET\r\n$2000\r\nx")
	hub := hubWithoutNodes(f)
	f.Fuzz(func(t *testing.T, input string) {
		s := hub.Open(t.Context(), nil)
		if replies, commands := converse(t, s, input), countCommands(input); len(replies) < commands && !s.subscriptions.waiting() {
			t.Errorf("%d whole commands got %d replies", commands, len(replies))
		}
		if s.Close(); hub.Logins() != 0 || hub.Stats.Backlog.Load() != 0 || hub.Stats.Subscriptions.Load() != 0 {
			t.Errorf("%d logins, %d bytes and %d subscriptions are left", hub.Logins(), hub.Stats.Backlog.Load(), hub.Stats.Subscriptions.Load())
		}
	})
}

func TestWhatWasNeverSentIsRefusedUnlessItNamesAnID(t *testing.T) {
	s := hubWithoutNodes(t).Open(t.Context(), nil)
	defer s.Close()
	got := converse(t, s, "INCR a\r\nONCE me:1 INCR a\r\nREG.RESOLVE a me:2\r\nMULTI\r\nAUTH x\r\nONCE me:3 EXEC\r\nMULTI x\r\nINCR a\r\nEXEC\r\n")
	for i, want := range []string{"-ERR ", "id=me:1", "id=me:2", "+OK", "-ERR ", "id=me:3", "-ERR ", "+QUEUED", "-EXECABORT "} {
		if !strings.Contains(got[i], want) {
			t.Errorf("reply %d is %q, want %q", i, got[i], want)
		}
	}
}

func TestTheBodyOfAnHTTPRequestIsNotRun(t *testing.T) {
	for _, start := range []string{"POST / HTTP/1.1", "Host: here", "MULTI\r\npost", "ONCE me:1 POST"} {
		s := hubWithoutNodes(t).Open(t.Context(), nil)
		if got := converse(t, s, start+"\r\n\r\nCLIENT ID\r\n"); !strings.Contains(got[len(got)-1], "not HTTP") {
			t.Errorf("%q got %q", start, got)
		}
		s.Close()
	}
}

// A command that is tried here takes its whole timeout, and gets CLUSTERDOWN.
func TestNothingIsTriedForAClientThatHasHungUp(t *testing.T) {
	s := hubWithoutNodes(t).Open(t.Context(), func() bool { return true })
	defer s.Close()
	s.Write([]byte("PING\r\n"))
	if reply, _ := s.Next(nil); !strings.HasPrefix(string(reply), "-ERR TRYAGAIN") || !s.Over() {
		t.Errorf("got %q", reply)
	}
}

func TestALoginThatNoNodeJudgedEndsItsConnection(t *testing.T) {
	const hello = "HELLO 3 AUTH me secret\r\n"
	for _, c := range []struct {
		input string
		over  bool
	}{{"AUTH secret\r\n", true}, {hello, false}, {hello + "AUTH secret\r\n", true}, {hello + "INCR a\r\n", true}} {
		s := hubWithoutNodes(t).Open(t.Context(), nil)
		got := converse(t, s, c.input)
		isOther := func(reply string) bool {
			return !strings.HasPrefix(reply, "-ERR ") || strings.Contains(reply, errClosing)
		}
		if len(got) != strings.Count(c.input, "\n") || slices.ContainsFunc(got, isOther) || s.Over() != c.over {
			t.Errorf("%q got %q, and the connection is over: %v", c.input, got, s.Over())
		}
		s.Close()
	}
}

func TestLoginsBeyondTheLimitAreRefused(t *testing.T) {
	hub := hubWithoutNodes(t)
	for i := range MaxLogins + 1 {
		if _, err := hub.join(credentials{password: string(rune(i))}); (err != nil) != (i == MaxLogins) {
			t.Fatalf("login %d: %v", i, err)
		}
	}
}

func TestCommandsComeOutTheSameHoweverTheyArrive(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var input []byte
	var want [][]string
	for range 500 {
		want = append(want, slices.Repeat([]string{strings.Repeat("\r\n*", random.IntN(40))}, 1+random.IntN(5)))
		input = resp.AppendCommand(append(input, "\r\n"[:2*random.IntN(2)]...), want[len(want)-1]...)
	}
	in, last := inbox{backlog: new(atomic.Int64)}, int64(-1)
	for len(input) > 0 {
		size := min(1+random.IntN(700), len(input))
		in.add(input[:size])
		for input = input[size:]; ; in.take() {
			head, err := in.peek()
			if head.words == nil && err == nil {
				break
			}
			if !slices.Equal(head.words, want[0]) || head.position <= last {
				t.Fatalf("got %+v, %v after position %d, want %q", head, err, last, want[0])
			}
			want, last = want[1:], head.position
		}
	}
	if len(want) > 0 || in.backlog.Load() != 0 {
		t.Errorf("%d commands and %d bytes are left", len(want), in.backlog.Load())
	}
}

func TestASkippedCommandLeavesItsKeysHoweverItArrives(t *testing.T) {
	random, long := rand.New(rand.NewPCG(1, 2)), strings.Repeat("x", resp.MaxCommand)
	wordy := append([]string{"MGET"}, slices.Repeat([]string{"key"}, resp.MaxArgs)...)
	input := slices.Concat(resp.AppendCommand(nil, "SET", "a", long, "GET"), resp.AppendCommand(nil, wordy...), resp.AppendCommand(nil, "GET", "b"))
	in, want := inbox{backlog: new(atomic.Int64)}, [][]string{{"SET", "a", "", "GET"}, wordy, {"GET", "b"}}
	for len(input) > 0 {
		size := min(1+random.IntN(40), len(input))
		in.add(input[:size])
		input = input[size:]
		head, err := in.peek()
		for ; head.words != nil; head, err = in.peek() {
			if !slices.Equal(head.words, want[0]) || (head.refusal == "") != (len(want) == 1) {
				t.Fatalf("got %.20q and %q", head.words[:2], head.refusal)
			}
			want = want[1:]
			in.take()
		}
		if held := in.backlog.Load(); err != nil || held > oversizedKeys {
			t.Fatalf("it holds %d bytes: %v", held, err)
		}
	}
	if len(want) > 0 || in.backlog.Load() != 0 {
		t.Errorf("%d commands and %d bytes are left", len(want), in.backlog.Load())
	}
}

func TestNothingLongIsHeldOnceAllRoomIsTaken(t *testing.T) {
	hub := hubWithoutNodes(t)
	s := hub.Open(t.Context(), nil)
	defer s.Close()
	if err := s.join(); err != nil {
		t.Fatal(err)
	}
	s.admitted.Store(true)
	hub.Stats.Backlog.Add(maxHeld)
	command := string(resp.AppendCommand(nil, "SET", "k", strings.Repeat("x", 4*guestBytes)))
	if converse(t, s, command[:2*guestBytes]); !s.HasRoom() || hub.Stats.Backlog.Load() > maxHeld+guestBytes {
		t.Errorf("it holds %d bytes", hub.Stats.Backlog.Load()-maxHeld)
	}
	got := converse(t, s, command[2*guestBytes:]+"MULTI\r\n"+command+"EXEC\r\n")
	if want := "-" + errNoRoom + "\r\n"; len(got) != 4 || got[0] != want || got[2] != want || !strings.HasPrefix(got[3], "-EXECABORT") {
		t.Errorf("got %q", got)
	}
}

func TestAStopWaitsForTheEndOfAWatch(t *testing.T) {
	s := hubWithoutNodes(t).Open(t.Context(), nil)
	defer s.Close()
	s.transaction.guards = []string{"a", "1"}
	if s.Drain(); s.Over() {
		t.Error("it ends with a guard set")
	}
	if converse(t, s, "UNWATCH\r\n"); !s.Over() {
		t.Error("it goes on without one")
	}
}
