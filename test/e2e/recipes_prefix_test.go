package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/examples/recipes"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/creds"
)

func TestRecipesStayWithinTheirTeamsPrefix(t *testing.T) {
	t.Parallel()
	dir, _, anonymous := makeCreds(t)
	writeFile(t, dir, creds.UsersFile, "user team on >p ~team:* +@all\n")
	ctx, grid := t.Context(), found(t, local.Options{Nodes: 1, Creds: dir})
	c, err := client.Dial(ctx, client.Config{Addrs: grid.Addrs(), TLS: anonymous.TLS, Username: "team", Password: "p"})
	must(t, err)
	t.Cleanup(c.Close)
	for _, key := range []string{"team:{tagged}", "team:untagged"} {
		promo := recipes.Promo{Client: c, Key: key, Supply: 2}
		must(t, promo.Open(ctx, time.Hour))
		same(t, got(promo.Redeem(ctx, "ann")), recipes.Admitted)
		must(t, promo.Open(ctx, time.Hour))
		same(t, got(promo.Redeem(ctx, "ann")), recipes.AlreadyAdmitted)
		id := client.WithID(fmt.Sprint("bo:", time.Now().UnixMicro()))
		for range 2 {
			same(t, got(promo.Redeem(ctx, "bo", id)), recipes.Admitted)
		}
		lease, err := c.Acquire(ctx, key+"-driver", "north", time.Minute)
		must(t, err)
		same(t, got(recipes.Assign(ctx, c, lease, "airport", 40, 60)), recipes.Assigned)
		same(t, got(recipes.Assign(ctx, c, lease, "harbour", 40, 60)), recipes.OverQuota)
		must(t, recipes.Announce(ctx, c, lease, map[string]string{"zone": "12"}))
	}
}

func TestRecipesHeedWhatEarlierOnesHaveStored(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), dialClient(t, found(t, local.Options{Nodes: 1}))
	same(t, shown(c.Exec(ctx, "MSET", "final", "9", "{final}:ann", "9")), "OK")
	promo := recipes.Promo{Client: c, Key: "final", Supply: 10}
	must(t, promo.Open(ctx, time.Hour))
	same(t, got(promo.Redeem(ctx, "ann")), recipes.AlreadyAdmitted)
	same(t, got(promo.Redeem(ctx, "bo")), recipes.Admitted)
	same(t, shown(c.EvalKeys(ctx, recipes.RedeemScript, []string{"final", "{final}:bo"}, nil)), "already admitted") // by a caller that is yet to be updated

	same(t, shown(c.Exec(ctx, "SET", "{cab}:minutes", "40")), "OK")
	lease, err := c.Acquire(ctx, "cab", "north", time.Minute)
	must(t, err)
	same(t, got(recipes.Assign(ctx, c, lease, "airport", 21, 60)), recipes.OverQuota)
	same(t, got(recipes.Assign(ctx, c, lease, "airport", 20, 60)), recipes.Assigned)
	same(t, shown(c.Query(ctx, "MGET", "{cab}:minutes", "cab{cab}:minutes")), "[60 60]")
}

func TestRecipesShareADriverWithEarlierOnes(t *testing.T) {
	t.Parallel()
	const inside, outside = "cab{cab}:minutes", "{cab}:minutes"
	ctx, c := t.Context(), dialClient(t, found(t, local.Options{Nodes: 1}))
	lease, err := c.Acquire(ctx, "cab", "north", time.Minute)
	must(t, err)
	earlier := func(minutes int) string {
		return shown(c.EvalKeys(ctx, recipes.AssignScript, []string{"{cab}:ride", outside, "cab"}, []string{fmt.Sprint(lease.Token()), "old", fmt.Sprint(minutes), "60"}))
	}
	later := func(minutes int) string {
		verdict, err := recipes.Assign(ctx, c, lease, "new", minutes, 60)
		must(t, err)
		return string(verdict)
	}
	for _, reset := range [][]string{{inside, outside}, {inside}, {outside}, {inside, outside}} {
		got(c.Exec(ctx, "DEL", reset[0], reset[1:]...))
		for _, assign := range []func(int) string{later, earlier, later} {
			same(t, assign(20), "assigned")
		}
		same(t, earlier(1), "over quota")
		same(t, later(1), "over quota")
	}
	same(t, shown(c.Query(ctx, "MGET", "{cab}:ride", "cab{cab}:ride")), "[new new]")

	same(t, shown(c.Exec(ctx, "DEL", inside, outside)), "2")
	same(t, earlier(60), "assigned") // as many as before the reset
	same(t, later(1), "over quota")
	same(t, shown(c.Query(ctx, "GET", "cab{cab}:ride")), "old")

	same(t, shown(c.Exec(ctx, "DEL", outside)), "1")
	same(t, later(20), "assigned")
	same(t, shown(c.Exec(ctx, "INCRBY", inside, "15")), "35") // by a caller that is confined to its prefix
	same(t, earlier(15), "assigned")
	same(t, shown(c.Exec(ctx, "EXPIREAT", outside, "9000000005")), "1")
	same(t, later(11), "over quota")
	same(t, later(10), "assigned")
	same(t, shown(c.Query(ctx, "PEXPIRETIME", inside)), "9000000005000")
}

func TestAssignGoesByItsOwnKeysWhereNoEarlierCallerWrites(t *testing.T) {
	t.Parallel()
	const ride, minutes = "cab{cab}:ride", "cab{cab}:minutes"
	ctx := t.Context()
	start := func() (*client.Client, func(int) recipes.Verdict) {
		c := dialClient(t, found(t, local.Options{Nodes: 1}))
		lease, err := c.Acquire(ctx, "cab", "north", time.Hour)
		must(t, err)
		return c, func(count int) recipes.Verdict {
			verdict, err := recipes.Assign(ctx, c, lease, "airport", count, 60)
			must(t, err)
			return verdict
		}
	}
	c, assign := start()
	same(t, shown(c.Exec(ctx, "SET", minutes, "0", "EX", "3600")), "OK")
	same(t, assign(60), recipes.Assigned)

	restored, assignThere := start()
	var expiring []string
	for _, listed := range keysOfType(t, c, "string") {
		key := fmt.Sprint(listed)
		if strings.HasPrefix(key, "cab{") {
			value, err := c.Get(ctx, key)
			must(t, err)
			_, err = restored.Exec(ctx, "REG.RESTORE", key, fmt.Sprint(value.Version), string(value.Data))
			must(t, err)
		}
		if key != "cab" && shown(c.Query(ctx, "TTL", key)) != "-1" {
			expiring = append(expiring, key)
		}
	}
	t.Run("after a restore of the prefix", func(t *testing.T) { same(t, assignThere(1), recipes.OverQuota) })

	t.Run("after the shift", func(t *testing.T) {
		got(c.Exec(ctx, "DEL", ride, expiring...))
		same(t, assign(61), recipes.OverQuota)
		same(t, shown(c.Query(ctx, "MGET", ride, minutes)), "[<nil> <nil>]")
	})

	t.Run("after an extension that the copy lacks", func(t *testing.T) {
		same(t, assign(60), recipes.Assigned)
		same(t, shown(c.Exec(ctx, "EXPIRE", minutes, "7200")), "1")
		same(t, shown(c.Exec(ctx, "DEL", "{cab}:minutes")), "1")
		same(t, assign(1), recipes.OverQuota)
	})

	t.Run("after a restore in place", func(t *testing.T) {
		got(c.Exec(ctx, "DEL", ride, minutes))
		for _, listed := range keysOfType(t, c, "string") {
			if key := fmt.Sprint(listed); key != "cab" {
				_, err := c.Exec(ctx, "REG.RESTORE", key, "1", shown(c.Query(ctx, "GET", key)), "ELSE", "1000000000")
				must(t, err)
			}
		}
		same(t, assign(61), recipes.OverQuota)
		same(t, shown(c.Query(ctx, "MGET", ride, minutes)), "[<nil> <nil>]")
	})
}

func TestRecipesNeedNoMoreRightsAndKeepTheirIDs(t *testing.T) {
	t.Parallel()
	dir, _, anonymous := makeCreds(t)
	writeFile(t, dir, creds.UsersFile, "user all on >p ~* +@all\nuser plain on >p ~* +@all -rename -@list\n")
	ctx, grid := t.Context(), found(t, local.Options{Nodes: 1, Creds: dir})
	dial := func(user string) *client.Client {
		c, err := client.Dial(ctx, client.Config{Addrs: grid.Addrs(), TLS: anonymous.TLS, Username: user, Password: "p", RetryFor: patience})
		must(t, err)
		t.Cleanup(c.Close)
		return c
	}
	t.Run("Assign", func(t *testing.T) {
		c := dial("plain")
		same(t, shown(c.Exec(ctx, "SET", "{cab}:minutes", "40")), "OK")
		lease, err := c.Acquire(ctx, "cab", "north", time.Minute)
		must(t, err)
		same(t, got(recipes.Assign(ctx, c, lease, "airport", 21, 60)), recipes.OverQuota)
	})
	t.Run("Redeem", func(t *testing.T) {
		c, id := dial("all"), client.WithID(fmt.Sprint("ann:", time.Now().UnixMicro()))
		same(t, shown(c.Exec(ctx, "SET", "final", "10")), "OK")
		same(t, shown(c.EvalKeys(ctx, recipes.RedeemScript, []string{"final", "{final}:ann"}, nil, id)), "admitted")
		same(t, got(recipes.Promo{Client: c, Key: "final", Supply: 10}.Redeem(ctx, "ann", id)), recipes.Admitted)
	})
}

func TestRecipesShareANewPromoWithEarlierOnes(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), dialClient(t, found(t, local.Options{Nodes: 1}))
	earlier := func(rider string) string {
		return shown(c.EvalKeys(ctx, recipes.RedeemScript, []string{"final", "{final}:" + rider}, nil))
	}
	promo := recipes.Promo{Client: c, Key: "final", Supply: 2}
	must(t, promo.Open(ctx, time.Hour))
	same(t, got(promo.Redeem(ctx, "ann")), recipes.Admitted)
	same(t, earlier("ann"), "already admitted")
	same(t, earlier("bo"), "admitted")
	same(t, got(promo.Redeem(ctx, "bo")), recipes.AlreadyAdmitted)
	same(t, got(promo.Redeem(ctx, "cy")), recipes.SoldOut)
	same(t, earlier("cy"), "sold out")
	same(t, shown(c.Exec(ctx, "DEL", "{final}:ann")), "1") // which a backup of the prefix lacks
	same(t, got(promo.Redeem(ctx, "ann")), recipes.AlreadyAdmitted)
}

func TestRecipesListARosterThatFitsInNoReply(t *testing.T) {
	t.Parallel()
	const drivers = 30_000
	ctx, c := t.Context(), dialClient(t, found(t, local.Options{Nodes: 1}))
	for first := 0; first < drivers; first += 1000 {
		members := make([]client.Scored, 1000)
		for i := range members {
			members[i] = client.Scored{Member: fmt.Sprintf("%036d", first+i), Score: 9e12}
		}
		same(t, got(c.SortedSet("online").Add(ctx, members...)), len(members))
	}
	listed, err := recipes.Roster{Client: c, Key: "online"}.Present(ctx)
	must(t, err)
	same(t, len(listed), drivers)
}

func TestAssignKeepsTheEndOfAShift(t *testing.T) {
	t.Parallel()
	const end, moved = "9000000005000", "9000000005001"
	for _, own := range []string{"{cab}:minutes", "cab{cab}:minutes"} {
		ctx, c := t.Context(), dialClient(t, found(t, local.Options{Nodes: 1}))
		lease, err := c.Acquire(ctx, "cab", "north", time.Hour)
		must(t, err)
		same(t, shown(c.Exec(ctx, "SET", own, "0", "PXAT", end)), "OK")
		for range 200 {
			same(t, got(recipes.Assign(ctx, c, lease, "airport", 1, 600)), recipes.Assigned)
		}
		for _, key := range []string{"{cab}:minutes", "cab{cab}:minutes"} {
			same(t, shown(c.Query(ctx, "PEXPIRETIME", key)), end)
		}
		same(t, shown(c.Exec(ctx, "PEXPIREAT", own, moved)), "1")
		same(t, got(recipes.Assign(ctx, c, lease, "airport", 1, 600)), recipes.Assigned)
		for _, key := range []string{"{cab}:minutes", "cab{cab}:minutes"} {
			same(t, shown(c.Query(ctx, "PEXPIRETIME", key)), moved)
		}
	}
}

func TestAssignKeepsTheMinutesWhenTheClocksStepForward(t *testing.T) {
	t.Parallel()
	ctx, dir := t.Context(), t.TempDir()
	writeFile(t, dir, "clock", "0")
	grid := found(t, local.Options{Nodes: 1, Binary: buildWithClockFaults(t)})
	must(t, grid.Stop())
	grid.Nodes[0].Env = append(grid.Nodes[0].Env, "CHAOS_CLOCK_FILE="+filepath.Join(dir, "clock"))
	start(t, grid.Nodes...)
	addr := grid.Nodes[0].Addr
	insist(t, addr, "SET {cab}:minutes 590 EX 600", "OK")
	writeFile(t, dir, "clock", "3600")
	insist(t, addr, "SET probe 1 EXAT "+fmt.Sprint(time.Now().Unix()+1800), "OK")
	c := dialClient(t, grid)
	for shown(c.Query(ctx, "EXISTS", "probe")) != "0" { // until the node has seen the step
		say(t, plain, addr, "EXPIREAT probe "+fmt.Sprint(time.Now().Unix()+1800))
	}
	c = dialClient(t, grid)
	lease, err := c.Acquire(ctx, "cab", "north", time.Hour)
	must(t, err)
	end := shown(c.Query(ctx, "PEXPIRETIME", "{cab}:minutes"))
	same(t, got(recipes.Assign(ctx, c, lease, "airport", 20, 600)), recipes.OverQuota)
	same(t, shown(c.Query(ctx, "PEXPIRETIME", "{cab}:minutes")), end)
}
