package register

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
)

// growers are drawn more often than the other templates, so that collections get large.
//
// Left out is what Valkey answers by how it happens to encode a collection: a negative offset after LIMIT, the digits
// of ZSCAN's scores, and LSET at an index beyond 32 bits.
var collectionTemplates = map[string]struct {
	whole           string
	growers, others []string
}{
	"hash": {"HGETALL k", []string{"HSET k $member $value *pair", "HINCRBY k $member $small"}, []string{
		"HSET k *member", "HMSET k $member $value *pair", "HMSET k *member", "HSETNX k $member $value", "HINCRBY k $member $value",
		"HINCRBYFLOAT k $member $value", "HDEL k *member", "HGET k $member", "HMGET k *member", "HEXISTS k $member", "HSTRLEN k $member",
		"HLEN k", "HKEYS k", "HVALS k", "HSCAN k $cursor COUNT 9999 *scan", "HRANDFIELD k $all *draw",
	}},
	"set": {"SMEMBERS k", []string{"SADD k $member *member"}, []string{
		"SADD k *small", "SREM k *member", "SISMEMBER k $member", "SMISMEMBER k *member", "SCARD k",
		"SSCAN k $cursor COUNT 9999 *scan", "SRANDMEMBER k $all *draw", "SPOP k $none *draw",
	}},
	"zset": {"ZRANGE k 0 -1 WITHSCORES", []string{"ZADD k $score $member *scored", "ZINCRBY k $small $member"}, []string{
		"ZADD k *zadd $score $member", "ZADD k *zadd $small $member", "ZADD k *zadd *scored", "ZINCRBY k $score $member", "ZREM k *member",
		"ZSCORE k $member", "ZMSCORE k *member", "ZCARD k", "ZCOUNT k $bound $bound", "ZRANK k $member *rank", "ZREVRANK k $member *rank",
		"ZRANGE k $place $place *range", "ZREVRANGE k $place $place *range", "ZRANGE k $bound $bound BYSCORE *range",
		"ZRANGEBYSCORE k $bound $bound *range", "ZREVRANGEBYSCORE k $bound $bound *range",
		"ZREMRANGEBYSCORE k $bound $small", "ZREMRANGEBYRANK k $place $small", "ZPOPMIN k *small", "ZPOPMAX k *small",
		"ZSCAN k $cursor COUNT 9999 NOSCORES *scan", "ZRANDMEMBER k $all *draw",
	}},
	"zset of one score": {"ZRANGE k 0 -1 WITHSCORES", []string{"ZADD k 0 $member 0 $member"}, []string{
		"ZREM k *member", "ZLEXCOUNT k $name $name", "ZRANGEBYLEX k $name $name *range", "ZREVRANGEBYLEX k $name $name *range",
		"ZRANGE k $name $name BYLEX *range", "ZREMRANGEBYLEX k $name $name", "ZRANK k $member",
	}},
	"list": {"LRANGE k 0 -1", []string{"LPUSH k $value *value", "RPUSH k $value *value"}, []string{
		"LPUSHX k *value", "RPUSHX k *value", "LPOP k *small", "RPOP k *small", "LSET k $index $value", "LREM k $place $value",
		"LTRIM k 1 $place", "LTRIM k $small -2", "LLEN k", "LINDEX k $place", "LRANGE k $place $place", "LPOS k $value *search",
	}},
}

func init() {
	members := []string{"", "a", "\xff\xff", "a\x00", strings.Repeat("wide", 40), strings.Repeat("wider", 200)}
	for i := range 150 {
		members = append(members, "m"+strconv.Itoa(i))
	}
	maps.Copy(choices, map[string][]string{
		"member": members,
		"pair":   {"$member $value"},
		"scored": {"$score $member", "$small $member"},
		"small":  {"0", "1", "1", "2", "3", "5", "-1", "-3"},
		"place":  {"0", "1", "2", "7", "40", "300", "-1", "-2", "-9", "-999", "x", "9223372036854775807", "-9223372036854775808"},
		"score": {
			"0", "1", "2", "-1", "1.5", "0.1", "-2.25e3", "1e-30", "1e400", "1e-400", "1e22", "1799152840123456", "0.30000000000000004", "9223372036854775807",
			"007", "+3", " 4", ".5", "5.", "1e", "0x10", "1_0", "inf", "+inf", "-Infinity", "nan", "", "a", "5e-324",
		},
		"bound":  {"-inf", "+inf", "(-inf", "(inf", "0", "-0", "(0", "1", "(1", "1.5", "(2", "5", "-3", "1e400", "", "(", "x", "nan", " 1"},
		"name":   {"-", "+", "[", "(", "[a", "(a", "[m1", "(m1", "[m55", "(m7", "[\xff\xff", "m", "", "-x"},
		"zadd":   {"NX", "xx", "GT", "LT", "CH", "INCR"},
		"rank":   {"WITHSCORE", "withscore", "x"},
		"range":  {"WITHSCORES", "withscores", "REV", "LIMIT $bit $small", "LIMIT 5 $place", "LIMIT 1", "BYSCORE"},
		"cursor": {"0", "0", "0", "x", "-1"},
		"scan":   {"MATCH $glob", "MATCH $glob", "NOVALUES", "NOSCORES", "COUNT 0", "COUNT x", "TYPE hash"},
		"all":    {"9999", "9999", "0", "x", "-9223372036854775808", "9223372036854775807"},
		"glob":   {"m1*", "*", "?", ""},
		"none":   {"0", "-1", "x"},
		"draw":   {"WITHVALUES", "WITHSCORES"},
		"search": {"RANK $small", "RANK $place", "COUNT $small", "MAXLEN $place", "RANK"},
	})
}

// spelled renders a reply with its RESP types.
func spelled(v resp.Value) string {
	if len(v.Elems) == 0 {
		return string(v.Kind) + v.String()
	}
	return string(v.Kind) + fmt.Sprint(spellEach(v.Elems))
}

func spellEach(values []resp.Value) (texts []string) {
	for _, v := range values {
		texts = append(texts, spelled(v))
	}
	return texts
}

// inOrder sorts what Valkey lists in no order.
func inOrder(words []string, v resp.Value) string {
	has := func(word string) bool { return slices.Contains(words, word) }
	if len(v.Elems) == 0 || !slices.ContainsFunc(strings.Fields("HGETALL HKEYS HVALS HSCAN HRANDFIELD SMEMBERS SSCAN SRANDMEMBER ZSCAN ZRANDMEMBER"), has) {
		return spelled(v)
	}
	var groups []string
	if strings.HasSuffix(words[0], "SCAN") {
		groups, v = append(groups, spelled(v.Elems[0])), v.Elems[1]
	}
	width := 1
	if has("HGETALL") || has("HSCAN") && !has("NOVALUES") || has("ZSCAN") && !has("NOSCORES") || len(words) == 4 && v.Elems[0].Kind == resp.Bulk {
		width = 2
	}
	for group := range slices.Chunk(spellEach(v.Elems), width) {
		groups = append(groups, fmt.Sprint(group))
	}
	slices.Sort(groups)
	return string(v.Kind) + fmt.Sprint(groups)
}

// reply runs a command on the open register.
func (o *owner) reply(resp3 bool, words ...string) resp.Value {
	p, err := o.parse(words...)
	if err != nil {
		return resp.Value{Kind: resp.Error, Bytes: []byte(err.Error())}
	}
	return o.decode(command.AppendRESP(nil, o.register.Apply(p.Op, nil), resp3))
}

const (
	callScript    = `return redis.pcall(unpack(ARGV))`
	failingScript = `redis.pcall(unpack(ARGV)) redis.pcall(unpack(ARGV)) return redis.error_reply("no")`
)

// disturb sometimes does what must leave no trace, or ends the round.
func (o *owner) disturb(random *rand.Rand, words []string) {
	switch random.IntN(24) {
	case 0, 1:
		o.apply(append([]string{"EVAL", failingScript, "1", "k"}, words...)...)
	case 2:
		o.apply("EVAL", failingScript, "1", "k", "SET", "k", "text")
	case 3: // A deposed owner abandons its working copy.
		o.seal()
		o.open()
		o.apply(words...)
		o.open()
	case 4:
		o.seal()
		o.failOver()
		o.open()
	case 5, 6, 7, 8, 9, 10:
		o.seal()
		o.open()
	}
}

func TestCollectionsAgainstValkey(t *testing.T) {
	v := startValkey(t)
	anything := slices.DeleteFunc(slices.Clone(templates), func(template string) bool {
		return strings.Contains(template, "TTL") || strings.Contains(template, "EXPIRE")
	})
	kinds := slices.Sorted(maps.Keys(collectionTemplates))
	for _, kind := range kinds {
		anything = slices.Concat(anything, collectionTemplates[kind].others)
	}
	for seed := range 6 * len(kinds) {
		kind, leafBytes, resp3 := kinds[seed/6], []int{0, 24, 100}[seed%3], seed%2 == 1
		t.Run(fmt.Sprint(kind, " ", leafBytes, " ", resp3), func(t *testing.T) {
			o, random, own := newOwner(t), rand.New(rand.NewPCG(uint64(seed), 3)), collectionTemplates[kind]
			o.register.leafBytes = leafBytes
			v.do("HELLO", strconv.Itoa(2+seed%2))
			v.do("DEL", "k")
			o.open()
			both := func(wrapper, words []string) string {
				sent := slices.Concat(wrapper, words)
				got := inOrder(words, o.reply(resp3, sent...))
				if sent[0] == "ONCE" {
					sent = words
				}
				if want := inOrder(words, v.reply(sent...)); got != want {
					t.Fatalf("%.60q\ngives  %.400s\nValkey %.400s", sent, got, want)
				}
				return got
			}
			for i := range 2000 {
				if i%500 == 0 {
					both(nil, []string{"DEL", "k"})
				}
				list, stray := [][]string{own.growers, own.others, own.others}[random.IntN(3)], i%500 > 350
				if stray && i%2 == 0 {
					list = anything
				}
				words := expand(random, list[random.IntN(len(list))])
				if strings.HasSuffix(words[0], "FLOAT") && runtime.GOARCH != "amd64" || strings.Contains(fmt.Sprint(words), "LEX") && stray {
					continue // Its long double is another type. A range by member is not defined for several scores.
				}
				o.disturb(random, words)
				var wrapper []string
				if p, _ := o.parse(words...); i%3 == 0 && p.Write {
					wrapper = []string{"ONCE", o.id(i)}
				} else if i%7 == 0 {
					wrapper = []string{"EVAL", callScript, "1", "k"}
				}
				both(wrapper, words)
				if i%8 == 0 {
					both(nil, strings.Fields(own.whole))
				}
				if held := both(nil, []string{"TYPE", "k"}); !strings.HasPrefix(kind, held[1:]) && i%8 == 0 {
					both(nil, []string{"DEL", "k"})
				}
			}
		})
	}
}

func TestSmallCollectionsHaveValkeysOrder(t *testing.T) {
	v, o, random := startValkey(t), newOwner(t), rand.New(rand.NewPCG(4, 4))
	for _, story := range [][]string{
		{"HSET k $small $small $bound 1", "HDEL k $small $bound", "HGETALL k", "HKEYS k", "HSCAN k 0"},
		{"SADD k $small $small", "SREM k $small", "SMEMBERS k", "SSCAN k 0"},
		{"SADD k text $name $small", "SREM k $name $small", "SMEMBERS k"},
		{"ZADD k $small $name", "ZSCAN k 0"},
	} {
		for _, template := range append(slices.Repeat(story, 50), "DEL k") {
			words := expand(random, template)
			o.check(fmt.Sprint(words), o.do(words...), v.do(words...))
		}
	}
}

const structScript = `
local function try(f, ...)
  local r = {pcall(f, ...)}
  for i, v in ipairs(r) do r[i] = type(v) == "number" and (v ~= v and "nan" or ("%.17g"):format(v)) or tostring(v) end
  return r
end
local packed = try(struct.pack, unpack(ARGV))
return {packed, try(struct.size, ARGV[1]), try(struct.unpack, ARGV[1], packed[2]), try(struct.unpack, ARGV[1], ("\2\255a\0\128"):rep(5), #ARGV[2])}`

func TestStructAgainstValkey(t *testing.T) {
	v, o, random := startValkey(t), newOwner(t), rand.New(rand.NewPCG(5, 5))
	fields := append(strings.Fields("< > > ! !4 !3 x b B h H l L T i I i3 I2 i8 i16 i33 f d c c2 c0 Bc0 s z"), " ")
	values := []string{"", "0", "1", "-1", "255", "-129.5", "65536", "4294967297", "1e19", "0.1", "text"}
	for range 10_000 {
		words := []string{"EVAL", structScript, "0", ""}
		for range 1 + random.IntN(4) {
			words[3] += fields[random.IntN(len(fields))]
			words = append(words, values[random.IntN(len(values))])
		}
		if got, want := o.do(words...), v.do(words...); got != want {
			t.Fatalf("%q\ngives  %s\nValkey %s", words[3:], got, want)
		}
	}
}
