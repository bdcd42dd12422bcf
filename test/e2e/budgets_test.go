package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/regrid/regrid/examples/recipes"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/server/script"
)

func TestAUserWritesOnlyThroughItsListedScripts(t *testing.T) {
	t.Parallel()
	const listed, other = "return(redis.call('hincrby',KEYS[1],'n',1))", "return(redis.call('del',KEYS[1]))"
	digest, otherDigest := fmt.Sprintf("%s", script.DigestOf([]byte(listed))), fmt.Sprintf("%s", script.DigestOf([]byte(other)))
	dir, _, anonymous := makeCreds(t)
	writeFile(t, dir, creds.UsersFile, "user spender on >p ~b:* +@all script="+strings.ToUpper(digest)+"\nuser slow on >p ~* +@all rate=1\n")
	grid := found(t, local.Options{Nodes: 1, Creds: dir})
	as := func(user string) *conversation {
		return converse(t, remote.Target{TLS: anonymous.TLS, User: user, Password: "p"}, grid.Nodes[0].Addr)
	}
	const denied = " -> -NOPERM"
	id := fmt.Sprint("id:", time.Now().UnixMicro())
	as("spender").expect("EVALSHA "+digest+" 1 b:1 -> -NOSCRIPT", "EVAL "+listed+" 1 b:1 -> 1", "ONCE "+id+" EVALSHA "+digest+" 1 b:1 -> 2", "REG.RESOLVE b:1 "+id+" -> 2",
		"EVAL "+listed+" 1 c:1"+denied, "EVAL "+other+" 1 b:1"+denied, "SCRIPT LOAD "+other+" -> ", "EVALSHA "+otherDigest+" 1 b:1"+denied, "EVAL_RO return 0"+denied,
		"HSET b:1 n 0"+denied, "PUBLISH b:c m"+denied, "DEL b:1 b:2"+denied, "ONCE "+id+" PEXPIRE b:1 1"+denied, "BLPOP b:2 1"+denied, "REG.RESTORE b:2 1 v"+denied,
		"MULTI -> OK", "EVAL "+other+" 1 b:1"+denied, "EXEC -> -EXECABORT", "MULTI -> OK", "EVAL "+listed+" 1 b:1 -> QUEUED", "EXEC -> [3]", `HGET b:1 n -> "3"`)

	slow := as("slow")
	for _, wait := range []string{"REG.WAIT k 0 0", "BLPOP k 0.001"} {
		if replies := fmt.Sprint(slow.pipeline(wait, wait, wait, wait, wait)); !strings.Contains(replies, "over its rate") {
			t.Errorf("%s: got %s", wait, replies)
		}
	}
}

func TestTransfersKeepTheSumAndTheTrailsThroughKills(t *testing.T) {
	const funds, transfers = 1000, 600
	grid := found(t, local.Options{Nodes: 3})
	c, ctx := dialClient(t, grid), t.Context()
	var budgets []recipes.Budget
	for i := range 4 {
		budgets = append(budgets, recipes.Budget{Client: c, Key: fmt.Sprintf("budget:{%d}", i)})
		for range 2 {
			_, err := budgets[i].Credit(ctx, funds, "bank", 1)
			must(t, err)
		}
	}
	relaying, stop := context.WithCancel(ctx)
	var relays sync.WaitGroup
	for range 4 {
		relays.Go(func() {
			for relaying.Err() == nil {
				life, end := context.WithTimeout(relaying, rand.N(20*time.Millisecond)) // It dies at any step.
				_, _ = budgets[rand.N(len(budgets))].Deliver(life)
				end()
			}
		})
	}
	throughKills(t, grid, transfers, 4, func(int) error {
		_, err := budgets[rand.N(len(budgets))].Send(ctx, 1+rand.Int64N(50), budgets[rand.N(len(budgets))].Key)
		return err
	})
	stop()
	relays.Wait()
	for _, b := range budgets {
		for more := true; more; {
			var err error
			more, err = b.Deliver(ctx)
			must(t, err)
		}
	}
	total := 0
	for _, b := range budgets {
		trail, err := c.List(b.Key+":trail").Range(ctx, 0, -1)
		must(t, err)
		sum := 0
		for _, entry := range trail {
			amount, _ := strconv.Atoi(strings.Fields(entry)[1])
			sum += amount
		}
		if balance, err := c.Get(ctx, b.Key); err != nil || string(balance.Data) != strconv.Itoa(sum) {
			t.Errorf("%s has %s (%v), and its trail says %d", b.Key, balance.Data, err, sum)
		}
		if spent, err := b.Spend(ctx, int64(sum)+1, "too much"); spent || err != nil {
			t.Errorf("%s was overspent: %v", b.Key, err)
		}
		total += sum
	}
	if total != funds*len(budgets) {
		t.Errorf("the budgets have %d", total)
	}
}
