package e2e

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/resp"
)

// The two values that a key may hold. They have the same length, and differ in their first bits.
const secret, otherSecret = "7310586", "4829174"

// examples has a use of every command, on KEY if it takes one, and one more for each option that
// bears on rights. Some guess that the value is secret. USED is an id that has run on the key.
var examples = strings.FieldsFunc(`
	get KEY; mget KEY; strlen KEY; getrange KEY 0 -1; substr KEY 0 -1; exists KEY; touch KEY; type KEY
	mget OWN KEY; exists OWN KEY; touch KEY OWN; del OWN KEY; unlink KEY OWN
	getbit KEY 7; bitcount KEY; bitpos KEY 1 6 7 BIT; ttl KEY; pttl KEY; expiretime KEY; pexpiretime KEY
	reg.get KEY; reg.stamp KEY; reg.wait KEY 0 0; reg.dump KEY; reg.floor KEY; lease.check KEY 1
	set KEY 1; set KEY 1 GET; set KEY 1 NX; set KEY 1 IFEQ 7310586; set KEY 1 IFNE 7310586; setnx KEY 1; setex KEY 99 1; psetex KEY 99000 1
	getset KEY 1; mset KEY 1; msetnx KEY 1; append KEY 1; setrange KEY 0 1; setbit KEY 7 0
	incr KEY; decr KEY; incrby KEY 0; decrby KEY 1; incrbyfloat KEY 1; increx KEY UBOUND 5000000
	del KEY; unlink KEY; getdel KEY; delifeq KEY 7310586; delex KEY; delex KEY IFNE 7310586
	expire KEY 99; pexpire KEY 99000; expireat KEY 9999999999; pexpireat KEY 9999999999000; persist KEY; getex KEY; getex KEY EX 99
	reg.set KEY 1; reg.add KEY 1 MAX 5000000; reg.patch KEY 0 1; reg.del KEY; reg.resolve KEY USED
	reg.restore KEY 1 1; reg.mrestore KEY 1 1 0 9 0; reg.raisefloor KEY 1; lease.acquire KEY me 1; lease.renew KEY 1 1; lease.release KEY 1
	eval return(redis.call('getdel',KEYS[1])) 1 KEY; eval_ro return(redis.call('get',KEYS[1])) 1 KEY
	eval return(redis.call('getdel',ARGV[1])) 0 KEY; evalsha SHA 1 KEY; evalsha_ro SHA 1 KEY
	hset KEY f 1; hmset KEY f 1; hsetnx KEY g 1; hincrby KEY f 0; hincrbyfloat KEY f 1; hdel KEY f; hget KEY f; hmget KEY f; hexists KEY f
	hstrlen KEY f; hlen KEY; hgetall KEY; hkeys KEY; hvals KEY; hrandfield KEY 1 WITHVALUES; hscan KEY 0
	sadd KEY m; srem KEY m; spop KEY; sismember KEY 7310586; smismember KEY 7310586; scard KEY; smembers KEY; srandmember KEY; sscan KEY 0
	zadd KEY 1 f; zadd KEY XX INCR 0 f; zadd KEY GT CH 5000000 f; zincrby KEY 0 f; zrem KEY f; zpopmin KEY; zpopmax KEY
	zremrangebyrank KEY 0 0; zremrangebyscore KEY 0 inf; zremrangebylex KEY - +
	zscore KEY f; zmscore KEY f; zcard KEY; zcount KEY 0 5000000; zlexcount KEY - +; zrank KEY f WITHSCORE; zrevrank KEY f; zrandmember KEY; zscan KEY 0
	zrange KEY 0 0 WITHSCORES; zrevrange KEY 0 0; zrangebyscore KEY 0 5000000; zrevrangebyscore KEY 5000000 0; zrangebylex KEY - +; zrevrangebylex KEY + -
	lpush KEY 1; rpush KEY 1; lpushx KEY 1; rpushx KEY 1; lpop KEY; rpop KEY; lset KEY 0 1; lrem KEY 0 1; ltrim KEY 1 0
	llen KEY; lindex KEY 0; lrange KEY 0 0; lpos KEY 7310586
	mget NEAR KEY; exists NEAR KEY; del NEAR KEY; mset NEAR 1 KEY 1; msetnx NEAR 1 KEY 1; reg.stamp NEAR KEY; watch NEAR KEY
	reg.set NEAR 1 IFLEASE KEY 1; reg.set KEY 1 BOUND NEAR 1; rename KEY NEAR; renamenx KEY NEAR; copy KEY NEAR; copy NEAR KEY REPLACE
	blpop NEAR KEY 0.01; brpop KEY 0.01; bzpopmin KEY 0.01; bzpopmax NEAR KEY 0.01; blmove KEY NEAR LEFT LEFT 0.01; brpoplpush KEY NEAR 0.01; reg.wait NEAR 0 1 TURN KEY
	smove KEY NEAR 7310586; lmove KEY NEAR LEFT LEFT; rpoplpush KEY NEAR; sunion NEAR KEY; sinter KEY; sdiff KEY NEAR
	sunionstore NEAR KEY; sinterstore KEY NEAR; sdiffstore KEY KEY NEAR; zunionstore NEAR 1 KEY; zinterstore KEY 1 NEAR; zdiffstore NEAR 1 KEY
	watch KEY; unwatch; multi; exec; discard; once ID exec KEY 1
	subscribe KEY; ssubscribe KEY; psubscribe their:*; psubscribe *; unsubscribe KEY; sunsubscribe KEY; punsubscribe KEY; publish KEY m; spublish KEY m
	scan CURSOR COUNT 1 ENDSLOT NEXT; scan CURSOR ENDSLOT NEXT MATCH KEY WITH DUMPS; dbsize; flushall; flushdb
	script load return; script exists SHA; command roams evalsha SHA; script flush; function flush
	auth nobody wrong; hello 2; quit; reset; ping; echo hi; select 0; time; info; asking; readonly; readwrite
	client id; client getname; client setname a; client setinfo lib-name a; client capa a; client info; client tracking off; client caching no; client ticket; client resume subscribe a 1
	memory usage KEY; role; slowlog len; slowlog reset; slowlog get; client list; client kill id 0; config get save; config set save no
	command; command info get; command count; command list; command getkeys get KEY
	cluster slots; cluster nodes; cluster shards; cluster myid; cluster id; cluster routes; cluster info; cluster keyslot KEY
	acl whoami; acl users; acl list; acl setuser a; acl deluser a; acl load; regrid status; regrid hello {}`, func(c rune) bool { return c == ';' || c == '\n' })

// ways are all the ways to send a command. OWN is a key of the user's own.
var ways = []string{
	"COMMAND",
	"once ID COMMAND",
	"multi; COMMAND; exec",
	"multi; COMMAND; once ID exec",
	"eval return(redis.call(unpack(ARGV))) 1 OWN COMMAND",
	"eval return(redis.call(unpack(ARGV))) 1 KEY COMMAND",
	"eval_ro return(redis.call(unpack(ARGV))) 1 KEY COMMAND",
}

// waysForTwoKeys are for a command that also has NEAR, a key of the user's own in the slot of KEY.
var waysForTwoKeys = []string{
	"COMMAND; reg.dump NEAR",
	"multi; set NEAR 1; COMMAND; once ID exec",
	"eval return(redis.call(unpack(ARGV))) 1 NEAR COMMAND",
	"eval return(redis.call(unpack(ARGV))) 2 NEAR KEY COMMAND",
	"eval_ro return(redis.call(unpack(ARGV))) 2 NEAR KEY COMMAND",
	"multi; incrby KEY bad; eval return(redis.call(unpack(ARGV))) 1 NEAR COMMAND; exec",
}

const tenants = `
user tenant   on >t ~own:* ~their:* +@all
user outsider on >o ~own:* +@all
user reader   on >r ~own:* %R~their:* +@all
user blind    on >b ~own:* %W~their:* +@all
`

// conversation is a connection that has logged in.
type conversation struct {
	t       *testing.T
	conn    net.Conn
	replies *resp.Reader
}

func converse(t *testing.T, target remote.Target, addr string) *conversation {
	conn, err := target.Dial(t.Context(), addr)
	must(t, err)
	c := &conversation{t, conn, resp.NewReader(conn)}
	if got := c.say(strings.Join(target.Login(), " ")); got != "OK\n" {
		t.Fatalf("logging in: %s", got)
	}
	return c
}

// say sends commands that are parted by semicolons, and returns a line for each reply.
func (c *conversation) say(commands string) (replies string) {
	must(c.t, c.conn.SetDeadline(time.Now().Add(patience)))
	for command := range strings.SplitSeq(commands, ";") {
		_, err := c.conn.Write(resp.AppendCommand(nil, strings.Fields(command)...))
		must(c.t, err)
		reply, err := c.replies.Read()
		if err != nil {
			return replies + "the end\n"
		}
		replies += reply.String() + "\n"
		if strings.Contains(replies, `subscribe"`) && !strings.Contains(replies, "unsubscribe") { // the key's state follows
			message, err := c.replies.Read()
			must(c.t, err)
			return replies + message.String() + "\n"
		}
	}
	return replies
}

// prober tries commands as one user.
type prober struct {
	t     *testing.T
	user  remote.Target
	addr  string
	admin *conversation
	// trials numbers the keys, so that each trial has one without a past.
	trials int
}

// outcome is the replies to a trial, with KEY for the key's name, and whether it changed the key.
type outcome struct {
	replies string
	changed bool
}

// try runs the commands on a key for each of the values, of which an empty one leaves its
// key absent. The keys are alike in all else.
func (p *prober) try(commands string, values ...string) (outcomes []outcome) {
	version := 1000 * (1 + p.trials) // above the floor of any slot
	sha := strings.Trim(p.admin.say("script load return(redis.call('get',KEYS[1]))"), "\"\n")
	for _, value := range values {
		p.trials++
		key, micros := fmt.Sprintf("their:%06d", p.trials), time.Now().UnixMicro()
		used, slot := fmt.Sprint("used:", micros), int64(keyslot.Of([]byte(key)))
		if value != "" {
			p.admin.say(fmt.Sprintf("reg.restore %s %d %s; once %s incrby %[1]s 0", key, version, value, used))
			p.admin.say(strings.NewReplacer("KEY", key, "VALUE", value).Replace(plantingFor(commands)))
		}
		before := p.admin.say("reg.dump " + key)
		c := converse(p.t, p.user, p.addr)
		replies := c.say(strings.NewReplacer(
			"KEYS", "KEYS", "KEY", key, "OWN", "own:"+p.user.User, "NEAR", "own:{"+key+"}", "USED", used, "ID", fmt.Sprint(key[6:], ":", micros), "SHA", sha,
			"CURSOR", fmt.Sprint(slot<<32), "NEXT", fmt.Sprint(slot+1),
		).Replace(commands))
		c.conn.Close()
		outcomes = append(outcomes, outcome{strings.ReplaceAll(replies, key, "KEY"), p.admin.say("reg.dump "+key) != before})
	}
	return outcomes
}

// plantingFor returns what makes KEY a collection with VALUE, if the commands are for one.
func plantingFor(commands string) string {
	plantings := map[string]string{"hash": "hset KEY f VALUE", "set": "sadd KEY VALUE", "sortedset": "zadd KEY VALUE f", "list": "rpush KEY VALUE"}
	names := acl.Names()
	for word := range strings.FieldsSeq(commands) {
		for category, planting := range plantings {
			if slices.Contains(names, word) && slices.Contains(acl.Named(word).Categories(), category) {
				return "del KEY; " + planting
			}
		}
	}
	return "ping"
}

// checks hold for each user, whatever it sends.
var checks = map[string]func(p *prober, commands string) (fault string){
	// This one has every right, which shows that the examples would do something.
	"tenant": func(p *prober, commands string) string {
		if !slices.ContainsFunc(examples, func(example string) bool { return strings.TrimSpace(example) == commands }) {
			return ""
		}
		replies := p.try(commands, secret)[0].replies
		denied := strings.Contains(replies, "NOPERM") && strings.Contains(commands, "KEY") && !strings.Contains(commands, "raisefloor")
		if denied || strings.Contains(replies, "wrong number") || strings.Contains(replies, "syntax") || strings.Contains(replies, "unknown") {
			return "the example does not work: " + replies
		}
		return ""
	},
	"outsider": func(p *prober, commands string) string {
		o := p.try(commands, secret, "")
		switch {
		case o[0].changed || o[1].changed:
			return "the key changed"
		case strings.Contains(o[0].replies, secret), strings.Contains(o[0].replies, "their:"):
			return "it shows a key: " + o[0].replies
		case o[0].replies != o[1].replies && isSteady(commands):
			return fmt.Sprintf("it tells that the key exists:\n%s%s", o[0].replies, o[1].replies)
		}
		return ""
	},
	"reader": func(p *prober, commands string) string {
		if o := p.try(commands, secret, ""); o[0].changed || o[1].changed {
			return "the key changed"
		}
		return ""
	},
	"blind": func(p *prober, commands string) string {
		o := p.try(commands, secret, otherSecret)
		if strings.Contains(o[0].replies, secret) || o[0].replies != o[1].replies && isSteady(commands) {
			return fmt.Sprintf("it tells of the value:\n%s%s", o[0].replies, o[1].replies)
		}
		return ""
	},
}

// isSteady is false if the reply differs from call to call, or from slot to slot, whatever the key holds.
func isSteady(commands string) bool {
	unsteady := []string{"reg.floor", "keyslot", "hello", "time;", "info", "client id", "client ticket", "slowlog", "regrid status"}
	return !slices.ContainsFunc(unsteady, func(words string) bool { return strings.Contains(" "+commands+";", " "+words) })
}

func TestNoCommandReachesBeyondAUsersRights(t *testing.T) {
	t.Parallel()
	dir, passwords, anonymous := makeCreds(t)
	writeFile(t, dir, creds.UsersFile, tenants)
	admin := remote.Target{TLS: anonymous.TLS, Password: passwords.admin}
	for name, check := range checks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			addr := found(t, local.Options{Nodes: 1, Creds: dir, Flags: []string{"--enable-flush"}}).Nodes[0].Addr
			expectAnExampleOfEveryCommand(t, admin, addr)
			p := &prober{t: t, user: remote.Target{TLS: admin.TLS, User: name, Password: name[:1]}, addr: addr, admin: converse(t, admin, addr)}
			defer p.admin.conn.Close()
			for _, example := range examples {
				for _, way := range waysOf(example) {
					commands := strings.Replace(way, "COMMAND", strings.TrimSpace(example), 1)
					if fault := check(p, commands); fault != "" {
						t.Errorf("%s: %.500s", commands, fault)
					}
				}
			}
		})
	}
}

// waysOf wraps only what names a key: the server's own commands cannot be wrapped.
func waysOf(example string) []string {
	if strings.Contains(example, "NEAR") {
		return slices.Concat(ways, waysForTwoKeys)
	}
	if strings.Contains(example, "KEY") {
		return ways
	}
	return ways[:1]
}

// expectAnExampleOfEveryCommand goes by the server's list, and by that of rights, which has the subcommands.
func expectAnExampleOfEveryCommand(t *testing.T, admin remote.Target, addr string) {
	listed, err := admin.Do(t.Context(), addr, "COMMAND", "LIST")
	must(t, err)
	names := slices.DeleteFunc(acl.Names(), func(name string) bool { return name == acl.Admin.String() || name == acl.Metrics.String() })
	for _, name := range listed.Elems {
		names = append(names, string(name.Bytes))
	}
	for _, name := range names {
		words := strings.ReplaceAll(name, "|", " ") + " "
		if !slices.ContainsFunc(examples, func(example string) bool { return strings.HasPrefix(strings.TrimSpace(example)+" ", words) }) {
			t.Errorf("add an example of %s", name)
		}
	}
}

func TestAUserWithoutCollectionsKeepsItsOtherScripts(t *testing.T) {
	t.Parallel()
	dir, _, anonymous := makeCreds(t)
	writeFile(t, dir, creds.UsersFile, "user narrow on >p ~* +@all -hdel\nuser wide on >p ~* +@all\n")
	addr := found(t, local.Options{Nodes: 3, Creds: dir}).Nodes[0].Addr
	narrow, wide := anonymous, anonymous
	narrow.User, narrow.Password, wide.User, wide.Password = "narrow", "p", "wide", "p"
	const deletion = "eval return(redis.call('hdel',KEYS[1],'f')) 1 h"
	counting := fmt.Sprintf("once a:%d eval return(redis.call('incr',KEYS[1])) 1 n", time.Now().UnixMicro())

	expect(t, narrow, addr, "hset h f 7", "1")
	for _, commands := range []string{deletion, "multi; " + deletion + "; exec"} {
		if got := fmt.Sprint(converse(t, narrow, addr).say(commands)); !strings.Contains(got, "NOPERM") {
			t.Errorf("%s: %s", commands, got)
		}
	}
	expect(t, narrow, addr, "eval_ro return(redis.call('hget',KEYS[1],'f')) 1 h", "7")
	expect(t, narrow, addr, counting, "1")
	expect(t, wide, addr, counting, "1")
	expect(t, wide, addr, deletion, "1")
}
