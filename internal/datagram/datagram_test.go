package datagram

import (
	"bytes"
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	someLogin = Login{1, 2, 3}
	someStamp = Stamp{Run: 7, Millis: 9000}
	someHints = Hints{Away: [MaxAway]Name{5, 6}, Route: Route{Node: 4, First: 10, Last: 10, Hot: true}, Shed: 3, Renew: true, From: 77, Roster: 78}
	fullHints = Hints{Away: [MaxAway]Name{1, 2, 3, 4, 5, 6, 7, 8}}
)

// testTicket has its keys as a node sees them.
type testTicket struct {
	*Ticket
	toNode, toClient Key
}

func issue(t testing.TB, k *Keyring) *testTicket {
	reply := k.Issue(someLogin)
	ticket, err := ParseTicket(reply)
	if err != nil {
		t.Fatal(err)
	}
	return &testTicket{ticket, Key(reply[ticketSize:]), Key(reply[ticketSize+keySize:])}
}

// snapshotSource is the kernel's randomness in a machine that is put back after its first draw.
type snapshotSource struct{ draws, run byte }

func (s *snapshotSource) Read(b []byte) (int, error) {
	copy(b, bytes.Repeat([]byte{1 + s.draws*s.run}, len(b)))
	s.draws++
	return len(b), nil
}

// Two texts under one nonce would give away the key with which every ticket is authenticated.
func TestASnapshotCannotPartATicketsNonceFromItsText(t *testing.T) {
	k, kernel := keyring(t, Secret{1}, Secret{2}), cryptorand.Reader
	defer func() { cryptorand.Reader = kernel }()
	var tickets [2][]byte
	for i := range tickets {
		cryptorand.Reader = &snapshotSource{run: byte(1 + i)}
		tickets[i] = k.Issue(someLogin)
	}
	const head = keyIDSize + nonceSize
	if bytes.Equal(tickets[0][:head], tickets[1][:head]) && !bytes.Equal(tickets[0], tickets[1]) {
		t.Error("two different tickets have one nonce")
	}
}

func keyring(t testing.TB, current, next Secret, retired ...Secret) *Keyring {
	k, err := NewKeyring(current, next, retired...)
	if err != nil {
		t.Fatal(err)
	}
	return k
}

func newPair(t testing.TB) (*Keyring, *testTicket) {
	k := keyring(t, Secret{1}, Secret{2})
	return k, issue(t, k)
}

func sealedReply(key *Key, request Nonce, r *Reply, room int) []byte {
	packet := AppendReply(nil, &request, r, room)
	new(Sealer).Seal([]Unsealed{{packet, *key}})
	return packet
}

func TestARequestAndItsReplyArriveWhole(t *testing.T) {
	k, ticket := newPair(t)
	command, body := []byte("*1\r\n$6\r\nsecret\r\n"), []byte("+hidden\r\n")
	note := Note{Shed: 200, Awaited: 300 * time.Millisecond, Node: 1 << 30, Zone: 7}
	packet, nonce := ticket.AppendRequest([]byte("before"), someStamp, note, command, UsualSize)
	packet = packet[len("before"):]
	if len(packet) != UsualSize || bytes.Contains(packet, []byte("secret")) {
		t.Fatalf("the request is %q", packet)
	}
	var request Request
	if err := k.OpenRequest(packet, &request); err != nil {
		t.Fatal(err)
	}
	if request.Nonce != nonce || request.Stamp != someStamp || request.Note != note || request.Login() != someLogin || !bytes.Equal(request.Command, command) {
		t.Fatalf("opened %+v", request)
	}

	packet = sealedReply(request.ReplyKey(), nonce, &Reply{Stamp: someStamp, Hints: someHints, Body: body}, len(packet))
	if to, ok := ReplyTo(packet); !ok || to != nonce || bytes.Contains(packet, []byte("hidden")) {
		t.Fatalf("the reply is %q", packet)
	}
	var reply Reply
	if !ticket.OpenReply(packet, &reply) || reply.Stamp != someStamp || reply.Hints != someHints || !bytes.Equal(reply.Body, body) {
		t.Fatalf("opened %+v", reply)
	}
}

func TestNoAlteredBitOpens(t *testing.T) {
	k, ticket := newPair(t)
	request, nonce := ticket.AppendRequest(nil, someStamp, Note{}, []byte("PING\r\n"), 0)
	reply := sealedReply(&ticket.toClient, nonce, &Reply{Hints: someHints, Body: []byte("+PONG\r\n")}, UsualSize)
	for name, c := range map[string]struct {
		packet []byte
		opens  func([]byte) bool
	}{
		"request": {request, func(p []byte) bool { return k.OpenRequest(p, new(Request)) == nil }},
		"reply":   {reply, func(p []byte) bool { return ticket.OpenReply(p, new(Reply)) }},
	} {
		if !c.opens(bytes.Clone(c.packet)) {
			t.Fatalf("the %s does not open as it is", name)
		}
		for bit := range 8 * len(c.packet) {
			altered := bytes.Clone(c.packet)
			altered[bit/8] ^= 1 << (bit % 8)
			if c.opens(altered) || c.opens(bytes.Clone(c.packet[:bit/8])) {
				t.Fatalf("the %s opens though it is altered or cut at bit %d", name, bit)
			}
		}
	}
}

func TestAReplyOpensOnlyUnderItsOwnTicketAndDirection(t *testing.T) {
	k, ticket := newPair(t)
	for name, key := range map[string]*Key{"another ticket": &issue(t, k).toClient, "the request's key": &ticket.toNode} {
		if ticket.OpenReply(sealedReply(key, Nonce{}, &Reply{}, UsualSize), new(Reply)) {
			t.Errorf("a reply under %s opens", name)
		}
	}
}

func TestTicketsOutlastOneRotation(t *testing.T) {
	_, ticket := newPair(t)
	for _, c := range []struct {
		name    string
		keyring *Keyring
		retired bool
		err     error
	}{
		{"a node that is a rotation behind", keyring(t, Secret{0}, Secret{1}), false, nil},
		{"after one", keyring(t, Secret{2}, Secret{3}, Secret{1}), true, nil},
		{"after two", keyring(t, Secret{3}, Secret{4}, Secret{2}), false, ErrTicket},
		{"a node without keys", nil, false, ErrTicket},
	} {
		var r Request
		packet, nonce := ticket.AppendRequest(nil, someStamp, Note{}, nil, 0)
		if err := c.keyring.OpenRequest(packet, &r); !errors.Is(err, c.err) || r.Retired != c.retired || r.Nonce != nonce {
			t.Errorf("%s: %v, and retired is %v", c.name, err, r.Retired)
		}
	}
}

func TestNoReplyIsLongerThanItsRequest(t *testing.T) {
	_, ticket := newPair(t)
	for _, room := range []int{requestOverhead, UsualSize, MaxSize} {
		for size := range MaxSize + 10 {
			sent := Reply{Hints: []Hints{{}, fullHints}[size%2], Body: bytes.Repeat([]byte{'x'}, size)}
			packet := sealedReply(&ticket.toClient, Nonce{}, &sent, room)
			var got Reply
			if len(packet) > room || !ticket.OpenReply(packet, &got) {
				t.Fatalf("a body of %d bytes takes %d of %d", size, len(packet), room)
			}
			if got.Status == TooLong {
				sent.Hints = fullHints
				ticket.OpenReply(sealedReply(&ticket.toClient, Nonce{}, &sent, got.Needs), &got)
			}
			if got.Status != Answered || len(got.Body) != size {
				t.Fatalf("a body of %d bytes does not arrive in the room that it asked for: %+v", size, got)
			}
		}
		if probed := sealedReply(&ticket.toClient, Nonce{}, &Reply{Status: Probed}, room); len(probed) != room {
			t.Errorf("a probe of %d bytes is answered with %d", room, len(probed))
		}
	}
}

func TestEqualPacketsGetNewNonces(t *testing.T) {
	_, ticket := newPair(t)
	seen, sealer := map[Nonce]bool{}, new(Sealer)
	for range 100 {
		_, nonce := ticket.AppendRequest(nil, someStamp, Note{}, nil, 0)
		seen[nonce] = true
		replies := make([]Unsealed, 3)
		for i := range replies {
			replies[i].Packet = AppendReply(nil, &Nonce{}, &Reply{}, UsualSize)
		}
		sealer.Seal(replies)
		for _, reply := range replies {
			seen[Nonce(reply.Packet[replyNonceAt:])] = true
		}
	}
	if len(seen) != 400 {
		t.Errorf("400 packets have %d nonces", len(seen))
	}
}

func TestAFilterRefusesOtherRunsAndFarTimes(t *testing.T) {
	const now = time.Minute
	f := NewFilter(1 << 10)
	for i, c := range []struct {
		stamp Stamp
		want  Verdict
	}{
		{Stamp{}, Stale},
		{NewFilter(0).Stamp(now), Stale},
		{f.Stamp(now - MaxAge), Stale},
		{f.Stamp(now - MaxAge + time.Millisecond), Fresh},
		{f.Stamp(now + mostAhead), Fresh},
		{f.Stamp(now + mostAhead + time.Millisecond), Stale},
	} {
		if got := f.Take(&Request{Stamp: c.stamp}, now); got != c.want {
			t.Errorf("case %d: verdict %d, not %d", i, got, c.want)
		}
	}
}

// The filter is far too small, the clock jumps both ways, and several workers get the same packets.
func TestAFilterNeverTakesARequestTwice(t *testing.T) {
	f, random := NewFilter(4*64), rand.NewChaCha8([32]byte{1})
	requests := make([]Request, 20_000)
	for i := range requests {
		_, _ = random.Read(requests[i].Nonce[:])
		requests[i].Stamp = f.Stamp(time.Duration(i) * 100 * time.Microsecond)
	}
	taken := make([]atomic.Int32, len(requests))
	var workers sync.WaitGroup
	for worker := range uint64(4) {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(worker, 0))
			for latest := range requests {
				for _, i := range []int{latest, max(latest-random.IntN(60), 0)} {
					if f.Take(&requests[i], time.Duration(latest+random.IntN(500)-250)*100*time.Microsecond) == Fresh {
						taken[i].Add(1)
					}
				}
			}
		})
	}
	workers.Wait()
	once := 0
	for i := range taken {
		n := int(taken[i].Load())
		if once += n; n > 1 {
			t.Fatalf("request %d was taken %d times", i, n)
		}
	}
	if once < len(requests)/2 {
		t.Errorf("only %d requests were taken", once)
	}
}

func TestAFilterOfItsStatedSizeRefusesFewLateRequests(t *testing.T) {
	const perSecond, late = 100_000, 100 * time.Millisecond
	f, random, refused := NewFilter(9*perSecond), rand.NewChaCha8([32]byte{2}), 0
	for i := range 10 * perSecond {
		var r Request
		_, _ = random.Read(r.Nonce[:])
		now := time.Second + time.Duration(i)*time.Second/perSecond
		r.Stamp = f.Stamp(now - time.Duration(i%2)*late)
		if f.Take(&r, now) != Fresh {
			refused++
		}
	}
	if refused > 5 {
		t.Errorf("%d of 500,000 late requests were refused", refused)
	}
}

func TestRequestsThatAreStampedAheadPushNoOthersOut(t *testing.T) {
	f, random := NewFilter(64), rand.NewChaCha8([32]byte{3})
	take := func(stamp, now time.Duration) Verdict {
		r := Request{Stamp: f.Stamp(stamp)}
		_, _ = random.Read(r.Nonce[:])
		return f.Take(&r, now)
	}
	for now := time.Second; now < 2*time.Second; now += 10 * time.Millisecond {
		for range 10 {
			take(now+mostAhead, now)
		}
		if take(now, now) != Fresh {
			t.Fatalf("at %v, a request of that moment is refused", now)
		}
	}
}

func FuzzOpenRequest(f *testing.F) {
	k, ticket := newPair(f)
	command := []byte("PING\r\n")
	packet, _ := ticket.AppendRequest(nil, someStamp, Note{}, command, UsualSize)
	f.Add(packet)
	f.Fuzz(func(t *testing.T, packet []byte) {
		var r Request
		if k.OpenRequest(bytes.Clone(packet), &r) == nil && (r.Stamp != someStamp || !bytes.Equal(r.Command, command)) {
			t.Errorf("a request that nobody sealed opens: %+v", r)
		}
	})
}

// The text is fuzzed under a right seal too, since no random packet would pass that.
func FuzzOpenReply(f *testing.F) {
	_, ticket := newPair(f)
	f.Add(AppendReply(nil, &Nonce{}, &Reply{Hints: someHints, Body: []byte("+OK\r\n")}, UsualSize)[replyHead:])
	f.Add(AppendNotice(nil, &Nonce{}))
	f.Fuzz(func(t *testing.T, text []byte) {
		var r Reply
		if ReplyTo(text); ticket.OpenReply(bytes.Clone(text), &r) && r.Status != BadTicket {
			t.Errorf("a reply that nobody sealed opens: %+v", r)
		}
		packet := slices.Concat([]byte{kindReply}, make([]byte, 2*nonceSize), text, make([]byte, tagSize))
		new(Sealer).Seal([]Unsealed{{packet, ticket.toClient}})
		if ticket.OpenReply(packet, &r) && (r.Status >= statuses || !bytes.HasSuffix(text, r.Body)) {
			t.Errorf("%q opens as %+v", text, r)
		}
	})
}

// exchange is all that a node and a client do to one call's packets.
func exchange(t testing.TB) func() {
	k, ticket := newPair(t)
	command, body := bytes.Repeat([]byte{'c'}, 100), []byte("*3\r\n:1\r\n:1234\r\n:77\r\n")
	buffer, sealer, unsealed := make([]byte, MaxSize), new(Sealer), make([]Unsealed, 1)
	request, reply := new(Request), new(Reply)
	return func() {
		packet, _ := ticket.AppendRequest(buffer[:0], someStamp, Note{}, command, UsualSize)
		err := k.OpenRequest(packet, request)
		unsealed[0] = Unsealed{AppendReply(buffer[:0], &request.Nonce, &Reply{Body: body}, UsualSize), *request.ReplyKey()}
		sealer.Seal(unsealed)
		if err != nil || !ticket.OpenReply(unsealed[0].Packet, reply) {
			t.Fatal("a packet did not open")
		}
	}
}

func TestAnExchangeAllocatesNothing(t *testing.T) {
	if allocs := testing.AllocsPerRun(100, exchange(t)); allocs != 0 {
		t.Errorf("%v allocations", allocs)
	}
}

func TestOneRequestAndOneSealerServeManyTickets(t *testing.T) {
	k, _ := newPair(t)
	var request Request
	var sealer Sealer
	for range 3 {
		ticket := issue(t, k)
		packet, nonce := ticket.AppendRequest(nil, someStamp, Note{}, nil, 0)
		err := k.OpenRequest(packet, &request)
		packet = AppendReply(nil, &nonce, &Reply{}, UsualSize)
		if sealer.Seal([]Unsealed{{packet, *request.ReplyKey()}}); err != nil || !ticket.OpenReply(packet, new(Reply)) {
			t.Fatalf("a packet does not open: %v", err)
		}
	}
}

func BenchmarkExchange(b *testing.B) {
	run := exchange(b)
	b.ReportAllocs()
	for b.Loop() {
		run()
	}
}
