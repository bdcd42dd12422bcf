package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/remote"
)

const addFive = "return(redis.call('INCRBY',KEYS[1],5))"

func TestTeamsKeepTheirIDsApartAndARetryMayChangeItsUser(t *testing.T) {
	t.Parallel()
	dir, passwords, anonymous := makeCreds(t)
	writeFile(t, dir, creds.UsersFile, "user pay on >pay ~pay:* ~both:* +@all\nuser pay2 on >pay2 ~pay:* ~both:* +@all\n"+
		"user promo on >promo ~promo:* ~both:* +@all\n")
	addr := found(t, local.Options{Nodes: 3, Creds: dir}).Nodes[0].Addr
	pay, promo := remote.Target{TLS: anonymous.TLS, User: "pay", Password: "pay"}, remote.Target{TLS: anonymous.TLS, User: "promo", Password: "promo"}
	admin := remote.Target{TLS: anonymous.TLS, Password: passwords.admin}
	now := time.Now().UnixMicro()
	id := func(n int64) string { return fmt.Sprint("ack~worker@", now+n) }

	expect(t, pay, addr, "ONCE "+id(1)+" INCR pay:{7}", "1")
	expect(t, promo, addr, "ONCE "+id(100)+" INCR promo:{7}", "1")
	expect(t, promo, addr, "ONCE "+id(101)+" DEL promo:{7} promo:{8}", "1")
	for _, user := range []remote.Target{pay, admin} {
		expect(t, user, addr, "ONCE "+id(1)+" INCR pay:{7}", "1")
	}

	showsOwnKey := "ONCE " + id(2) + " EVAL return(redis.call('INCR',KEYS[2])) 2 both:{7} pay:{7}"
	expect(t, pay, addr, showsOwnKey, "2")
	expect(t, promo, addr, showsOwnKey, "NOPERM")
	expect(t, promo, addr, "REG.RESOLVE both:{7} "+strings.Replace(id(2), "@", ":", 1), "IDEXPIRED the id's receipt is another user's")
	for _, user := range []remote.Target{pay, admin} {
		expect(t, user, addr, "REG.RESOLVE both:{7} "+id(2), "2")
	}
	expect(t, remote.Target{TLS: anonymous.TLS, User: "pay2", Password: "pay2"}, addr, showsOwnKey, "2")
	expect(t, pay, addr, "ONCE "+id(3)+" DEL pay:{7} pay:{8}", "1")

	bySHA := " EVALSHA " + say(t, pay, addr, "SCRIPT LOAD "+addFive) + " 1 pay:{7}"
	expect(t, pay, addr, "ONCE "+id(4)+bySHA, "5")
	expect(t, admin, addr, "SCRIPT FLUSH", "OK")
	expect(t, pay, addr, "ONCE "+id(4)+bySHA, "5")
	expect(t, pay, addr, "ONCE "+id(5)+bySHA, "NOSCRIPT")
}

func TestARepeatedTransactionGetsItsReplyThoughItsScriptIsForgotten(t *testing.T) {
	t.Parallel()
	s := &session{addr: found(t, local.Options{Nodes: 3}).Nodes[0].Addr}
	defer s.close()
	step := "EVALSHA " + say(t, plain, s.addr, "SCRIPT LOAD "+addFive) + " 2 {7}b {7}a"
	transact := func(end, want string) {
		t.Helper()
		var got string
		for _, line := range []string{"MULTI", "INCR {7}a", step, end} {
			reply, _ := s.do(strings.Fields(line)...)
			got = reply.String()
		}
		if !strings.HasPrefix(got, want) {
			t.Errorf("%s: got %s, want %s", end, got, want)
		}
	}
	once := fmt.Sprintf("ONCE %%s@%d EXEC", time.Now().UnixMicro())
	transact(fmt.Sprintf(once, "a"), "[1 5]")
	expect(t, plain, s.addr, "SCRIPT FLUSH", "OK")
	transact(fmt.Sprintf(once, "a"), "[1 5]")
	transact(fmt.Sprintf(once, "b"), "-NOSCRIPT")
	transact("EXEC", "[2 -NOSCRIPT")
	say(t, plain, s.addr, "SCRIPT LOAD "+addFive)
	transact(fmt.Sprintf(once, "b"), "[3 10]")
}
