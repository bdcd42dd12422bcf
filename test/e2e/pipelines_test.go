package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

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
	const end = `EVAL "redis.call('LEASE.RELEASE', KEYS[1], $token)" 1 $lease` + "\n"
	for i, c := range []struct{ before, lines, want string }{
		{bind, slow("$lease") + end + read, "0"},
		{bind, slow("$key") + read + end, "4"},
		{bind, slow("$lease") + slow("$key") + slow("$key") + read + end, "4"},
		{bind, slow("$key") + read + "DEL $key.other $lease\n", "4"},
		{bind, slow("$key") + end + read, "0"},
		{bind, slow("$lease") + release + read, "0"},
		{bind, slow("$key") + read + release, "4"},
		{bind, slow("$lease") + "GET $lease\nDEL $lease\n" + read, "0"},
		{bind, slow("$key") + "REG.SET $key again KEEPTTL\n" + read + release, "5"},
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
	for _, work := range []string{
		"",
		`EVAL "redis.call('REG.SET', KEYS[1], 'v', 'IFLEASE', KEYS[2], 1)" 2 {t}work {t}lease` + "\n",
		"REG.SET {t}other here BOUND {t}lease 1\n",
		"LEASE.RELEASE {t}lease 99\n",
	} {
		l.pipeline(work)
		ahead := strings.Repeat(slow, 1+strings.Count(work, "EVAL")) // A script that is put off takes turns with them.
		replies := l.pipeline(ahead + now + "{t}key\n" + work + "LEASE.RENEW {t}lease 1 600000\n" + now + "{t}lease\n")
		if read, renewed := replies[strings.Count(ahead, "\n")], replies[len(replies)-1]; renewed >= read {
			t.Errorf("after %q the lease was renewed by %s, and the key was read at %s", work, renewed, read)
		}
	}
}

func TestAScriptThatEndsALeaseTooSoonTakesEffectOnce(t *testing.T) {
	t.Parallel()
	l := listen(t, found(t, local.Options{Nodes: 1}).Nodes[0])
	slow := strings.Repeat(`EVAL_RO "for i = 1, 100000 do end return 0" 1 {t}key`+"\n", 5)
	const end = `EVAL "redis.call('DEL', KEYS[2]) return redis.call('INCR', KEYS[1])" 2 {t}count {t}lease` + "\n"
	for i, id := range []string{"", "", "ONCE a@$now ", "ONCE ack~b@$now "} {
		token := strings.Fields(l.pipeline("LEASE.ACQUIRE {t}lease north 600000\n")[0])[1]
		l.pipeline("REG.SET {t}key here BOUND {t}lease " + token + "\n")
		id = strings.ReplaceAll(id, "$now", fmt.Sprint(time.Now().UnixMicro()))
		replies := l.pipeline(slow + "STRLEN {t}key\n" + id + end + "STRLEN {t}key\n")
		if got, want := strings.Join(replies[5:], " "), fmt.Sprint(4, i+1, 0); got != want {
			t.Errorf("with %q the replies are %s, and not %s", id, got, want)
		}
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
