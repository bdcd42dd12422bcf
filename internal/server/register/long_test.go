package register

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/channel"
)

// dawdle takes more steps than one of the owner's has.
const dawdle = " for _ = 1, 300000 do end "

// slidingLog drops the entries up to ARGV[1], and counts their permits.
const slidingLog = `local freed = 0
for _, entry in ipairs(redis.call('ZRANGEBYSCORE', KEYS[1], 0, ARGV[1])) do freed = freed + tonumber(entry:match('%d+$')) end
return {freed, redis.call('ZREMRANGEBYSCORE', KEYS[1], 0, ARGV[1]), redis.call('ZCARD', KEYS[1])}`

// logEntries returns a command that adds 10,000 to such a log.
func logEntries(key string, first int) []string {
	add := []string{"ZADD", key}
	for i := first; i < first+10_000; i++ {
		add = append(add, strconv.Itoa(i), fmt.Sprintf("request-%d/%d", i, i%3))
	}
	return add
}

func TestLongScriptsAgainstValkey(t *testing.T) {
	v, g := startValkey(t), newTagged(t)
	both := func(words ...string) {
		t.Helper()
		if got, want := g.reply(false, words...).String(), v.reply(withTag(words)...).String(); got != want {
			t.Fatalf("%.80q gives %.200s, and Valkey %.200s", words, got, want)
		}
		g.endRound(func(*owner) {})
	}
	for first := 0; first < 100_000; first += 10_000 {
		both(logEntries("#log", first)...)
	}
	both("EVAL", slidingLog, "1", "#log", "20000")
	both("EVAL", "for _, m in ipairs(redis.call('ZRANGE', KEYS[1], 0, 2999)) do redis.call('ZREM', KEYS[1], m) end return redis.call('ZCARD', KEYS[1])", "1", "#log")
	both("EVAL", slidingLog, "1", "#log", "100000")
	both("EVAL", "for i = 1, 9000 do redis.call('INCR', KEYS[1 + i % 2]) end return redis.call('MGET', unpack(KEYS))", "2", "#a", "#b")
}

// inSteps applies an operation with a long script, as an owner does. It calls between after each step that leaves it unfinished.
func (o *owner) inSteps(encoded []byte, between func(step int)) string {
	var long *Long
	for step := 0; ; step++ {
		o.open()
		o.seal() // an expiry
		o.open()
		o.register.Resume(long)
		reply := o.register.Apply(encoded, nil)
		o.register.Resume(nil)
		if work := o.register.TakeWork(0); step > 0 && work > 2*time.Millisecond {
			o.tb.Fatalf("step %d takes %v", step, work)
		}
		if !o.register.Unfinished() {
			o.seal()
			return o.render(reply)
		}
		if o.register.Changed() {
			o.tb.Fatalf("step %d leaves a change", step)
		}
		if long == nil {
			long = new(Long)
			o.tb.Cleanup(long.Stop)
		}
		o.pass(time.Millisecond)
		between(step)
	}
}

func TestALongScriptTakesEffectAtOneMoment(t *testing.T) {
	const doubling = "local n = redis.call('GET', KEYS[1]) or 1" + dawdle + "return redis.call('SET', KEYS[1], 2 * n, 'GET')"
	for meanwhile, want := range map[string]string{"GET k": `"10"`, "SET k 7": `"14"`, "PEXPIRE k 1": `"2"`} {
		o := newOwner(t)
		o.do("SET", "k", "5")
		encoded := o.encode("ONCE", o.id("a"), "EVAL", doubling, "1", "k")
		first := o.inSteps(encoded, func(step int) {
			if step == 2 {
				o.do(strings.Fields(meanwhile)...)
			}
		})
		o.check("a repeat", o.inSteps(encoded, func(int) { t.Fatal("it runs again") }), first)
		o.check(meanwhile, o.do("GET", "k"), want)
	}
}

func TestTimeAndChanceStandStillForALongScript(t *testing.T) {
	o := newOwner(t)
	o.do(append([]string{"SADD", "k"}, strings.Split("abcdefghijklmnopqrstuvwxyz", "")...)...)
	joined, err := o.join([]string{"SPOP", "k", "9"}, []string{"EVAL", `local time, popped, left = redis.call('TIME')[2], redis.call('SPOP', KEYS[1], 9), redis.call('SMEMBERS', KEYS[1])` +
		dawdle + `return {time == redis.call('TIME')[2], redis.call('SREM', KEYS[1], unpack(popped)), redis.call('SREM', KEYS[1], unpack(left))}`, "1", "k"})
	if err != nil {
		t.Fatal(err)
	}
	got := o.inSteps(joined.Op, func(step int) {
		if step > 12 {
			t.Fatal("it starts over")
		}
	})
	if !strings.HasSuffix(got, " [1 0 8]]") {
		t.Error(got)
	}
}

func TestATimeToLiveStandsStillForALongScript(t *testing.T) {
	for first, want := range map[string]string{"": "[9000 9000]", "redis.call('PEXPIRE', KEYS[1], 500)": "[500 500]"} {
		o := newOwner(t)
		o.do("SET", "k", "v", "PX", "9001") // The first step is the one that it outgrows.
		source := first + " local before = redis.call('PTTL', KEYS[1])" + dawdle + "return {before, redis.call('PTTL', KEYS[1])}"
		o.check(first, o.inSteps(o.encode("EVAL", source, "1", "k"), func(int) {}), want)
	}
}

func TestAnExpiryThatALongScriptSetsCountsFromItsStart(t *testing.T) {
	const start = "local time = redis.call('TIME') local now = time[1] * 1000 + math.floor(time[2] / 1000) "
	const count = dawdle + "return {redis.call('INCR', KEYS[1]), redis.call('PEXPIRETIME', KEYS[1]) - now}"
	for _, set := range []string{
		"redis.call('SET', KEYS[1], 5, 'PXAT', now + ARGV[1])",
		"redis.call('SET', KEYS[1], 5, 'PX', ARGV[1])",
		"redis.call('SET', KEYS[1], 5) redis.call('PEXPIREAT', KEYS[1], now + ARGV[1])",
	} {
		for _, millis := range []int{2, 500} { // The first ends while the script runs.
			o, steps := newOwner(t), 0
			got := o.inSteps(o.encode("EVAL", start+set+count, "1", "k", fmt.Sprint(millis)), func(int) { steps++ })
			o.check(set, got, fmt.Sprintf("[6 %d]", millis))
			if left := millis - (steps - 1); left > 0 { // Its first step does not count.
				o.expect(fmt.Sprint("PTTL k -> ", left))
			} else {
				o.pass(time.Millisecond)
				o.expect("EXISTS k -> 0")
			}
		}
	}
}

func TestALongScriptHasBoundsToo(t *testing.T) {
	for source, want := range map[string]string{
		"while true do end":                                                 "time limit of 6000000 steps",
		"while true do redis.call('GET', KEYS[1]) end":                      "limit of 10000 commands",
		"while true do redis.call('INCRBYFLOAT', KEYS[1], 1) end":           "time limit of 900000 steps for commands that write",
		"local s = ('x'):rep(1e6) while true do local _ = s .. 'x' end":     "memory limit of 33554432 bytes",
		"local t while true do t = {t} end":                                 "memory limit",
		"local f while true do local g = f f = function() return g end end": "memory limit",
	} {
		o := newOwner(t)
		o.check(source, o.do("EVAL", "redis.call('SET', KEYS[1], 1) "+source, "1", "k"), "-ERR script exceeded its "+want)
		o.expect("EXISTS k -> 0")
	}
}

func reachOf(t *testing.T, rules string) acl.Reach {
	users, err := acl.Parse([]string{"user u on >secret +@all " + rules})
	if err != nil {
		t.Fatal(err)
	}
	return users[0].Reach()
}

func TestAScriptFindsKeysOfItsTagWithinItsRights(t *testing.T) {
	const try, denied = "EVAL redis.call('INCR',KEYS[1])return(redis.pcall(unpack(ARGV))) 1 #own:count ", " -> -NOPERM"
	g := newTagged(t)
	g.expect("MSET #shown 1 #hidden 2 -> OK", try+"SET #own:a 1 -> -ERR a script can use only")
	g.reach = reachOf(t, "~{t}own:* %R~{t}shown %W~{t}box ~x:* ~t")
	g.expect(try+"SET #own:a 1 -> OK", try+"COPY #shown #own:b -> 1", try+"SET #box 1 -> OK", try+"INCR x:{t} -> 1", try+"INCR t -> 1",
		try+"GET #hidden"+denied, try+"DEL #shown"+denied, try+"GET #box"+denied, try+"RENAME #shown #own:c"+denied, try+"MGET #own:a #hidden"+denied,
		try+"GET x:{u} -> -ERR a script can use only", "EXISTS #hidden; "+try+"GET #hidden"+denied,
		"EVAL redis.call('GET',ARGV[1])redis.call('DEL',ARGV[1]) 1 #own:a #shown"+denied,
		"EVAL_RO return(redis.call(unpack(ARGV))) 1 #own:a DEL #own:b -> -ERR Write commands",
		"EVAL redis.call('DEL',ARGV[1])error() 1 #own:a #own:b -> -ERR",
		"INCR #own:b; "+try+"INCR #own:b -> [2 3]", `MGET #own:count #own:b #shown -> ["6" "3" "1"]`)
	const many = "for i = 1, tonumber(ARGV[1]) do redis.call('SET', KEYS[1] .. i, i) end return redis.call('GET', KEYS[1] .. 1)"
	g.owner(nil).check("too many", g.reply(false, "EVAL", many, "1", "#own:", "1024").String(), "-"+op.TooManyKeys.Error())
	g.expect("EXISTS #own:1 -> 0")
	g.owner(nil).check("the most", g.reply(false, "EVAL", many, "1", "#own:", "1023").String(), `"1"`)
}

func TestAReplyThatShowsFoundKeysIsNotGivenToOneWhoMayOnlyReadTheNamed(t *testing.T) {
	g := newTagged(t)
	g.expect("SET #secret 7 -> OK")
	send := func(lane, user, rules, key string) string {
		p, err := g.owner(nil).parse(withTag([]string{"ONCE", lane + ":1799152840000000", "EVAL", "return redis.call('GET', ARGV[1])", "1", "#a", key})...)
		p.Op, g.reach = op.WithUser(p.Op, op.UserNamed(user), op.SeesNamed), reachOf(t, rules)
		return g.run(p, err, false).String()
	}
	got := []string{
		send("x", "ann", "~{t}*", "#secret"), send("x", "bob", "~{t}a", "#secret"), send("x", "ann", "~{t}* ~more", "#secret"), send("x", "cy", "~{t}*", "#secret"),
		send("y", "ann", "~{t}*", "#a"), send("y", "bob", "~{t}a", "#a"),
	}
	if want := []string{`"7"`, "-" + anothersID, `"7"`, `"7"`, "nil", "nil"}; !slices.Equal(got, want) {
		t.Errorf("%q", got)
	}
}

// BenchmarkSlidingLog has a limiter drop its old entries. It reports each figure's least, which leaves out what else the machine does.
func BenchmarkSlidingLog(b *testing.B) {
	for _, size := range []struct{ all, old int }{{40_000, 40_000}, {40_000, 20_000}, {100_000, 100_000}} {
		b.Run(fmt.Sprint(size.old, " of ", size.all), func(b *testing.B) {
			var least []time.Duration
			for b.Loop() {
				o := newOwner(b)
				for first := 0; first < size.all; first += 10_000 {
					o.do(logEntries("k", first)...)
				}
				var steps []time.Duration
				encoded, long := o.encode("EVAL", slidingLog, "1", "k", strconv.Itoa(size.old)), new(Long)
				for r := &o.register; len(steps) == 0 || r.Unfinished(); r.Resume(long) {
					began := time.Now()
					o.open()
					r.Apply(encoded, nil)
					steps = append(steps, time.Since(began))
				}
				if least == nil {
					least = steps
				}
				for i := range steps {
					least[i] = min(least[i], steps[i])
				}
			}
			var all time.Duration
			for _, took := range least {
				all += took
			}
			b.ReportMetric(float64(all), "ns/op")
			b.ReportMetric(float64(slices.Max(least)), "ns/longest-step")
			b.ReportMetric(float64(len(least)), "steps")
		})
	}
}

func TestALongScriptIsRefusedAnOverdueKey(t *testing.T) {
	for _, keys := range [][]string{{"2", "#rider", "#offer"}, {"1", "#rider"}} {
		g := onOneClock(t)
		g.reach = acl.Anyone.Reach()
		g.expect("SET #offer half EX 60 -> OK", "GET #rider -> nil")
		g.cutPower()
		g.pass(21 * time.Second)
		source := dawdle + "local offer = redis.call('GET', ARGV[1])" + dawdle + "return redis.call('SET', KEYS[1], offer)"
		g.owner(nil).check("the script", g.reply(false, slices.Concat([]string{"EVAL", source}, keys, []string{"#offer"})...).String(), "-"+overdueRefusal)
		g.expect("GET #rider -> nil")
	}
}

func TestAScriptIsStoppedBeforeItsChangesTakeMuchMemory(t *testing.T) {
	for _, write := range []string{"'SETBIT', key, 8000000, 1", "'SETRANGE', key, 1000000, 'x'"} {
		g := newTagged(t)
		g.reach = acl.Anyone.Reach()
		source := "for day = 1, 365 do local key = KEYS[1] .. day redis.pcall(" + write + ") end"
		g.owner(nil).check(write, g.reply(false, "EVAL", source, "1", "#day").String(), "-"+op.ChangesTooMuch.Error())
		if g.expect("EXISTS #day1 -> 0"); len(g.owners) > 12 {
			t.Errorf("%s has made %d values", write, len(g.owners)-2)
		}
	}
	g := newTagged(t)
	g.reach = acl.Anyone.Reach()
	const passing = "for i = 1, 6 do redis.call('SETBIT', KEYS[1] .. i, 8000000, 1) end for i = 2, 6 do redis.call('DEL', KEYS[1] .. i) end return 1"
	g.owner(nil).check("values that do not stay", g.reply(false, "EVAL", passing, "1", "#k").String(), "1")
}

func TestKeysThatScriptsFindAgainAreNotChargedToTheirTransaction(t *testing.T) {
	g := newTagged(t)
	g.reach = acl.Anyone.Reach()
	steps := slices.Repeat([][]string{{"EVAL", "for i = 1, 20 do redis.call('GET', KEYS[1] .. i) end for _ = 1, 5000 do end return 1", "1", "{t}k"}}, 300)
	p, err := g.owner(nil).join(steps...)
	if reply := g.run(p, err, false); len(reply.Elems) != len(steps) {
		t.Error(reply)
	}
}

func TestTheEndOfALargeKeyIsNotChargedToATransaction(t *testing.T) {
	g := newTagged(t)
	for first := 0; first < 1_000_000; first += 10_000 {
		g.reply(false, logEntries("#log", first)...)
	}
	g.expect("PEXPIRE #log 5 -> 1")
	g.pass(time.Second)
	g.expect("INCR #n; EXISTS #log -> [1 0]")
}

func TestDroppingOldMessagesIsNotChargedToATransaction(t *testing.T) {
	g := newTagged(t)
	g.prepare = func(o *owner) { o.env.Channels = &channel.Prefixes{"{t}c"} }
	g.owner([]byte("{t}c")).finish((&op.Op{Code: op.Listen}).Append(nil))
	for range 70_000 {
		g.reply(false, "PUBLISH", "#c", strings.Repeat("m", 200))
	}
	g.pass(12 * time.Second)
	g.expect("INCR #n; PUBLISH #c m -> [1 1]")
}
