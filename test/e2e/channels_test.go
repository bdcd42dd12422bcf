package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/resp"
)

func foundWithChannels(t *testing.T, options local.Options) *local.Cluster {
	grid := found(t, options)
	_, err := grid.Run(t.Context(), "configure", "--channels", "ch:", "--channels", "a,b")
	must(t, err)
	return grid
}

func (c *conversation) hear() (resp.Value, error) {
	must(c.t, c.conn.SetDeadline(time.Now().Add(patience)))
	return c.replies.Read()
}

// expect checks how the reply to each command starts. An arrow parts them.
func (c *conversation) expect(lines ...string) {
	c.t.Helper()
	for _, line := range lines {
		command, want, _ := strings.Cut(line, " -> ")
		if got := c.pipeline(command)[0].String(); !strings.HasPrefix(got, want) {
			c.t.Errorf("%s: got %s, want %s", command, got, want)
		}
	}
}

// hearUpTo returns all that a subscriber gets before a message with that text.
func (c *conversation) hearUpTo(last string) (heard []string) {
	for {
		reply, err := c.hear()
		if must(c.t, err); strings.HasSuffix(reply.String(), fmt.Sprintf("%q]", last)) {
			return heard
		}
		heard = append(heard, reply.String())
	}
}

func TestChannelsGiveValkeysMessages(t *testing.T) {
	t.Parallel()
	grid, valkey := foundWithChannels(t, local.Options{Nodes: 3}), startValkey(t)
	servers := map[string][2]string{"a node": {"tcp", grid.Nodes[1].Addr}, "the agent": {"unix", startAgent(t, grid).socket}}
	play := func(network, addr, tag string, protocol int) (record []string) {
		random, name := rand.New(rand.NewPCG(1, 2)), "ch:{"+tag+"}"
		publisher, subscriber := talkTo(t, network, addr), talkTo(t, network, addr)
		subscriber.pipeline(fmt.Sprint("HELLO ", protocol))
		note := func(c *conversation, commands ...string) {
			for _, reply := range c.pipeline(commands...) {
				record = append(record, reply.String())
			}
		}
		note(publisher, "PUBLISH "+name+" unheard", "PUBLISH "+name, "SPUBLISH "+name+" a b")
		for _, family := range []string{"", "S"} {
			note(subscriber, family+"SUBSCRIBE "+name)
			for range 20 {
				var batch []string
				for range 20 {
					verb, message := []string{"PUBLISH", "SPUBLISH"}[random.IntN(2)], strings.Repeat(fmt.Sprint(random.Int()), 1+random.IntN(2)*random.IntN(2000))
					batch = append(batch, [][]string{
						{fmt.Sprint(verb, " ", name, " ", message)},
						{fmt.Sprint("EVAL redis.call(ARGV[1],KEYS[1],ARGV[2]) 1 ", name, " ", verb, " ", message)},
						{"MULTI", fmt.Sprint(verb, " ", name, " ", message), "EXEC"},
					}[random.IntN(3)]...)
				}
				publisher.pipeline(batch...)
				note(publisher, family+"PUBLISH "+name+" end")
				record = append(record, subscriber.hearUpTo("end")...)
				note(subscriber, family+"SUBSCRIBE "+name)
			}
			note(subscriber, family+"UNSUBSCRIBE")
		}
		return record
	}
	for server, at := range servers {
		for protocol := 2; protocol <= 3; protocol++ {
			tag := fmt.Sprint(at[0], protocol)
			want, got := play("unix", valkey.conn.RemoteAddr().String(), tag, protocol), play(at[0], at[1], tag, protocol)
			for i := range want {
				if i >= len(got) || got[i] != want[i] {
					t.Fatalf("at %s in RESP%d, reply %d: got %.200q, want %.200q", server, protocol, i, got[min(i, len(got)):], want[i:])
				}
			}
		}
	}
}

func TestChannelsBesideKeys(t *testing.T) {
	t.Parallel()
	grid := foundWithChannels(t, local.Options{Nodes: 3})
	dial := func(node int) *conversation { return talkTo(t, "tcp", grid.Nodes[node].Addr) }
	c, subscriber, follower, id := dial(0), dial(1), dial(2), fmt.Sprint("id:", time.Now().UnixMicro())
	const notConfigured = `-ERR this name is a key, and no channel: "regrid configure --channels`
	follower.expect(`PSUBSCRIBE c* -> ["psubscribe"`)
	subscriber.expect(`SUBSCRIBE ch:{1} -> ["subscribe" "ch:{1}" 1]`)
	c.expect(
		"PUBLISH key m -> "+notConfigured, "EVAL redis.call('publish',KEYS[1],'m') 1 key -> "+notConfigured, "PUBLISH a,b m -> 0", "PUBLISH a m -> "+notConfigured,
		"SET ch:key v -> OK", "PUBLISH ch:key m -> 0", `SUBSCRIBE ch:key -> -WRONGTYPE`, `PSUBSCRIBE ch:* -> -ERR a pattern follows keys`,
		"TYPE ch:{1} -> channel", `SET ch:{1} v -> -WRONGTYPE`, `PERSIST ch:{1} -> -WRONGTYPE`, `LPUSH ch:{1} v -> -WRONGTYPE`,
		`RENAME ch:{1} {1}x -> -WRONGTYPE`, "REG.DUMP ch:{1} -> nil", "DBSIZE -> 1",
		"ONCE "+id+" PUBLISH ch:{1} first -> 1", "ONCE "+id+" PUBLISH ch:{1} first -> 1", "REG.RESOLVE ch:{1} "+id+" -> 1",
		`EVAL redis.call('publish',KEYS[1],'undone')error('no') 1 ch:{1} -> -ERR`, "EVAL redis.call('publish','ch:{1}','second') 1 1 -> nil",
		`EVAL redis.call('publish','ch:{1}','far') 1 2 -> -ERR a script can use only`, "PUBLISH ch:{1} end -> 1", "SET ch:key end -> OK",
	)
	if got := fmt.Sprint(subscriber.hearUpTo("end")); got != `[["message" "ch:{1}" "first"] ["message" "ch:{1}" "second"]]` {
		t.Errorf("the subscriber heard %s", got)
	}
	if got := fmt.Sprint(follower.hearUpTo("2 end")); strings.Contains(got, "{1}") {
		t.Errorf("the follower of keys heard %s", got)
	}
	if out, err := grid.Run(t.Context(), "export"); err != nil || strings.Contains(string(out), "ch:{1}") || !strings.Contains(string(out), "ch:key") {
		t.Errorf("the export: %v\n%s", err, out)
	}
	c.expect("DEL ch:{1} -> 1")
	if reply, err := subscriber.hear(); !errors.Is(err, io.EOF) {
		t.Errorf("after the end of its channel, the subscriber heard %s", reply)
	}
	_, err := grid.Run(t.Context(), "configure", "--no-channels", "ch:")
	must(t, err)
	c.expect("PUBLISH ch:{1} m -> "+notConfigured, "PUBLISH a,b m -> 0")
}

func TestWhoSubscribedBeforeItsNameBecameAChannelIsDisconnected(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 1})
	subscribers := []*conversation{talkTo(t, "tcp", grid.Nodes[0].Addr), talkTo(t, "unix", startAgent(t, grid).socket)}
	bystander := talkTo(t, "tcp", grid.Nodes[0].Addr)
	for i, c := range append(subscribers, bystander) {
		c.pipeline("SUBSCRIBE " + []string{"ch:a", "ch:a", "key"}[i])
		c.mustHear(`["message"`)
	}
	_, err := grid.Run(t.Context(), "configure", "--channels", "ch:")
	must(t, err)
	for _, c := range subscribers {
		if reply, err := c.hear(); reply.Kind != resp.Error && !errors.Is(err, io.EOF) {
			t.Errorf("got %s and %v, want the end", reply, err)
		}
	}
	bystander.expect(`PING -> ["pong"`)
}

func TestChannelsKeepToRights(t *testing.T) {
	t.Parallel()
	dir, _, anonymous := makeCreds(t)
	writeFile(t, dir, creds.UsersFile, "user narrow on >p ~ch:* &ch:own* +@all\nuser mute on >p ~* +@all -publish\nuser reads on >p %R~* +@all\n")
	grid := foundWithChannels(t, local.Options{Nodes: 1, Creds: dir})
	as := func(user string) *conversation {
		return converse(t, remote.Target{TLS: anonymous.TLS, User: user, Password: "p"}, grid.Nodes[0].Addr)
	}
	const script, denied = "EVAL return(redis.call('publish',KEYS[1],'m')) 1 ", ` -> -NOPERM`
	as("reads").expect("PUBLISH ch:own m"+denied, `SUBSCRIBE ch:own -> ["subscribe"`)
	as("narrow").expect("PUBLISH ch:own m -> 1", script+"ch:own -> 1", "PUBLISH ch:other m"+denied, script+"ch:other"+denied, "SUBSCRIBE ch:other"+denied)
	as("mute").expect("PUBLISH ch:own m"+denied, script+"ch:own"+denied, "SPUBLISH ch:own m -> 1")
}

// A subscriber that reads nothing is disconnected after all that it was sent in order, and holds up no other.
func TestASlowSubscriberIsDisconnected(t *testing.T) {
	t.Parallel()
	grid := foundWithChannels(t, local.Options{Nodes: 1})
	slow, quick, c := talkTo(t, "tcp", grid.Nodes[0].Addr), talkTo(t, "tcp", grid.Nodes[0].Addr), dialClient(t, grid)
	slow.pipeline("SUBSCRIBE ch:1")
	quick.pipeline("SUBSCRIBE ch:1")
	const messages = 64
	for i := range messages {
		_, err := c.Publish(t.Context(), "ch:1", []byte(strings.Repeat(strconv.Itoa(i%10), op.MaxValue)))
		must(t, err)
		if reply, err := quick.hear(); err != nil || len(reply.Elems) != 3 || len(reply.Elems[2].Bytes) != op.MaxValue {
			t.Fatalf("message %d: %.100s, %v", i, reply, err)
		}
	}
	for i := 0; ; i++ {
		reply, err := slow.hear()
		if errors.Is(err, io.EOF) && i < messages {
			break
		} else if len(reply.Elems) != 3 || int(reply.Elems[2].Bytes[0]-'0') != i%10 {
			t.Fatalf("message %d: %.100s", i, reply)
		}
	}
}

func TestSubscribersHearEachMessageThroughKillsAndAFreeze(t *testing.T) {
	const messages = 1500
	grid := foundWithChannels(t, local.Options{Nodes: 3})
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	var hearing sync.WaitGroup
	defer cancel()
	defer hearing.Wait()
	demand := func(who string, next func() ([]byte, error)) {
		hearing.Go(func() {
			for i := range 2 * messages {
				if message, err := next(); err != nil || string(message) != strconv.Itoa(i+1) {
					t.Errorf("%s: got %q and %v, want %d", who, message, err, i+1)
					return
				}
			}
		})
	}
	for range 4 {
		s, err := dialClient(t, grid).Subscribe(ctx, "ch:{1}")
		must(t, err)
		demand("the Go client", func() ([]byte, error) { return s.Next(ctx) })
	}
	guest := talkTo(t, "unix", startAgent(t, grid).socket)
	guest.pipeline("SUBSCRIBE ch:{1}")
	demand("the agent", func() ([]byte, error) {
		reply, err := guest.hear()
		if len(reply.Elems) != 3 {
			return nil, errors.Join(err, reply.Err())
		}
		return reply.Elems[2].Bytes, nil
	})
	c := dialClient(t, grid)
	publish := func(int) error {
		_, err := c.EvalKeys(ctx, "redis.call('publish', KEYS[2], redis.call('incr', KEYS[1]))", []string{"1", "ch:{1}"}, nil)
		return err
	}
	throughKills(t, grid, messages, 8, publish)
	grid.Nodes[0].Pause()
	for i := range messages {
		must(t, publish(i))
	}
	if _, err := c.Subscribe(ctx, "key"); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("subscribing to a key: %v", err)
	}
	if _, err := c.Wait(ctx, "ch:{1}", 0); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("watching a channel: %v", err)
	}
}

// No scan shows a channel, so to an import its name is free.
func TestAnImportRestoresAKeyWhoseNameHasBecomeAChannel(t *testing.T) {
	t.Parallel()
	grid, file := foundBriefly(t, local.Options{Nodes: 3}), filepath.Join(t.TempDir(), "backup")
	run := func(args ...string) {
		_, err := grid.Run(t.Context(), args...)
		must(t, err)
	}
	c := talkTo(t, "tcp", grid.Nodes[0].Addr)
	c.expect(`SET ch:text hello -> OK`, `RPUSH ch:list a b -> 2`)
	run("configure", "--channels", "ch:")
	run("export", file)
	c.expect(`DEL ch:text -> 1`, `DEL ch:list -> 1`)
	for _, name := range []string{"ch:text", "ch:list"} {
		talkTo(t, "tcp", grid.Nodes[1].Addr).expect("SUBSCRIBE " + name + ` -> ["subscribe"`)
	}
	run("import", file)
	c.expect(`GET ch:text -> "hello"`, `LRANGE ch:list 0 -1 -> ["a"`)
}

func TestASubscriberThatIsBehindGetsItsMessagesBeforeItsSubscriptionEnds(t *testing.T) {
	t.Parallel()
	grid, padding := foundWithChannels(t, local.Options{Nodes: 3}), strings.Repeat("x", 4000)
	for i, end := range []string{"UNSUBSCRIBE", "UNSUBSCRIBE ch:1", "RESET"} {
		const count = 1000
		publisher, subscriber, name := talkTo(t, "tcp", grid.Nodes[0].Addr), talkTo(t, "tcp", grid.Nodes[1].Addr), fmt.Sprint("ch:", i)
		subscriber.pipeline("SUBSCRIBE " + name)
		for n := range count {
			publisher.expect(fmt.Sprint("PUBLISH ", name, " ", n, padding, " -> 1"))
		}
		heard := 0
		for reply := subscriber.pipeline(end)[0]; reply.String() == fmt.Sprintf(`["message" %q "%d%s"]`, name, heard, padding); heard++ {
			var err error
			reply, err = subscriber.hear()
			must(t, err)
		}
		if heard != count {
			t.Errorf("%s came after %d messages of %d", end, heard, count)
		}
		subscriber.expect("PING -> PONG")
	}
}

func TestEachChannelOfASubscriptionCountsTowardItsUsersRate(t *testing.T) {
	t.Parallel()
	dir, passwords, admin := makeCreds(t)
	admin.Password = passwords.admin
	password := strings.Repeat("p", 32)
	writeFile(t, dir, "users.acl", fmt.Sprintf("user slow on >%[1]s rate=1 ~* +@all\nuser quick on >%[1]s rate=200 ~* +@all\n", password))
	addr := foundWithChannels(t, local.Options{Nodes: 1, Creds: dir}).Nodes[0].Addr
	subscribed := func(user, greeting string, count int) *conversation {
		target := admin
		target.User, target.Password = user, password
		c, command := converse(t, target, addr), "SUBSCRIBE"
		for i := range count {
			command += fmt.Sprint(" ch:", i)
		}
		c.pipeline(greeting)
		c.pipeline(command)
		for range count - 1 {
			_, err := c.hear()
			must(t, err)
		}
		return c
	}
	subscribed("slow", "CLUSTER ID", 1000).expect("SUBSCRIBE ch:more -> -ERR TRYAGAIN")
	began := time.Now()
	subscribed("quick", "PING", 260).expect(`SUBSCRIBE ch:more -> ["subscribe" "ch:more" 261]`) // A stock library would not ask again, so it waits.
	if waited := time.Since(began); waited < 250*time.Millisecond {
		t.Errorf("61 names beyond a second's worth took %v", waited)
	}
}
