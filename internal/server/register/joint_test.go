package register

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/collection"
	"github.com/regrid/regrid/internal/server/command"
)

// tagged drives the registers of one hash tag, each through an owner of its own. In its commands, #a stands for the key {t}a.
type tagged struct {
	t      *testing.T
	owners map[string]*owner
	// prepare, unless nil, sets up each new owner.
	prepare func(*owner)
	// reach is that of the scripts.
	reach acl.Reach
}

func newTagged(t *testing.T) *tagged { return &tagged{t: t, owners: map[string]*owner{}} }

func (g *tagged) owner(key []byte) *owner {
	if g.owners[string(key)] == nil {
		o := newOwner(g.t)
		if o.key = append([]byte("u"), key...); g.prepare != nil {
			g.prepare(o)
		}
		o.open()
		g.owners[string(key)] = o
	}
	return g.owners[string(key)]
}

func (g *tagged) Find(key []byte) *Register { return &g.owner(key).register }

func withTag(words []string) []string {
	words = slices.Clone(words)
	for i, word := range words {
		if name, isKey := strings.CutPrefix(word, "#"); isKey {
			words[i] = "{t}" + name
		}
	}
	return words
}

func (g *tagged) reply(resp3 bool, words ...string) resp.Value {
	p, err := g.owner(nil).parse(withTag(words)...)
	return g.run(p, err, resp3)
}

func (g *tagged) run(p command.Parsed, err error, resp3 bool) resp.Value {
	if err != nil {
		return resp.Value{Kind: resp.Error, Bytes: []byte(err.Error())}
	}
	group, first := Group{Finder: g}, g.owner(p.Key)
	if p.Roams {
		p.Op = op.WithReach(p.Op, g.reach)
	}
	if op.HasKeys(p.Op) {
		group.Add(&first.register)
	}
	for key := range op.OtherKeys(p.Op) {
		group.Add(&g.owner(key).register)
	}
	defer group.Disband()
	defer first.register.TakeWork(0)
	return first.decode(command.AppendRESP(nil, first.finish(p.Op), resp3))
}

// endRound does something between the end of each key's round and the start of the next.
func (g *tagged) endRound(between func(*owner)) {
	for _, o := range g.owners {
		o.seal()
		between(o)
		o.open()
	}
}

// expect is as for an owner. Commands that a semicolon joins are a transaction.
func (g *tagged) expect(lines ...string) {
	g.t.Helper()
	for _, line := range lines {
		text, want, _ := strings.Cut(line, " -> ")
		var steps [][]string
		for step := range strings.SplitSeq(text, "; ") {
			steps = append(steps, withTag(strings.Fields(step)))
		}
		p, err := g.owner(nil).parse(steps[0]...)
		if len(steps) > 1 {
			p, err = g.owner(nil).join(steps...)
		}
		g.owner(nil).check(text, g.run(p, err, false).String(), want)
	}
}

var jointTemplates = map[string][]string{
	"string": {
		"SET $key $value", "APPEND $key $member", "MSET $key $value $key $value *keyed", "MSETNX $key $value $key $value *keyed", "MSET $key $value $key",
		"MGET $key $key *key", "EXISTS $key $key *key", "TOUCH $key $key",
	},
	"hash": {"HSET $key $member $value *pair", "HSET $key $member $value *pair", "HDEL $key *member"},
	"set": {
		"SADD $key $few *member", "SADD $key $few *member", "SADD $key $few $few", "SMOVE $key $key $few", "SMOVE $key $key $member",
		"SUNION $key *key", "SINTER $key *key", "SDIFF $key *key", "SUNIONSTORE $key $key *key", "SINTERSTORE $key *key", "SDIFFSTORE $key *key",
	},
	"zset": {
		"ZADD $key $score $few *scored", "ZADD $key $small $few $score $few", "ZADD $key $small $few $small $member *scored", "SADD #d $few $few",
		"ZUNIONSTORE $key 2 $key $key *combine", "ZINTERSTORE $key 2 $key $key *combine", "ZDIFFSTORE $key 2 $key $key *combine",
		"ZUNIONSTORE $key 3 $key $key $key AGGREGATE MAX", "ZINTERSTORE $key $small $key *key", "ZDIFFSTORE $key $place $key *key",
	},
	"list": {"RPUSH $key $value *value", "LPUSH $key $member", "LMOVE $key $key $end $end", "LMOVE $key $key $end $end", "RPOPLPUSH $key $key"},
	"any": {
		"RENAME $key $key", "RENAMENX $key $key", "COPY $key $key *copy", "COPY $key $key REPLACE", "RENAME $key", "DEL $key $key", "UNLINK $key $key",
		"PEXPIREAT $key 4000000200499", "PEXPIREAT $key 4000000000000",
	},
}

func init() {
	maps.Copy(choices, map[string][]string{
		"key":     {"#a", "#b", "#c", "#d"},
		"keyed":   {"$key $value"},
		"few":     {"", "a", "b", "1", "2"},
		"end":     {"LEFT", "left", "RIGHT", "right", "RIGHT", "UP"},
		"copy":    {"REPLACE", "replace", "DB 0", "DB 99", "DB x", "DB", "NX"},
		"combine": {"WEIGHTS $small $small", "WEIGHTS $score $small", "WEIGHTS 1", "AGGREGATE $way", "AGGREGATE $way", "WITHSCORES"},
		"way":     {"SUM", "min", "MAX", "MEAN"},
	})
}

// oneZero is there since Valkey shows the sign of a zero score in only one of its encodings.
var oneZero = strings.NewReplacer(`"-0"`, `"0"`, ",-0]", ",0]")

func sortedReply(words []string, v resp.Value) string {
	if slices.Contains([]string{"SUNION", "SINTER", "SDIFF"}, words[0]) {
		words = []string{"SMEMBERS"}
	}
	return oneZero.Replace(inOrder(words, v))
}

// wrappers run a command in a script, which is given all of its keys or must find some.
var wrappers = [][]string{{"EVAL", callScript, "5", "#c", "#a", "#d", "#b", "#c"}, {"EVAL", callScript, "1", "#c"}, {"EVAL", callScript, "1", "t"}}

func TestCommandsOnSeveralKeysAgainstValkey(t *testing.T) {
	v, kinds := startValkey(t), strings.Fields("string hash set zset list")
	for seed := range 6 * len(kinds) {
		kind, leafBytes, resp3 := kinds[seed/6], []int{0, 24, 100}[seed%3], seed%2 == 1
		t.Run(fmt.Sprint(kind, " ", leafBytes, " ", resp3), func(t *testing.T) {
			g, random := newTagged(t), rand.New(rand.NewPCG(uint64(seed), 6))
			g.prepare, g.reach = func(o *owner) { o.register.leafBytes = leafBytes }, acl.Anyone.Reach()
			v.do("HELLO", strconv.Itoa(2+seed%2))
			v.do("FLUSHALL")
			both := func(id, wrapper, words []string) string {
				sent := slices.Concat(wrapper, words)
				got, want := sortedReply(words, g.reply(resp3, slices.Concat(id, sent)...)), sortedReply(words, v.reply(withTag(sent)...))
				if got != want {
					for len(got) > 100 && len(want) > 100 && got[:100] == want[:100] {
						got, want = got[50:], want[50:]
					}
					t.Fatalf("%.60q\ngives  %.400s\nValkey %.400s", sent, got, want)
				}
				return got
			}
			for i := range 600 {
				list := jointTemplates[append(slices.Repeat([]string{kind}, 8), "any", kinds[i%len(kinds)])[random.IntN(10)]]
				words := expand(random, list[random.IntN(len(list))])
				var id, wrapper []string
				switch p, _ := g.owner(nil).parse(withTag(words)...); random.IntN(12) {
				case 0:
					g.reply(false, slices.Concat([]string{"EVAL", failingScript, "4"}, choices["key"], words)...)
				case 1, 2:
					if p.Op != nil { // Scripts word a wrong number of arguments in their own way.
						wrapper = wrappers[i%len(wrappers)]
					}
				case 3, 4:
					if p.Write {
						id = []string{"ONCE", g.owner(nil).id(i)}
					}
				case 5:
					g.endRound((*owner).failOver)
				case 6, 7, 8:
					g.endRound(func(*owner) {})
				}
				if first := both(id, wrapper, words); id != nil && sortedReply(words, g.reply(resp3, slices.Concat(id, words)...)) != first {
					t.Fatalf("a repeat of %.60q gives another reply than %s", words, first)
				}
				for _, key := range choices["key"] {
					read := strings.Fields(cmp.Or(collectionTemplates[both(nil, nil, []string{"TYPE", key})[1:]].whole, "GET k"))
					read[1] = key
					both(nil, nil, read)
					both(nil, nil, []string{"PEXPIRETIME", key})
				}
			}
		})
	}
}

func TestLeasesAreNeitherMovedNorReplaced(t *testing.T) {
	const held = " -> -WRONGTYPE Operation against a key holding a lease"
	newTagged(t).expect(`LEASE.ACQUIRE #l me 9000 -> [1 1 "me"]`, "SET #a 1 -> OK", "RPUSH #list x -> 1", "SADD #set x -> 1",
		"MSET #a 2 #l 2"+held, "RENAME #l #a"+held, "RENAME #a #l"+held, "COPY #l #b"+held, "RPOPLPUSH #list #l"+held,
		"SUNIONSTORE #l #set"+held, "SDIFFSTORE #l #set #set"+held, "SMOVE #set #l x"+held, "MSETNX #b 1 #l 1 -> 0",
		`MGET #a #l #b -> ["1" "me" nil]`, "EXISTS #list #set -> 2", "DEL #a #l -> 2")
}

func TestWritesUnderALease(t *testing.T) {
	newTagged(t).expect(`LEASE.ACQUIRE #l me 9000 -> [1 1 "me"]`,
		"REG.SET #a 5 IFLEASE #l 2 -> [0 0]", "REG.SET #a 5 IFVER 0 IFLEASE #l 1 PX 900 -> [1 1]", "REG.ADD #a 1 IFLEASE #l 1 MAX 6 -> [1 2 6]",
		"REG.ADD #a 1 MAX 9 IFLEASE #l 0 -> [0 2 6]", "REG.PATCH #a 0 7 IFLEASE #l 1 -> [1 3]", "REG.DEL #a IFLEASE #none 1 -> [0 3]",
		"GET #x; REG.SET #b 1 BOUND #l 1; COPY #b #c; RENAME #c #d -> [nil [1 1] 1 OK]",
		"EVAL return(redis.call('REG.DEL',KEYS[2],'IFLEASE',KEYS[1],1)) 2 #l #a -> [1 4]",
		"EVAL return(redis.pcall('REG.DEL',KEYS[1],'IFLEASE','{t}l',1)) 1 #b -> -ERR a script can use only",
		"REG.DEL #l IFLEASE #l 1 -> [1 2]", "MGET #l #b #d -> [nil nil nil]",
		"REG.SET #a 1 IFLEASE l 1 -> -CROSSSLOT", "REG.SET #a 1 IFLEASE #l -> -ERR syntax", "REG.ADD #a 1 BOUND #l 1 -> -ERR syntax",
		"REG.SET #a 1 IFLEASE #l 1 BOUND #l 1 -> -ERR syntax", "REG.DEL #a IFLEASE #l x -> -ERR version or token")
}

func TestAFailedCheckOfALeaseUndoesEverything(t *testing.T) {
	const refused = " -> -" + notHeld
	g := newTagged(t)
	g.expect(`LEASE.ACQUIRE #l me 9000 -> [1 1 "me"]`, "LEASE.RENEW #l 1 9000 -> [1 2]", "LEASE.CHECK #l 1 -> OK",
		"RPUSH #list a; LEASE.CHECK #l 1 -> [1 OK]", "SET #text 1 -> OK",
		"LEASE.CHECK #l 2"+refused, "LEASE.CHECK #none 0"+refused, "LEASE.CHECK #text 1"+refused,
		"RPUSH #list b; LEASE.CHECK #l 2; INCR #text"+refused, "LEASE.CHECK #list 1; INCR #text"+refused,
		"LEASE.RELEASE #l 1; LEASE.CHECK #l 1"+refused,
		"INCR #text; EVAL redis.call('LPOP',KEYS[1])pcall(redis.pcall,'LEASE.CHECK',KEYS[2],2) 2 #list #l"+refused,
		"EVAL redis.call('LPOP',KEYS[1])redis.pcall('LEASE.CHECK',KEYS[2],'x') 2 #list #l -> -ERR the token to check",
		"EVAL_RO return(redis.call('LEASE.CHECK',KEYS[1],1)) 1 #l -> OK", `GET #text; LLEN #list -> ["1" 1]`)
	g.endRound(func(o *owner) { o.pass(10 * time.Second) })
	g.expect("INCR #text; LEASE.CHECK #l 1" + refused)
}

func TestACheckOfALeaseWithoutATokenUndoesEverything(t *testing.T) {
	g := newTagged(t)
	for _, call := range []string{"KEYS[1],false", "KEYS[1],ARGV[1]", "KEYS[1],{}", "nil,1", "KEYS[1]", "KEYS[1],1,1"} {
		g.expect("INCR #n; EVAL redis.call('lease.check',"+call+") 1 #l -> -ERR",
			"EVAL redis.pcall('LEASE.CHECK',"+call+")redis.call('INCR',KEYS[2]) 2 #l #n -> -ERR", "GET #n -> nil")
	}
}

func TestARenamedKeyEndsWhenItWouldHave(t *testing.T) {
	g := newTagged(t)
	g.expect("SET #a 1 PX 5000; GET #b -> [OK nil]")
	g.endRound(func(o *owner) { o.pass(2 * time.Second) })
	g.expect("RENAME #a #b; PTTL #b -> [OK 3000]")
	g.endRound(func(o *owner) { o.pass(4 * time.Second) })
	g.expect("EXISTS #a #b -> 0")
}

func TestAScriptUsesOnlyItsOwnKeysOfATransaction(t *testing.T) {
	g := newTagged(t)
	g.expect("SET #secret 1 -> OK")
	for _, keys := range []string{"0", "1 #a", "2 #a #b"} {
		p, err := g.owner(nil).join([]string{"EXISTS", "{t}secret"}, withTag(strings.Fields("EVAL return(redis.pcall('GET','{t}secret')) "+keys)))
		if got := g.run(p, err, false).String(); !strings.Contains(got, "only the keys that it was given") {
			t.Errorf("with the keys %s: %s", keys, got)
		}
	}
}

func TestLimitsOnSeveralKeysChangeNothing(t *testing.T) {
	g, large := newTagged(t), strings.Repeat("x", op.MaxValue-8)
	for i := range collection.MaxSize / op.MaxValue {
		g.expect("RPUSH #full " + large + " -> " + strconv.Itoa(i+1))
	}
	g.expect("RPUSH #list x -> 1", "RPOPLPUSH #list #full -> -ERR collection exceeds", "LLEN #list -> 1",
		"SET #a "+large+" -> OK", "COPY #a #b -> 1", "MGET #a #b -> -ERR the reply would be too long",
		"COPY #a #c; COPY #a #d; COPY #a #e -> -ERR an atomic change", "EXISTS #c #d #e -> 0")
	members := []string{"SADD", "#set"}
	for i := range 1<<14 + 1 {
		members = append(members, strconv.Itoa(i))
	}
	g.reply(false, members...)
	g.expect("SUNIONSTORE #a #set #set -> -ERR a union", "TYPE #a -> string", "SUNIONSTORE #a #set -> 16385",
		"SADD #few 7 x -> 2", `SINTER #set #a #few -> ["7"]`, `SDIFF #few #set #a -> ["x"]`)
}

func TestANewOwnerChargesNoScriptForPuttingItsKeysTogether(t *testing.T) {
	g := newTagged(t)
	for first := 0; first < 40_000; first += 100 { // Each member fills a leaf.
		words := []string{"SADD", "#set"}
		for i := range 100 {
			words = append(words, fmt.Sprintf("%-400d", first+i))
		}
		g.reply(false, words...)
		g.endRound(func(*owner) {})
	}
	text := strings.Repeat("0123456789", 100_000)
	for range 120 { // Each splice moves the whole value.
		text = "+" + text
		g.reply(false, "SET", "#text", text)
		g.endRound(func(*owner) {})
	}
	g.endRound((*owner).failOver)
	g.expect("EVAL return(redis.call('SCARD',KEYS[2])) 2 #n #set -> 40000", "INCR #n; STRLEN #text -> [1 1000120]")
	for _, key := range []string{"{t}set", "{t}text"} {
		if work := g.owners[key].register.TakeWork(0); work < 6*time.Millisecond {
			t.Errorf("the owner counts only %v for %s", work, key)
		}
	}
}
