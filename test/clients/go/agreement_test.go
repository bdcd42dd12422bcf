package clients

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/regrid/regrid/clients/go/regridredis"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
)

// A node, the agent and the go-redis package are three Redis servers. This file gives them the same random commands.

var sequences = flag.Int("sequences", 40, "how many the agent and the package are each given")

// In these, # stands for one of a few keys with one hash tag, and ! for a key of another slot.
var (
	soundCommands = strings.Split(`GET #,SET # 1,SET # x,SET # 2 GET,INCR #,DEL #,DEL # #,GETDEL #,APPEND # 3,MGET # #,MSET # 4 # 5,EXISTS #,RENAME # #,`+
		`RPUSH # a b,LPOP #,LRANGE # 0 -1,LMOVE # # LEFT RIGHT,HSET # f 1,HGETALL #,ZADD # 1.5 m,ZRANGE # 0 -1 WITHSCORES,MGET # !,DEL # !,SET ! 6,`+
		`BLPOP # 0.002,BLMOVE # # LEFT LEFT 0.002,BRPOPLPUSH # # 0.002,BZPOPMIN # 0x.01,PING,ECHO x,SELECT 0,`+
		`EVAL return(redis.call(ARGV[1]<comma>KEYS[1])) 1 # GET,EVAL return(redis.call(ARGV[1]<comma>KEYS[1])) 1 # INCR,EVAL return(1) 0`, ",")
	boundaries  = strings.Split("MULTI,MULTI,MULTI,EXEC,EXEC,EXEC,EXEC,DISCARD,WATCH #,WATCH #,WATCH # #,UNWATCH", ",")
	badCommands = strings.Split(`MULTI x,EXEC x,EXEC # 1,DISCARD x,UNWATCH x,WATCH,WATCH # !,GET,SET #,INCRBY # x,NOSUCH #,SUNION # !,RENAME # !,SELECT 1,`+
		`BLPOP # 1e30,BLPOP # -1,BLPOP # inf,BLPOP # x,BLPOP #,SCRIPT NOSUCH,SCRIPT,CLIENT NOSUCH,CLIENT SETNAME,CLUSTER NOSUCH,HELLO 4,AUTH,SUBSCRIBE,RESET x,ONCE,`+
		`EVALSHA 0000000000000000000000000000000000000000 1 #,EVAL_RO return(redis.error_reply('OWN')) 1 #,EVAL return(redis.error_reply('OWN')) 0,EVAL ( 1 #,`+
		`SET # <long>,SET # <long> GET,MGET # <many>,SADD # <many>,WATCH # <many>,RESET,QUIT`, ",")
)

func randomSequence(random *mathrand.Rand) (lines []string) {
	for range 60 {
		kind := [][]string{soundCommands, soundCommands, soundCommands, soundCommands, boundaries, boundaries, badCommands}[random.IntN(7)]
		line := kind[random.IntN(len(kind))]
		for strings.Contains(line, "#") {
			line = strings.Replace(line, "#", fmt.Sprint("{%}", random.IntN(3)), 1)
		}
		lines = append(lines, line)
	}
	return lines
}

// server is a connection whose keys have a name of their own in place of %.
type server struct {
	net.Conn
	t       *testing.T
	name    string
	replies *resp.Reader
}

func serverAt(t *testing.T, conn net.Conn) *server {
	t.Cleanup(func() { conn.Close() })
	return &server{conn, t, rand.Text(), resp.NewReader(conn)}
}

func dialServer(t *testing.T, addr string) *server {
	conn, err := net.Dial("tcp", addr)
	must(t, err)
	return serverAt(t, conn)
}

func (s *server) do(lines ...string) (replies []string) {
	var pipeline []byte
	for _, line := range lines {
		var words []string
		for word := range strings.FieldsSeq(strings.NewReplacer("<comma>", ",", "%", s.name, "!", s.elsewhere()).Replace(line)) {
			switch word {
			case "<long>":
				words = append(words, strings.Repeat("x", resp.MaxCommand))
			case "<many>":
				words = append(words, slices.Repeat([]string{"{" + s.name + "}9"}, resp.MaxArgs)...)
			default:
				words = append(words, word)
			}
		}
		pipeline = resp.AppendCommand(pipeline, words...)
	}
	must(s.t, s.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err := s.Write(pipeline)
	must(s.t, err)
	for _, line := range lines {
		if _, err := s.replies.Read(); err != nil {
			s.t.Fatalf("%s of %q got no reply: %v", line, lines, err)
		}
		replies = append(replies, strings.ReplaceAll(string(s.replies.Encoded()), s.name, "%"))
	}
	return replies
}

func (s *server) elsewhere() string {
	for key := s.name + "+"; ; key += "+" {
		if keyslot.Of([]byte(key)) != keyslot.Of([]byte(s.name)) {
			return key
		}
	}
}

func startAgent(t *testing.T) (port string) {
	cmd := exec.Command(filepath.Join(filepath.Dir(os.Getenv("RIG")), "regrid"), "agent", "--addr", addr("OPEN_PORT"), "--listen", "127.0.0.1:0", "--timeout", "1m")
	cmd.Stderr = os.Stderr
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	line, err := bufio.NewReader(out).ReadString('\n')
	must(t, err)
	return strings.TrimSpace(strings.TrimPrefix(line, "ready "))
}

func TestTheAgentAndThePackageAgreeWithANode(t *testing.T) {
	agent := startAgent(t)
	for name, dial := range map[string]func(*testing.T) *server{
		"agent": func(t *testing.T) *server { return dialServer(t, agent) },
		"package": func(t *testing.T) *server {
			c, taker := regridredis.New(redis.NewClient, &redis.Options{Addr: addr("OPEN_PORT")}), new(connTaker)
			t.Cleanup(func() { c.Close() })
			c.AddHook(taker)
			must(t, c.Ping(t.Context()).Err())
			return serverAt(t, taker.conn)
		},
	} {
		for seed := range uint64(*sequences) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				random := mathrand.New(mathrand.NewPCG(seed, 0))
				c := comparison{t: t, subject: dial(t), node: dialServer(t, addr("OPEN_PORT"))}
				c.subject.do(fmt.Sprint("HELLO ", 2+seed%2), "PING")
				c.node.do(fmt.Sprint("HELLO ", 2+seed%2))
				for pipeline := range slices.Chunk(randomSequence(random), 1<<random.IntN(6)) {
					if !c.run(pipeline) {
						break
					}
				}
				c.compareData()
			})
		}
	}
}

// comparison sends pipelines to its subject, and then the same commands to a node one by one.
type comparison struct {
	t             *testing.T
	subject, node *server
	history       []string
	// refused is set if some command has been, since the last transaction.
	inMulti, refused bool
}

const barred = "-ERR TRYAGAIN an earlier command that reads the key failed"

func failed(reply string) bool { return reply[0] == '-' }

func withholds(reply string) bool {
	return failed(reply) && resp.Withholds([]byte(strings.TrimSpace(reply[1:])))
}

// run reports false once the connection is over.
func (c *comparison) run(pipeline []string) bool {
	replies := c.subject.do(pipeline...)
	unread := map[string]bool{}
	for i, line := range pipeline {
		got, replay := replies[i], line
		if strings.HasPrefix(got, barred) { // It counts as a refusal, and has no other effect.
			if replay = "NOSUCH"; c.inMulti {
				replay = "DISCARD"
			}
			if !slices.ContainsFunc(replies[:i], withholds) {
				c.fail("%s was barred behind no refusal", line)
			}
		}
		if c.refused && strings.Contains(got, "or a command since, was refused") { // A node lets a wrong argument pass.
			replay = "DISCARD"
		}
		want := c.node.do(replay)[0]
		c.history = append(c.history, fmt.Sprintf("%s: %.80q", line, got))
		if replay == line && got != want && !c.mayDiffer(line, got, want) {
			c.fail("%s got %.200q, and from a node %.200q", line, got, want)
		}
		words := strings.Fields(line)
		switch {
		case c.inMulti:
		case words[0] == "DEL" && unread[words[1]] && !failed(got):
			c.fail("%s ran behind a refused read", line)
		case withholds(got) && len(words) > 1 && slices.Contains([]string{"GET", "MGET", "SUNION", "BLPOP", "LRANGE"}, words[0]):
			unread[words[1]] = true
		}
		c.refused = (c.refused || withholds(got)) && line != "RESET" && (!c.inMulti || words[0] != "EXEC" && line != "DISCARD")
		c.inMulti = words[0] == "MULTI" || c.inMulti && words[0] != "EXEC" && line != "DISCARD" && line != "RESET"
		if line == "QUIT" {
			if slices.ContainsFunc(replies[i+1:], func(reply string) bool { return !failed(reply) }) {
				c.fail("behind QUIT came %q", replies[i+1:])
			}
			return false
		}
	}
	return true
}

// mayDiffer has the differences that are allowed, beside the two refusals that run replays in its own way.
func (c *comparison) mayDiffer(line, got, want string) bool {
	switch {
	case c.inMulti && line == "EXEC": // A node judges each step as it comes, and the others at the end.
		return failed(got) && failed(want)
	case c.inMulti:
		return failed(want) && (failed(got) || got == "+QUEUED\r\n")
	}
	return strings.HasPrefix(line, "WATCH") && got == "+OK\r\n" && strings.HasPrefix(want, "-CROSSSLOT") // That too is left to EXEC.
}

func (c *comparison) fail(format string, args ...any) {
	c.t.Fatalf(format+", after:\n%s", append(args, strings.Join(c.history[max(len(c.history)-12, 0):], "\n"))...)
}

func (c *comparison) compareData() {
	contents := func(of *server) (all []string) {
		reader := dialServer(c.t, addr("OPEN_PORT"))
		reader.name = of.name
		for _, key := range []string{"{%}0", "{%}1", "{%}2", "{%}9", "!"} {
			read := map[string]string{"+list\r\n": "LRANGE # 0 -1", "+hash\r\n": "HGETALL #", "+zset\r\n": "ZRANGE # 0 -1"}[reader.do("TYPE " + key)[0]]
			all = append(all, reader.do(strings.Replace(cmp.Or(read, "GET #"), "#", key, 1))...)
		}
		return all
	}
	if got, want := contents(c.subject), contents(c.node); !slices.Equal(got, want) {
		c.fail("the keys hold %q, and at a node %q", got, want)
	}
}
