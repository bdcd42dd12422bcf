package load

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/resp"
)

func dropping(kind string, which func(message []byte) bool) liar {
	return liar{reply: func(v *resp.Value) bool {
		return len(v.Elems) == 0 || string(v.Elems[0].Bytes) != kind || !which(v.Elems[len(v.Elems)-1].Bytes)
	}}
}

func isDeletion(message []byte) bool { return !bytes.Contains(message, []byte(" ")) }

// inflateDeletions makes the number of the next message seem to go back.
func inflateDeletions(v *resp.Value) bool {
	if len(v.Elems) == 3 && string(v.Elems[0].Bytes) == "message" && isDeletion(v.Elems[2].Bytes) {
		v.Elems[2].Bytes = []byte("1000000000")
	}
	return true
}

func refuseCounts(v *resp.Value) bool {
	if v.Kind == resp.Integer {
		*v = resp.Value{Kind: resp.Error, Bytes: []byte("TRYAGAIN")}
	}
	return true
}

// securedNode has the TeamUsers, and others with the same password and wrong rights.
func securedNode(t *testing.T, password string) remote.Target {
	dir, users := t.TempDir(), TeamUsers(password)
	for name, keys := range map[string]string{"reads-all": "~own:* %R~*", "writes-shown": "~own:* ~shown:*", "reads-own": "~own:*"} {
		users += fmt.Sprintf("user %s on >%s %s +@all\n", name, password, keys)
	}
	must(t, creds.Create(dir, nil))
	must(t, os.WriteFile(filepath.Join(dir, creds.UsersFile), []byte(users), 0o600))
	flags := remote.Flags{Addr: foundNode(t, buildNode(t), dir).Addrs(), Access: remote.Access{Creds: dir}}
	target, err := flags.Target()
	must(t, err)
	return target
}

// Each caller goes on until it has found something, however long that takes.
func TestWrongBindingsMessagesAndRightsAreCaught(t *testing.T) {
	t.Parallel()
	const password = "a-secret"
	node := securedNode(t, password)
	followKeys := func(c *caller, stop context.Context) { c.follow(stop, 1) }
	followPrefix := func(c *caller, stop context.Context) {
		c.missedAfter = 10
		c.follow(stop, 2)
	}
	keepBudgetsFreely := func(c *caller, stop context.Context) {
		c.config.TeamPassword = ""
		c.keepBudgets(stop)
	}
	// editing changes a part of a script.
	editing := func(from, to string) liar {
		return replacing("EVAL", func(rest []string) []string {
			return slices.Replace(rest, 1, 2, strings.Replace(rest[1], from, to, 1))
		})
	}
	unconfined := replacing("spender", func([]string) []string { return []string{"team", password} })
	without := func([]string) []string { return nil }
	loggingInAs := func(user string) liar {
		return replacing("team", func([]string) []string { return []string{user, password} })
	}
	for name, test := range map[string]struct {
		run  func(*caller, context.Context)
		bug  liar
		want string
	}{
		"LEASE.CHECK always passes": {(*caller).rent, replacing("LEASE.CHECK", func(rest []string) []string {
			return []string{"SET", rest[1] + ":other", "1"}
		}), "a lease guards wrongly"},
		"IFLEASE is ignored": {(*caller).rent, replacing("IFLEASE", without), "a lease guards wrongly"},
		"BOUND binds nothing": {(*caller).rent, replacing("BOUND", func(rest []string) []string {
			return append([]string{"IFLEASE"}, rest[1:]...)
		}), "keys do not go with their lease"},
		"a deletion is not sent":       {followPrefix, dropping("pmessage", isDeletion), "was never told"},
		"a prefix has no first states": {followPrefix, dropping("pmessage", func([]byte) bool { return true }), "the first states of a prefix"},
		"numbers go back":              {followKeys, liar{reply: inflateDeletions}, "an old or false state"},
		"a hidden key is read":         {(*caller).trespass, loggingInAs("reads-all"), "went beyond its rights"},
		"a hidden key is listed":       {(*caller).trespass, loggingInAs("reads-all"), "scan shows hidden:"},
		"a shown key is written":       {(*caller).trespass, loggingInAs("writes-shown"), "went beyond its rights"},
		"a refused write runs":         {(*caller).trespass, liar{loggingInAs("writes-shown").command, refuseCounts}, "has changed others' keys"},
		"a shown key is refused":       {(*caller).trespass, loggingInAs("reads-own"), "was denied its rights"},
		"any script is listed":         {(*caller).keepBudgets, unconfined, "passed by its listed script"},
		"a budget is overdrawn":        {keepBudgetsFreely, editing(", 'MIN', 0", ""), "to spend"},
		"an entry is lost":             {keepBudgetsFreely, editing(":trail", ":other"), "the trail of"},
		"a transfer is lost":           {keepBudgetsFreely, editing(":outbox", ":other"), "the outbox of"},
		"a transfer arrives twice":     {keepBudgetsFreely, editing("<= last", "< last"), "the balance of"},
	} {
		t.Run(name, func(t *testing.T) {
			target := test.bug.before(t, node)
			for seed, found := uint64(0), ""; !strings.Contains(found, test.want); seed++ {
				if seed == 200 {
					t.Fatalf("only other breaches, such as %s", found)
				}
				found = firstBreaches(t, New(Config{Target: target, Seed: seed, TeamPassword: password}), test.run)
			}
		})
	}
}

// firstBreaches fails if a caller has checked much, and found nothing.
func firstBreaches(t *testing.T, l *Load, run func(*caller, context.Context)) string {
	stop, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		for l.Totals().Breached == 0 && l.guarded.Load()+l.followed.Load()+l.policed.Load()+l.audited.Load() < 10_000 {
			time.Sleep(10 * time.Millisecond)
		}
	}()
	run(l.newCaller(t.Context(), "t", 0), stop)
	if l.Totals().Breached == 0 {
		t.Fatal("no breach")
	}
	return fmt.Sprint(l.Totals().Breaches)
}

// expectVerdict takes an empty want for no error and no breach.
func expectVerdict(t *testing.T, l *Load, err error, want string) {
	t.Helper()
	found := fmt.Sprint(err, l.Totals().Breaches)
	if passed := err == nil && l.Totals().Breached == 0; passed != (want == "") || !strings.Contains(found, want) {
		t.Errorf("want %q, got %.1000s", want, found)
	}
}

func TestWrongAnswersAtALimitAreCaught(t *testing.T) {
	t.Parallel()
	grid := foundNode(t, buildNode(t), "")
	// growing makes a command one that the limit refuses.
	growing := func(rest []string) []string { return []string{"SET", rest[1], string(render(0))} }
	for name, test := range map[string]struct {
		limit string
		bug   liar
		want  string
	}{
		"an honest node":            {"8MiB", liar{}, ""},
		"no limit":                  {"none", liar{}, "does not hold"},
		"a pop counts as growth":    {"8MiB", replacing("ZPOPMIN", growing), `"ZPOPMIN"`},
		"a delete counts as growth": {"8MiB", replacing("DEL", growing), `"DEL"`},
		"a key is evicted": {"8MiB", replacing("GET", func(rest []string) []string {
			return slices.Replace(rest, 1, 2, "absent")
		}), `"GET"`},
	} {
		t.Run(name, func(t *testing.T) {
			l, file := New(Config{Target: test.bug.before(t, remote.Target{Addrs: grid.Addrs()})}), filepath.Join(t.TempDir(), "prefixes")
			must(t, os.WriteFile(file, fmt.Appendln(nil, l.Prefix(), test.limit), 0o600))
			_, err := grid.Run(t.Context(), "configure", "--prefixes", file)
			must(t, err)
			brim := Brim{Within: 256 << 20, Hold: func() error { return nil }, FarOver: func() bool { return false }}
			if test.limit == "none" {
				brim.Within = 1 << 20
			}
			expectVerdict(t, l, l.Fill(t.Context(), brim), test.want)
		})
	}
}
