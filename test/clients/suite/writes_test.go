package suite

import (
	"crypto/sha1"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/lanes"
	"github.com/regrid/regrid/test/clients/proxy"
)

// This file has the cases on ids, doubt, order, refusals and time.

var (
	pass      = proxy.Action{}
	cutBefore = proxy.Action{CutBefore: true}
	cutAfter  = proxy.Action{CutAfter: true}
	deafen    = proxy.Action{Deafen: true}
)

func lostReply(s *scene) {
	s.open(request{})
	for _, fault := range []proxy.Action{cutBefore, cutAfter, deafen} {
		s.inTurn(pass, fault)
		s.want(s.send(s.add()), "ok")
	}
	s.wantValue("3")
}

func refusals(s *scene) {
	s.open(request{})
	ranUnknown := proxy.Action{Edit: func(string) string { return "-UNKNOWN in other words\r\n" }}
	s.inTurn(pass, proxy.Refuse("TRYAGAIN busy"), proxy.Refuse(down), ranUnknown, proxy.Refuse(down))
	s.want(s.send(s.add()), "ok")
	s.wantValue("1")
	if ids := locked(s, func() []string { return slices.Clone(s.ids) }); s.kind != goClient && ids[0] == ids[1] {
		s.Errorf("the id of a refused write was left to age: %v", ids)
	}
}

func fence(s *scene) {
	s.open(request{})
	later := time.Now().Add(5 * time.Second).UnixMicro()
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if s.isWrite(command) && timeOf(command[1]) <= later {
			return proxy.Refuse(fmt.Sprint("NOTAPPLIED in other words ", later))
		}
		return pass
	})
	s.want(s.send(s.add()), "ok")
	times := locked(s, func() []string { return slices.Clone(s.ids) })
	if times = slices.Compact(times); len(times) > 2 {
		s.Errorf("the second id did not pass the fence: %v", times)
	}
}

func timeOf(id string) int64 {
	micros, _, _ := strings.Cut(id[strings.LastIndexAny(id, "@:")+1:], ">")
	return number(micros)
}

func laneOf(id string) string { return id[:strings.LastIndexAny(id, "@:")] }

func ownError(s *scene) {
	s.open(request{})
	_, err := s.direct.Set(s.Context(), s.key, []byte("text"))
	must(s.T, err)
	for _, fault := range []proxy.Action{pass, cutAfter} {
		s.inTurn(pass, fault)
		results := s.next(s.start(request{Op: "send", Commands: [][]string{s.add()}}))
		if s.want(results, "refused"); !strings.Contains(results[0].Error, "not an integer") {
			s.Errorf("got %+v", results)
		}
	}
}

func barredInDoubt(s *scene) {
	s.open(request{})
	for i, refusal := range []string{"NOSCRIPT no", "OOM no", "ERR in other words (IDAHEAD)"} {
		s.inTurn(proxy.Refuse(refusal), cutAfter)
		results := s.send(s.add())
		// A hedge may have got the refusal while the first attempt was still on its way.
		if s.want(results, "unknown|ok"); strings.Contains(results[0].Error, "NOSCRIPT") {
			s.Errorf("libraries would send the script again after %+v", results)
		}
		s.eventually("it has run once", func() bool {
			count, _ := s.direct.Number(s.Context(), s.key)
			return count == int64(i+1)
		})
	}
}

func unfamiliarError(s *scene) {
	s.open(request{})
	s.inTurn(pass, proxy.Action{Edit: func(string) string { return "-NOVEL words\r\n" }})
	s.want(s.send(s.add()), "ok|unknown")
	s.wantValue("1")
}

func outage(s *scene) {
	s.open(request{Timeout: brief.Milliseconds()})
	s.inTurn(proxy.Refuse(down))
	// If a refusal comes too late, the client cannot know that it was one.
	s.eventually("a write is refused", func() bool { return s.send(s.add())[0].class() == "refused" })
	s.wantValue("")
}

// unknownAfter has a write end in an outage that follows the fault.
func (s *scene) unknownAfter(fault proxy.Action, refusal string) (id string) {
	s.open(request{Timeout: brief.Milliseconds()})
	s.inTurn(proxy.Refuse(refusal), fault)
	results := s.send(s.add())
	s.want(results, "unknown")
	s.want(s.resolve(results[0].ID), "unknown")
	s.play(nil)
	return results[0].ID
}

// unknownRan gives the client no cause to replace its connection, which would rename its lanes anyway.
func unknownRan(s *scene) {
	id := s.unknownAfter(proxy.Action{Edit: func(string) string { return "-NOVEL words\r\n" }}, "TRYAGAIN busy")
	for range 3 {
		s.send(s.add())
	}
	s.want(s.settle(id), "ok")
}

func unknownNeverRuns(s *scene) {
	release, reply := make(chan struct{}), make(chan string, 1)
	id := s.unknownAfter(proxy.Action{Hold: release, Edit: func(r string) string { reply <- r; return r }}, down)
	s.want(s.settle(id), "not-run")
	close(release)
	<-reply
	s.wantValue("")
}

// In givenID the caller repeats a write that ran before it crashed.
func givenID(s *scene) {
	id := fmt.Sprint("given:", time.Now().UnixMicro())
	_, err := s.direct.Add(s.Context(), s.key, 1, client.WithID(id))
	must(s.T, err)
	s.open(request{Timeout: brief.Milliseconds()})
	s.inTurn(proxy.Refuse(down))
	s.want(s.next(s.start(request{Op: "send", Commands: [][]string{append([]string{"ONCE", id}, s.add()...)}})), "unknown")
}

// In givenIDUnconnected the library has to connect for each repeat. The nodes refuse its login, any greeting, and then the connection itself.
func givenIDUnconnected(s *scene) {
	s.requirePassword("old")
	s.open(request{Timeout: brief.Milliseconds(), Password: "old", Hasty: true})
	write := s.given(0, s.add())
	s.eventually("it runs", func() bool { return s.next(s.start(request{Op: "send", Commands: [][]string{write}}))[0].Error == "" })
	for _, outage := range []func(){
		func() { s.requirePassword("new") },
		func() { s.play(func(*proxy.Conn, proxy.Command) proxy.Action { return proxy.Refuse("ERR " + down) }) },
		func() {
			for _, p := range s.proxies {
				p.Close()
			}
		},
	} {
		outage()
		for _, repeat := range []request{
			{Op: "send", Commands: [][]string{write}}, {Op: "send", Commands: [][]string{s.get(), write}}, {Op: "resolve", ID: write[1]},
		} {
			s.cutAll()
			s.next(s.start(request{Op: "disconnect"}))
			if got := s.next(s.start(repeat)); got[len(got)-1].ID != write[1] {
				s.Errorf("%s of %d commands got %+v", repeat.Op, len(repeat.Commands), got)
			}
		}
	}
	s.wantValue("1")
}

func givenIDBarred(s *scene) {
	s.open(request{})
	write := s.given(0, s.add())
	for _, code := range []string{"IDEXPIRED", "NOSCRIPT", "OOM"} {
		s.inTurn(proxy.Refuse(code + " no"))
		if got := s.next(s.start(request{Op: "send", Commands: [][]string{write}}))[0]; got.ID != write[1] {
			s.Errorf("after %s it got %+v", code, got)
		}
	}
	s.play(nil)
	s.do(request{Op: "send", Commands: [][]string{write}})
}

// In failureIsFinal a node of an earlier release refuses a command, of which an earlier attempt is still on its way.
func failureIsFinal(s *scene) {
	s.open(request{})
	write := s.given(0, s.add())
	s.inTurn(pass, proxy.Refuse("ERR syntax error"))
	s.want(s.next(s.start(request{Op: "send", Commands: [][]string{write}})), "refused")
	if _, err := s.direct.Add(s.Context(), s.key, 1, client.WithID(write[1])); err == nil {
		s.Error("the write ran after it was reported as failed")
	}
}

// In givenIDComesBack an error that named any other id would have its write resolved as one that never ran.
func givenIDComesBack(s *scene) {
	s.open(request{})
	s.inTurn(proxy.Refuse("OOM no"))
	for _, lane := range []string{"zürich", "o'hare \"3\" (a+b)", "CORP\\till\r\n", "100%41"} {
		id := fmt.Sprint(lane, ":", time.Now().UnixMicro())
		if got := s.next(s.start(request{Op: "send", Commands: [][]string{append([]string{"ONCE", id}, s.add()...)}}))[0]; got.ID != id {
			s.Errorf("%q got %+v", id, got)
		}
	}
}

// In givenIDScript no node has a script that is named by its digest.
func givenIDScript(s *scene) {
	s.open(request{})
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if s.isWrite(command) && command[2:].Is("EVALSHA") {
			return proxy.Refuse("NOSCRIPT no")
		}
		return pass
	})
	source := "return redis.call('INCR', KEYS[1]) -- " + s.key
	s.do(request{Op: "send", Commands: [][]string{s.given(0, []string{"EVAL", source, "1", s.key})}})
	s.do(request{Op: "send", Commands: [][]string{s.given(1, []string{"EVALSHA", fmt.Sprintf("%x", sha1.Sum([]byte(source))), "1", s.key})}})
	s.wantValue("2")
}

func scriptErrorResolved(s *scene) {
	id := fmt.Sprint("given:", time.Now().UnixMicro())
	if _, err := s.direct.Eval(s.Context(), "return redis.error_reply('SOLDOUT today')", s.key, nil, client.WithID(id)); err == nil {
		s.Fatal("the script did not fail")
	}
	s.open(request{})
	s.want(s.next(s.start(request{Op: "resolve", ID: id})), "refused|not-run")
}

func newLanes(s *scene) {
	s.open(request{})
	lastLane := func() string {
		s.want(s.send(s.add()), "ok")
		return locked(s, func() string { return laneOf(s.ids[len(s.ids)-1]) })
	}
	first := lastLane()
	if !strings.HasPrefix(first, lanes.Prefix) {
		s.Errorf("the lane %s does not declare that it acknowledges", first)
	}
	s.cutAll()
	s.want(s.send(s.get()), "ok")
	if lastLane() == first {
		s.Errorf("the lane %s outlived its connection", first)
	}
}

func (s *scene) cutAll() {
	for _, p := range s.proxies {
		p.CutAll()
	}
}

func overtaken(s *scene) {
	s.open(request{})
	busy := proxy.Refuse("TRYAGAIN busy")
	lostRefusal := busy
	lostRefusal.Deafen = true
	for i, faults := range [][]proxy.Action{{busy, pass}, {lostRefusal, cutAfter}} {
		s.inTurn(pass, faults...)
		s.want(s.send(s.set(10*i+1), s.set(10*i+2)), "refused|ok", "ok")
		s.wantValue(fmt.Sprint(10*i + 2))
	}
}

// In lateAttempt both writes wait in a frozen node. Elsewhere the first is refused, and that node
// wakes once the second has run.
func lateAttempt(s *scene) {
	s.open(request{})
	release, arrived := make(chan struct{}), make(chan struct{})
	wake := func(reply string) string {
		close(release)
		<-arrived
		return reply
	}
	late := proxy.Action{Hold: release, Edit: func(reply string) string { close(arrived); return reply }}
	s.inTurn(pass, late, proxy.Refuse("TRYAGAIN busy"), proxy.Action{Edit: wake})
	s.want(s.send(s.set(1), s.set(2)), "refused|ok", "ok")
	s.wantValue("2")
}

func readsInPlace(s *scene) {
	s.open(request{})
	for _, faults := range [][]proxy.Action{{deafen}, {pass, cutAfter}, {cutBefore}} {
		s.inTurn(pass, faults...)
		s.want(s.send(s.get(), s.add(), s.get()), "ok", "ok", "ok")
		s.inTurn(pass, faults...)
		s.want(s.send(s.get(), s.add(), s.get(), s.add()), "ok", "ok", "ok", "ok")
	}
	lost := false
	s.play(func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
		if command.Is("REG.GET") && !lost {
			a.Deafen, lost = true, true
		}
		return a
	})
	s.want(s.send(s.get(), s.add()), "ok", "ok")
	s.inTurn(pass, proxy.Refuse("TRYAGAIN busy"))
	s.want(s.send(s.add(), s.get()), "ok", "ok")
}

// In largeReads an id on a read would have the register store and replicate its reply.
func largeReads(s *scene) {
	s.open(request{})
	transactions := 0
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if command.Is("MULTI") {
			transactions++
		}
		return pass
	})
	s.write(strings.Repeat("x", 4<<10))
	patch := []string{"REG.PATCH", s.key, "0", "y"}
	s.want(s.next(s.start(request{Op: "send", Commands: [][]string{s.get(), patch, s.get(), s.get(), patch}})), "ok", "ok", "ok", "ok", "ok")
	s.mu.Lock()
	defer s.mu.Unlock()
	if transactions > 0 {
		s.Errorf("%d reads got an id", transactions)
	}
}

// In replacedDocument each read and write would otherwise take round trips of their own, and hold up all who share the connection.
func replacedDocument(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	document := func(n int) string { return fmt.Sprintf("%2048d", n) }
	s.writeTo(document(0), s.key)
	var commands [][]string
	var want []string
	for n := range 25 {
		commands, want = append(commands, []string{"GET", s.key}, []string{"GETSET", s.key, document(n + 1)}), append(want, document(n), document(n))
	}
	saved := 0
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if command.Is("ONCE") && command[2:].Is("EXEC") {
			if saved++; saved == 2 {
				return cutAfter
			}
		}
		return pass
	})
	if got := s.values(commands...); got != fmt.Sprint(want) {
		s.Errorf("the reads and writes found %v", strings.Fields(got))
	}
	if locked(s, func() int { return saved }) == 0 {
		s.Error("no read got an id")
	}
}

func closedUnderWay(s *scene) {
	s.open(request{})
	closed, closing, class := make(chan struct{}), "disconnect", "ok"
	if strings.HasPrefix(s.kind, "agent") { // go-redis has no such call. The agent gives up the commands of a client that has hung up.
		closing, class = "hang-up", "ok|unknown"
	}
	s.inTurn(pass, proxy.Action{Edit: func(reply string) string {
		defer close(closed)
		<-s.start(request{Op: closing})
		return reply
	}})
	results := s.send(s.add(), s.add())
	s.want(results, class, class)
	<-closed
	for i, r := range results {
		if r.ID != "" {
			results[i] = s.settle(r.ID)[0]
		}
	}
	s.want(results, "ok", "ok|not-run") // The proxy has held the second back, so its resolving may come first.
	s.want(s.send(s.add()), "ok")
	s.wantValue(map[string]string{"ok": "3", "not-run": "2"}[results[1].class()])
}

func slowNetwork(s *scene) {
	s.open(request{})
	for _, p := range s.proxies {
		p.Delay(2 * time.Second)
	}
	s.want(s.send(s.add()), "ok")
	s.want(s.send(s.add()), "ok")
}

func slowStart(s *scene) {
	for _, p := range s.proxies {
		p.Delay(400 * time.Millisecond)
	}
	s.open(request{})
	s.want(s.send(s.add()), "ok")
}

func slowKey(s *scene) {
	s.open(request{Timeout: patience.Milliseconds()})
	s.inTurn(proxy.Action{Edit: func(reply string) string { time.Sleep(2100 * time.Millisecond); return reply }})
	s.want(s.send(s.add()), "ok")
}

func storm(s *scene) {
	const callers, rounds = 3, 12
	s.open(request{})
	random := rand.New(rand.NewPCG(1, 2))
	faults := []proxy.Action{
		cutBefore, cutAfter, proxy.Refuse("TRYAGAIN busy"), proxy.Refuse(down),
		{Edit: func(reply string) string { time.Sleep(150 * time.Millisecond); return reply }},
	}
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if i := random.IntN(8 * len(faults)); i < len(faults) && (s.isWrite(command) || command.Is("REG.RESOLVE")) {
			return faults[i]
		}
		return pass
	})
	var group sync.WaitGroup
	for caller := range callers {
		group.Go(func() {
			for round := range rounds {
				s.send(s.get(), s.set(1000*(1+caller*rounds+round)), s.add(), s.get())
				s.want(s.send(s.add()), "ok|refused")
			}
		})
	}
	group.Wait()
}

var lastNumber = regexp.MustCompile(`\d+\r\n$`)

// wrongClock moves the cluster's time as the client sees it, and leaves it no node's own to go by.
func wrongClock(s *scene) {
	s.open(request{})
	s.want(s.send(s.add()), "ok")
	for _, ahead := range []time.Duration{time.Hour, 0} {
		s.play(func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
			switch {
			case command.Is("TIME"):
				return proxy.Refuse("ERR this node's clock is wrong")
			case command.Is("REG.FLOOR"):
				a.Edit = func(reply string) string {
					millis := number(strings.TrimSpace(lastNumber.FindString(reply)))
					return lastNumber.ReplaceAllString(reply, fmt.Sprint(millis-ahead.Milliseconds(), "\r\n"))
				}
			case s.isWrite(command) && timeOf(command[1])+ahead.Microseconds() < time.Now().Add(-time.Minute).UnixMicro():
				return proxy.Refuse("IDEXPIRED too old")
			case s.isWrite(command):
				a.Send = slices.Clone(command)
				a.Send[1] = fmt.Sprint(laneOf(command[1]), ahead, "@", timeOf(command[1])+ahead.Microseconds())
			}
			return a
		})
		s.want(s.send(s.add()), "ok")
		s.want(s.send(s.add()), "ok")
	}
}
