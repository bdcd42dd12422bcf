package suite

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/regrid/regrid/test/clients/proxy"
)

// This file has the cases in which a pipeline could delete what it has failed to read.
// The first pair of each shows a package that the reads are small, so the trouble is for the second.

const allTaken = "[1 1 2 1 3 1]"

// takeItems fills a hash, and reads and deletes each field while a script plays.
func (s *scene) takeItems(script proxy.Script) string {
	s.play(nil)
	s.wantValues("[3]", []string{"HSET", s.key, "a", "1", "b", "2", "c", "3"})
	s.play(script)
	var commands [][]string
	for _, field := range []string{"a", "b", "c"} {
		commands = append(commands, []string{"HGET", s.key, field}, []string{"HDEL", s.key, field})
	}
	return s.values(commands...)
}

func (s *scene) wantAllTaken(script proxy.Script) {
	if got := s.takeItems(script); got != allTaken {
		s.Errorf("got %s, want %s", got, allTaken)
	}
}

// secondRead finds the command that makes a node run the read of field b: that read, or the EXEC behind it.
// It goes by connection, since a client may have several.
type secondRead struct {
	inMulti, queued map[*proxy.Conn]bool
}

func newSecondRead() *secondRead {
	return &secondRead{inMulti: map[*proxy.Conn]bool{}, queued: map[*proxy.Conn]bool{}}
}

func (r *secondRead) runsAt(c *proxy.Conn, command proxy.Command) (runs bool) {
	switch {
	case command.Is("MULTI"):
		r.inMulti[c] = true
	case command.Is("HGET") && command[2] == "b":
		r.queued[c] = r.inMulti[c]
		runs = !r.inMulti[c]
	case command.Is("ONCE") && command[2:].Is("EXEC"):
		runs = r.queued[c]
		r.inMulti[c], r.queued[c] = false, false
	}
	return runs
}

func readsAtARate(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	for _, refusal := range []string{"TRYAGAIN this user is over its rate", down} {
		read, refusals := newSecondRead(), 2
		s.wantAllTaken(func(c *proxy.Conn, command proxy.Command) proxy.Action {
			if !read.runsAt(c, command) || refusals == 0 {
				return pass
			}
			refusals--
			return proxy.Refuse(refusal)
		})
	}
}

func readLostAtALimit(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	read, lost := newSecondRead(), false
	s.wantAllTaken(func(c *proxy.Conn, command proxy.Command) (a proxy.Action) {
		if !read.runsAt(c, command) {
			return pass
		}
		if s.isWrite(command) {
			a = proxy.Refuse("OOM no room")
		}
		a.Deafen, lost = !lost, true
		return a
	})
}

func readGivenUp(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	read, id := newSecondRead(), ""
	got := s.takeItems(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		switch {
		case read.runsAt(c, command) && s.isWrite(command) && id == "":
			id, _, _ = strings.Cut(command[1], ">")
			return cutBefore
		case command.Is("REG.RESOLVE", s.key, id):
			return proxy.Refuse("OOM no room")
		}
		return pass
	})
	if !strings.HasPrefix(got, "[1 1 unknown refused ") {
		s.Errorf("got %s", got)
	}
	s.wantValues("[2]", []string{"HGET", s.key, "b"})
}

// In readOutlasted a read with an id has run, and so has the delete behind it. Only its receipt still has its reply.
func readOutlasted(s *scene) {
	s.open(request{Timeout: brief.Milliseconds()})
	s.writeTo("5", s.key)
	outage := false
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		switch {
		case outage && s.concernsKey(command):
			return proxy.Refuse("ERR " + down)
		case s.isWrite(command) && slices.Contains(command, "SET"):
			return proxy.Action{Deafen: true}
		case s.isWrite(command) && slices.Contains(command, "DEL"):
			outage = true
			return proxy.Action{CutAfter: true}
		}
		return pass
	})
	read := []string{"GET", s.key}
	results := s.next(s.start(request{Op: "send", Commands: [][]string{read, {"SET", s.key, "678"}, read, {"DEL", s.key}}}))
	s.want(results, "ok", "unknown", "unknown", "unknown")
	s.play(func(*proxy.Conn, proxy.Command) proxy.Action { return pass })
	var got result
	s.eventually("the read is settled", func() bool {
		got = s.next(s.start(request{Op: "resolve", ID: results[2].ID}))[0]
		return got.ID == ""
	})
	if fmt.Sprint(got.Value) != "[678]" {
		s.Errorf("the read's id gives %+v", got)
	}
	s.wantValue("")
}

func readInAnotherBatch(s *scene) {
	if s.kind == goClient && !*inBatches {
		s.Skip("these would be calls of their own")
	}
	opening := request{Timeout: brief.Milliseconds()}
	if strings.HasPrefix(s.kind, "go-redis") {
		opening.Timeout = -1 // none, so that each batch has the package's own
	}
	s.open(opening)
	s.writeTo("5", s.key)
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if command.Is("GET", s.key) {
			return proxy.Refuse("TRYAGAIN busy")
		}
		return pass
	})
	filler := []string{"SET", "{" + s.key + "}+", strings.Repeat("x", 128<<10)}
	s.values([]string{"GET", s.key}, filler, []string{"DEL", s.key})
	s.wantValue("5")
}

func readsWithoutChains(s *scene) {
	withoutChains := func(release, refusal string) proxy.Script {
		return func(_ *proxy.Conn, command proxy.Command) (a proxy.Action) {
			if command.Is("CLIENT", "CAPA", "keywise", "release") {
				a.Edit = func(string) string { return ":" + release + "\r\n" }
			} else if s.isWrite(command) && strings.Contains(command[1], ">") {
				a = proxy.Refuse(refusal)
			}
			return a
		}
	}
	s.open(request{Timeout: enough.Milliseconds()})
	s.wantAllTaken(withoutChains("8", "TRYAGAIN chained ids do not work yet"))

	old, cut := withoutChains("7", "ERR invalid operation id"), false
	s.wantAllTaken(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		if !cut && s.concernsKey(command) { // The client must connect anew to meet the old node.
			cut = true
			s.cutAll()
			return cutBefore
		}
		return old(c, command)
	})
}

const peek = "return redis.call('HGET', KEYS[1], ARGV[1])"

// refusing turns away the first so many commands that end in those words.
func refusing(times int, words ...string) proxy.Script {
	return func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if times == 0 || len(command) < len(words) || !command[len(command)-len(words):].Is(words...) {
			return pass
		}
		times--
		return proxy.Refuse("TRYAGAIN this user is over its rate")
	}
}

func writesThatTell(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	s.writeTo("5", s.key)
	s.play(refusing(2, "PERSIST"))
	s.wantValues("[5 1]", []string{"GETEX", s.key, "PERSIST"}, []string{"DEL", s.key})

	peekAt := func(field string) []string { return []string{"EVAL", peek, "1", s.key, field} }
	s.wantValues("[2]", []string{"HSET", s.key, "a", "1", "b", "2"})
	s.play(refusing(1, "1", s.key, "a"))
	s.wantValues("[1 2 1 1]", peekAt("a"), peekAt("b"), []string{"HDEL", s.key, "a"}, []string{"HDEL", s.key, "b"})
}

func transactionThatTells(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	s.writeTo("5", s.key)
	s.play(refusing(2, "EXEC"))
	s.wantValues("[OK QUEUED QUEUED [5 0] 1]",
		[]string{"MULTI"}, []string{"GET", s.key}, []string{"PERSIST", s.key}, []string{"EXEC"}, []string{"DEL", s.key})
}

func tellerGivenUp(s *scene) {
	if s.kind == goClient && !*inBatches {
		s.Skip("these would be calls of their own")
	}
	s.open(request{Timeout: enough.Milliseconds()})
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if s.isWrite(command) && command[2:].Is("GETEX") {
			return proxy.Refuse("OOM no room")
		}
		return pass
	})
	for _, between := range []int{1, 128 << 10} { // The second ends a batch.
		s.writeTo("5", s.key)
		filler := []string{"SET", "{" + s.key + "}+", strings.Repeat("x", between)}
		s.values([]string{"GETEX", s.key, "PERSIST"}, filler, []string{"DEL", s.key})
		s.wantValue("5")
	}
}

// In tellersGoTogether the ids of one round trip have one date.
func tellersGoTogether(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	dates := map[int64]bool{}
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if s.isWrite(command) {
			dates[timeOf(command[1])] = true
		}
		return pass
	})
	var commands [][]string
	for range 50 {
		commands = append(commands, []string{"EVAL", "return redis.error_reply('ERR no permit')", "1", s.key}, []string{"ZREM", s.key, "a"})
	}
	if got := s.values(commands...); strings.Count(got, " 0") != 50 {
		s.Errorf("got %s", got)
	}
	if trips := locked(s, func() int { return len(dates) }); trips > 10 {
		s.Errorf("50 pairs took %d round trips", trips)
	}
}

func chainOfTwoKeys(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if s.isWrite(command) && strings.Contains(command[1], ">") {
			return proxy.Refuse("TRYAGAIN chained ids do not work yet")
		}
		return pass
	})
	first, second := "{"+s.key+"}1", "{"+s.key+"}2"
	turn := [][]string{{"STRLEN", first}, {"DEL", first, second}, {"APPEND", second, "x"}}
	s.wantValues("[0 0 1 0 1 1 0 1 1]", slices.Repeat(turn, 3)...)
}

const peekOrTake = "return redis.call(ARGV[1], KEYS[1], ARGV[2])"

func (s *scene) byScript(verb, field string) []string {
	return []string{"EVAL", peekOrTake, "1", s.key, verb, field}
}

func oneScriptPeeksAndDeletes(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	s.wantValues("[2]", []string{"HSET", s.key, "a", "1", "b", "2"})
	s.play(refusing(2, "HGET", "a"))
	s.wantValues("[1 1]", s.byScript("HGET", "a"), s.byScript("HDEL", "a"))
	if s.kind == goClient && !*inBatches {
		return // These would be calls of their own.
	}
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if s.isWrite(command) && slices.Contains(command, "HGET") {
			return proxy.Refuse("OOM no room")
		}
		return pass
	})
	s.values(s.byScript("HGET", "b"), s.byScript("HDEL", "b"))
	s.play(nil)
	s.wantValues("[2]", []string{"HGET", s.key, "b"})
}

func likeTransactions(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	s.wantValues("[2]", []string{"HSET", s.key, "a", "1", "b", "2"})
	s.play(refusing(1, "EXEC"))
	turn := func(read, deleted string) [][]string {
		return [][]string{{"MULTI"}, {"HGET", s.key, read}, {"HDEL", s.key, deleted}, {"EXEC"}}
	}
	s.wantValues("[OK QUEUED QUEUED [1 0] OK QUEUED QUEUED [2 1]]", slices.Concat(turn("a", "none"), turn("b", "a"))...)
}

// In chainsResume the ids of one round trip have one date.
func chainsResume(s *scene) {
	const riders = 200
	s.open(request{Timeout: enough.Milliseconds()})
	dates, refuse := map[int64]bool{}, refusing(1, "SADD", "5")
	s.play(func(c *proxy.Conn, command proxy.Command) proxy.Action {
		if s.isWrite(command) {
			dates[timeOf(command[1])] = true
		}
		return refuse(c, command)
	})
	var commands [][]string
	for rider := range riders {
		commands = append(commands, s.byScript("SADD", strconv.Itoa(rider)))
	}
	s.wantValues("["+strings.Repeat("1 ", riders-1)+"1]", commands...)
	if trips := locked(s, func() int { return len(dates) }); trips > 30 {
		s.Errorf("%d calls took %d round trips", riders, trips)
	}
}

// A library loads a script only for a call that gets NOSCRIPT.
func scriptMissingForAll(s *scene) {
	if s.kind == goClient {
		s.Skip("it sends each script's text")
	}
	s.open(request{Timeout: enough.Milliseconds()})
	sent := map[string]bool{}
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		sent[command[len(command)-1]] = true
		return pass
	})
	missing := func(rider string) []string { return []string{"EVALSHA", strings.Repeat("0", 40), "1", s.key, rider} }
	s.values(missing("first"), []string{"SET", "{" + s.key + "}+", strings.Repeat("x", 128<<10)}, missing("second"))
	if !locked(s, func() bool { return sent["second"] }) {
		s.Error("the second call was stopped")
	}
}

func tooLargeToTell(s *scene) {
	if s.kind == goClient && !*inBatches {
		s.Skip("these would be calls of their own")
	}
	s.open(request{Timeout: enough.Milliseconds()})
	for length := range 4 {
		s.wantValues("["+strconv.Itoa(length+1)+"]", []string{"RPUSH", s.key, strings.Repeat("x", 400<<10)})
	}
	manyKeys := []string{"MGET", s.key}
	for i := range 1100 {
		manyKeys = append(manyKeys, "{"+s.key+"}"+strconv.Itoa(i))
	}
	filler := []string{"SET", s.key + "+", strings.Repeat("x", 128<<10)}
	for _, tell := range [][]string{
		{"LRANGE", s.key, "0", "-1"},
		manyKeys,
		{"LPOP", s.key, "4"},
		{"EVAL", "while true do end", "1", s.key},
		{"EVALSHA_RO", strings.Repeat("1", 40), "1", s.key},
	} {
		for _, between := range [][][]string{nil, {filler}} { // which ends a batch
			s.values(slices.Concat([][]string{tell}, between, [][]string{{"DEL", s.key}})...)
			s.wantValues("[4]", []string{"LLEN", s.key})
		}
	}
}

// wantBarred sends a delete of the key behind some commands, in their batch and then in a later one.
func (s *scene) wantBarred(before []string, deletion ...string) {
	s.Helper()
	filler := []string{"SET", s.key + "+", strings.Repeat("x", 128<<10)}
	for _, between := range [][][]string{nil, {filler}} {
		s.writeTo("5", s.key)
		if got := s.values(slices.Concat([][]string{before}, between, [][]string{deletion})...); !strings.HasSuffix(got, " refused]") {
			s.Errorf("%v and %v got %s", before, deletion, got)
		}
		s.wantValue("5")
	}
}

func anyErrorBars(s *scene) {
	if s.kind == goClient && !*inBatches {
		s.Skip("these would be calls of their own")
	}
	s.open(request{Timeout: enough.Milliseconds()})
	for _, script := range []string{
		"return redis.call('SORT', KEYS[1])",
		"return redis.call('MGET', KEYS[1], 'of another slot')",
		"pcall(redis.pcall, 'SORT', KEYS[1]) return redis.error_reply('WHATEVER it has of its own')",
	} {
		s.wantBarred([]string{"EVAL", script, "1", s.key}, "DEL", s.key)
	}
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if command.Is("MGET") {
			return proxy.Refuse("ERR a reason that no client has heard of")
		}
		return proxy.Action{Edit: func(reply string) string { return strings.Replace(reply, " (ORDINARY)", "", 1) }} // as from release 8
	})
	s.wantBarred([]string{"MGET", s.key}, "DEL", s.key)
	s.wantBarred([]string{"EVAL", "return redis.error_reply('WHATEVER it has of its own')", "1", s.key}, "DEL", s.key)
}

// ordinaryErrors are commands that fail as they would in Valkey, with words that are on no list.
func (s *scene) ordinaryErrors() map[string][]string {
	return map[string][]string{
		"SOLDOUT":               {"EVAL", "return redis.error_reply('SOLDOUT')", "1", s.key},
		"of its own":            {"EVAL", "return redis.error_reply('WHATEVER it has of its own')", "1", s.key},
		"user_script:1: raised": {"EVAL", "error('raised')", "1", s.key},
		"must be positive":      {"LPOP", s.key, "-1"},
	}
}

func ordinaryErrorsBarNothing(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	for ending, failing := range s.ordinaryErrors() {
		s.writeTo("text", s.key)
		got := s.next(s.start(request{Op: "send", Commands: [][]string{failing, {"DEL", s.key}}, Unawaited: true}))
		if !strings.Contains(got[0].Error, ending) || strings.Contains(got[0].Error, "ORDINARY") || fmt.Sprint(got[1].Value) != "1" {
			s.Errorf("%v and a delete got %v", failing, got)
		}
	}
}

func ordinaryErrorsAbortNothing(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	all := s.ordinaryErrors()
	all["NOSCRIPT"] = []string{"EVALSHA", strings.Repeat("0", 40), "1", s.otherKey()}
	for _, failing := range all {
		s.writeTo("5", s.key)
		s.values([]string{"WATCH", s.key}, failing, []string{"MULTI"}, []string{"INCR", s.key}, []string{"EXEC"})
		s.wantValue("6")
	}
}

func errorsOfTheData(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	for _, failing := range [][]string{{"LLEN", s.key}, {"INCR", s.key}, {"RENAME", "{" + s.key + "}absent", s.key}} {
		s.writeTo("text", s.key)
		s.wantValues("[refused 1]", failing, []string{"DEL", s.key})
	}
}

func renameOntoUnread(s *scene) {
	if s.kind == goClient && !*inBatches {
		s.Skip("these would be calls of their own")
	}
	s.open(request{Timeout: enough.Milliseconds()})
	aside, fresh := "{"+s.key+"}aside", "{"+s.key+"}fresh"
	s.writeTo("6", fresh)
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		if s.isWrite(command) && slices.Contains(command, aside) {
			return proxy.Refuse("OOM no room")
		}
		return pass
	})
	s.wantBarred([]string{"RENAME", s.key, aside}, "RENAME", fresh, s.key)
}

func unknownRead(s *scene) {
	if s.kind == goClient && !*inBatches {
		s.Skip("these would be calls of their own")
	}
	s.open(request{Timeout: enough.Milliseconds()})
	s.wantBarred([]string{"DUMPALL", s.key}, "DEL", s.key)
}

func flushBehindUnread(s *scene) {
	s.open(request{Timeout: enough.Milliseconds()})
	s.play(func(_ *proxy.Conn, command proxy.Command) proxy.Action {
		switch {
		case command.Is("MGET"):
			return proxy.Refuse("OOM no room")
		case command.Is("FLUSHALL"):
			return proxy.Action{Answer: "+OK\r\n"}
		}
		return pass
	})
	s.wantBarred([]string{"MGET", s.key}, "FLUSHALL")
}
