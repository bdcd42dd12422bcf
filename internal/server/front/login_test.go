package front

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/front/login"
	"github.com/regrid/regrid/internal/server/front/stats"
)

// usersOf gives the roles the passwords m, r, w and a.
func usersOf(t testing.TB, lines ...string) *acl.Users {
	listed, err := acl.Parse(lines)
	must(t, err)
	users, err := acl.NewUsers(listed, map[acl.Hash]*acl.User{
		acl.HashOf("m"): acl.MetricsRole, acl.HashOf("r"): acl.ReaderRole, acl.HashOf("w"): acl.WriterRole, acl.HashOf("a"): acl.AdminRole,
	})
	must(t, err)
	return users
}

func withUsers(t testing.TB, lines ...string) Config {
	return Config{Users: acl.NewDirectory(usersOf(t, lines...))}
}

const promo = "user promo on >p ~promo:* +@all"

func TestRoles(t *testing.T) {
	startRig(t, withUsers(t)).dial().takeTurns(`
		GET k                  -> -NOAUTH ...
		HELLO 3                -> -NOAUTH ...
		AUTH x                 -> -WRONGPASS ...
		HELLO 3 AUTH default r -> ["server" ...
		GET k                  -> "k"
		SET k 1                -> -NOPERM ...
		EVAL return 1 k        -> -NOPERM ...
		REG.RESOLVE k a:1799152840123456 -> -NOPERM ...
		MULTI                  -> OK
		DEL k                  -> -NOPERM ...
		EXEC                   -> -EXECABORT ...
		REGRID status          -> "status "
		AUTH w                 -> OK
		SET k 1                -> "k"
		REGRID init {}         -> -NOPERM User role:writer has no permissions to run the 'regrid|admin' command
		CLIENT LIST            -> -NOPERM ...
		FLUSHALL               -> -NOPERM ...
		CONFIG GET databases   -> ["databases" "1"]
		AUTH m                 -> OK
		GET k                  -> -NOPERM ...
		SCAN 0                 -> -NOPERM ...
		REGRID status          -> -NOPERM ...
		AUTH someone a         -> OK
		REGRID init {}         -> "init {}"
		RESET                  -> RESET
		GET k                  -> -NOAUTH ...`)
}

func TestGuestsCanOnlyLogIn(t *testing.T) {
	for _, name := range acl.Names() {
		if acl.Named(name).IsOpen() != slices.Contains([]string{"auth", "hello", "quit", "reset"}, name) {
			t.Errorf("%s is open to guests: %v", name, acl.Named(name).IsOpen())
		}
	}
	r := startRig(t, withUsers(t))
	guesser, hog := r.dial(), r.dial()
	guesser.converse(strings.Repeat("AUTH x -> -WRONGPASS ...\n", login.MaxFailures))
	guesser.expectEnd()
	hog.sendRaw("*1\r\n$100000\r\n")
	hog.expect("-ERR Protocol error: unauthenticated...")
	hog.expectEnd()
}

func TestEveryRightIsACommandOfTheServer(t *testing.T) {
	names := []string{acl.Metrics.String(), acl.Admin.String()}
	for _, spec := range command.Specs() {
		if spec.Name != "once" {
			names = append(names, spec.Name)
		}
	}
	for _, b := range New(Config{}, new(fakeBackend), nil).builtins {
		if b.Run != nil {
			names = append(names, b.Right.String())
		}
		for _, sub := range b.Subcommands {
			names = append(names, sub.Right.String())
		}
	}
	expectKeys(t, names, acl.Names())
}

func TestUsers(t *testing.T) {
	r := startRig(t, withUsers(t, promo, "user lister on >l ~* +scan +multi +incr", "user gone off >g ~* +@all"))
	r.dial().converse(`
		AUTH p                -> -WRONGPASS ...
		AUTH gone g           -> -WRONGPASS ...
		AUTH promo w          -> OK
		ACL WHOAMI            -> "role:writer"
		ACL LIST              -> -NOPERM ...
		HELLO 3 AUTH promo p  -> ["server" ...
		ACL WHOAMI            -> "promo"
		INCR promo:1          -> "promo:1"
		INCR lease:1          -> -NOPERM No permissions to access a key
		SUBSCRIBE promo:1 x   -> -NOPERM No permissions to access a channel
		DBSIZE                -> -NOPERM User promo has no permissions to run the 'dbsize' command, which needs the right to read every key
		REGRID remove {}      -> -NOPERM ...
		WATCH lease:1         -> -NOPERM ...
		MULTI                 -> OK
		INCR promo:1          -> QUEUED
		EXEC                  -> -EXECABORT ...
		AUTH lister l         -> OK
		GET k                 -> -NOPERM User lister has no permissions to run the 'get' command
		ONCE a:1799152840123456 INCR k -> "k"
		ONCE a:1799152840123456 DEL k  -> -NOPERM User lister has no permissions to run the 'del' command
		SCAN 0 WITH DUMPS     -> -NOPERM User lister has no permissions to run the 'reg.dump' command
		MULTI                 -> OK
		INCR k                -> QUEUED
		ONCE a:1799152840123456 EXEC   -> -NOPERM User lister has no permissions to run the 'exec' command`)
	r.dial().converse(`
		AUTH a            -> OK
		ACL USERS         -> ["promo" "lister" "gone"]
		ACL LIST          -> ["user promo on #148de9c5a7a44d19e56cd9ae1a554bf67847afb0c58f6e12fa29ac7ddfca9940 ~promo:* +@all" ...
		ACL SETUSER x on  -> -ERR edit users.acl ...`)
}

func TestScanPassesOverOthersKeysWithoutATrace(t *testing.T) {
	r := startRig(t, withUsers(t, "user few on >p ~key1? %W~* +@all"))
	newKeyspace(r)
	c := r.dial()
	c.converse("AUTH few p -> OK")
	got, _ := c.scanFrom("0", "COUNT 1")
	expectKeys(t, got, strings.Fields("key10 key11 key12 key13 key14 key15 key16 key17 key18 key19"))
}

func TestWithdrawalEndsOnlyTheConnectionsThatLoseSomething(t *testing.T) {
	for after, ends := range map[string]bool{
		promo: false,
		"user promo on >p >new ~promo* %R~surge:* +@all": false,
		"":                                         true,
		"user promo off >p ~promo:* +@all":         true,
		"user promo on >new ~promo:* +@all":        true,
		"user promo on >p %R~promo:* +@all":        true,
		"user promo on >p ~promo:1 +@all":          true,
		"user promo on >p ~promo:* &promo:2 +@all": true,
		"user promo on >p ~promo:* +@all -scan":    true,
	} {
		t.Run(after, func(t *testing.T) {
			config := withUsers(t, promo)
			r := startRig(t, config)
			w := watch(r, 1, "v")
			idle, subscriber, waiter, writer := r.dial(), r.dial(), r.dial(), r.dial()
			writer.converse("AUTH w -> OK")
			idle.converse("AUTH promo p -> OK")
			subscriber.converse(`AUTH promo p -> OK
				SUBSCRIBE promo:1 -> ["subscribe" "promo:1" 1]`)
			subscriber.expect(`["message" "promo:1" "1 v"]`)
			waiter.sendRaw("AUTH promo p\r\nREG.WAIT promo:1 1 60000\r\n")
			waiter.expect("OK")
			w.awaitWatchers(2)

			config.Users.Replace(usersOf(t, after))
			writer.converse("PING -> PONG")
			if ends {
				waiter.expect("-ERR TRYAGAIN ...")
				for _, c := range []*testClient{idle, subscriber, waiter} {
					c.expectEnd()
				}
				return
			}
			w.set(2, "new")
			waiter.expect(`[2 "new"]`)
			subscriber.expect(`["message" "promo:1" "2 new"]`)
			if after != promo {
				idle.converse(`REG.WAIT surge:1 0 0 -> [2 "new"]`)
			}
		})
	}
}

// A client that is cut off in the middle of a pipeline sends all of it again.
func TestWithdrawalAnswersTheRestOfAPipelineOfWrites(t *testing.T) {
	config := withUsers(t, promo)
	r := startRig(t, config)
	r.server.quietTime = 2 * time.Second
	c := r.dial()
	c.converse("AUTH promo p -> OK")
	r.hold()
	c.sendRaw("INCR promo:1\r\nINCR promo:2\r\nSUBSCRIBE promo:1\r\nINCR promo:3\r\n")
	r.awaitHeld(2)
	r.await("the subscription to wait", func(s stats.Stats) bool { return s.Commands == 4 })
	config.Users.Replace(usersOf(t))
	c.sendRaw(encode("SET promo:4 " + strings.Repeat("v", 2*maxGuestBytes)))
	r.release()
	c.expect(`"promo:1"`, `"promo:2"`, "-NOAUTH ...", "-NOAUTH ...", "-NOAUTH ...")
	c.expectEnd()
}

func TestWithdrawalWaitsForTheEndOfASlowPipeline(t *testing.T) {
	config := withUsers(t, promo)
	r := startRig(t, config)
	r.server.drainTime, r.server.quietTime = 0, patience
	c := r.dial()
	c.converse("AUTH promo p -> OK\nINCR promo:1 -> \"promo:1\"")
	config.Users.Replace(usersOf(t))
	r.sendSlowly(c, "INCR promo:2", 20)
	r.fallQuiet()
	c.expect(slices.Repeat([]string{"-NOAUTH ..."}, 20)...)
	c.expectEnd()
}

func TestAWithdrawnWriterThatIsNeverQuietIsClosedInTheEnd(t *testing.T) {
	config := withUsers(t, promo)
	r := startRig(t, config)
	r.server.quietTime, r.server.pipelineTime = 2*patience, time.Millisecond
	c := r.dial()
	c.converse("AUTH promo p -> OK\nINCR promo:1 -> \"promo:1\"")
	config.Users.Replace(usersOf(t))
	c.expectEnd()
}

func TestAWriterThatLosesARightKeepsTheRestUntilItIsClosed(t *testing.T) {
	config := withUsers(t, "user promo on >p ~promo:* ~other:* +@all")
	r := startRig(t, config)
	r.server.quietTime = 2 * patience
	c := r.dial()
	c.converse("AUTH promo p -> OK")
	c.converse(`INCR other:1 -> "other:1"`)
	config.Users.Replace(usersOf(t, promo))
	c.converse(`INCR promo:1 -> "promo:1"`)
	c.converse("INCR other:1 -> -NOPERM ...")
	r.fallQuiet()
	c.expectEnd()
}

func TestSubscriptionsDoNotPassToAUserWithFewerRights(t *testing.T) {
	r := startRig(t, withUsers(t, promo))
	watch(r, 1, "v")
	c := r.dial()
	c.converse(`HELLO 3 AUTH default w -> ["server" ...
		SUBSCRIBE lease:1 -> ["subscribe" "lease:1" 1]`)
	c.expect(`["message" "lease:1" "1 v"]`)
	c.converse("AUTH promo p -> -ERR unsubscribe before ...\nAUTH a -> OK")
}

type lockedBuffer struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(p)
}

func TestRefusedLoginsAndAdminsActsAreLogged(t *testing.T) {
	var log lockedBuffer
	config := withUsers(t, promo, "user ops on >o ~* +@all")
	config.Log = slog.New(slog.NewTextHandler(&log, nil))
	startRig(t, config).dial().converse(`
		AUTH promo hunter2  -> -WRONGPASS ...
		AUTH hunter2 promo  -> -WRONGPASS ...
		HELLO 3 AUTH hunter2 x -> -WRONGPASS ...
		AUTH ops o          -> OK
		REGRID status       -> "status "
		REGRID remove n3    -> "remove n3"
		CLIENT KILL ID 99   -> 0`)
	log.mu.Lock()
	defer log.mu.Unlock()
	text := log.text.String()
	for line, want := range map[string]bool{
		`"refused a login" user=promo client=127.0.0.1:`: true, `act="REGRID remove n3" user=ops client=127.0.0.1:`: true,
		`"refused a login" user=(unknown) client=127.0.0.1:`: true, `act="CLIENT KILL id 99"`: true, "hunter2": false, "status": false,
	} {
		if strings.Contains(text, line) != want {
			t.Errorf("the log should have %s: %v\n%s", line, want, text)
		}
	}
}

func TestAScriptThatItsUserMayNotRunIsNotStored(t *testing.T) {
	r := startRig(t, withUsers(t, "user app on >p ~* +@all -eval"))
	r.dial().converse("AUTH app p -> OK\nEVAL return 1 k -> -NOPERM ...\nSCRIPT EXISTS 63143b6f8007b98c53ca2149822777b3566f9241 -> [0]")
}
