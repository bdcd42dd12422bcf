package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
)

// pipeline sends inline commands in one write.
func (l *listener) pipeline(lines string) (replies []string) {
	_, err := l.conn.Write([]byte(lines))
	must(l.t, err)
	for range strings.Lines(lines) {
		replies = append(replies, l.hear())
	}
	return replies
}

// An owner counts a script's steps, and not its time, so it puts the later ones off however fast it is.
func TestABoundKeyAndItsLeaseKeepTheirOrderBehindSlowScripts(t *testing.T) {
	t.Parallel()
	l := listen(t, found(t, local.Options{Nodes: 1}).Nodes[0])
	slow := func(key string) string {
		return strings.Repeat(`EVAL "for i = 1, 100000 do end return 0" 1 `+key+"\n", 5)
	}
	const bind, release, read = "REG.SET $key here BOUND $lease $token\n", "LEASE.RELEASE $lease $token\n", "STRLEN $key\n"
	for i, c := range []struct{ before, lines, want string }{
		{bind, slow("$lease") + release + read, "0"},
		{bind, slow("$key") + read + release, "4"},
		{"", slow("$key") + bind + slow("$key") + read + release, "4"},
	} {
		lease := fmt.Sprintf("{%d}lease", i)
		token := strings.Fields(l.pipeline("LEASE.ACQUIRE " + lease + " north 600000\n")[0])[1]
		names := strings.NewReplacer("$key", fmt.Sprintf("{%d}key", i), "$lease", lease, "$token", token)
		l.pipeline(names.Replace(c.before))
		ahead, _, _ := strings.Cut(c.lines, read)
		if got := l.pipeline(names.Replace(c.lines))[strings.Count(ahead, "\n")]; got != c.want {
			t.Errorf("pipeline %d: the read gave %s, and not %s", i, got, c.want)
		}
	}
}

func TestARenewalDoesNotWaitForTheReadersOfABoundKey(t *testing.T) {
	t.Parallel()
	l := listen(t, found(t, local.Options{Nodes: 1}).Nodes[0])
	l.pipeline("LEASE.ACQUIRE {t}lease north 600000\nREG.SET {t}key here BOUND {t}lease 1\n")
	const now = `EVAL_RO "local t = redis.call('TIME') return t[1] * 1000000 + t[2]" 1 `
	slow := strings.Repeat(`EVAL_RO "for i = 1, 100000 do end return 0" 1 {t}key`+"\n", 5)
	l.pipeline(slow + now + "{t}key\n") // Compiling a script would hold the later commands back.
	replies := l.pipeline(slow + now + "{t}key\nLEASE.RENEW {t}lease 1 600000\n" + now + "{t}lease\n")
	if read, renewed := replies[5], replies[7]; renewed >= read {
		t.Errorf("the lease was renewed by %s, and the key was read at %s", renewed, read)
	}
}

func TestAScriptThatFailsAsInRedisLeavesTheOtherSteps(t *testing.T) {
	t.Parallel()
	l := listen(t, found(t, local.Options{Nodes: 1}).Nodes[0])
	l.expect("EVALSHA ffff 0", "NOSCRIPT")
	for step, want := range map[string]string{
		"EVAL return -1":   "-ERR Number of keys can't be negative",
		"EVAL return 2 k":  "-ERR Number of keys can't be greater",
		"EVAL return x":    "-ERR value is not an integer",
		"EVALSHA ffff 1 k": "-NOSCRIPT",
		"EVALSHA " + strings.Repeat("f", 40) + " 0": "-NOSCRIPT",
		"EVAL pcall() 0":             "nil",
		"EVAL xpcall(error,error) 0": "nil",
	} {
		got := l.pipeline("MULTI\nSET k 1\n" + step + "\nINCR k\nEXEC\n")[4]
		if !strings.HasPrefix(got, "[OK "+want) || !strings.HasSuffix(got, " 2]") {
			t.Errorf("with %s, EXEC gave %s", step, got)
		}
	}
}
