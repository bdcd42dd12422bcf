package e2e

import (
	"fmt"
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
		must(t, promo.Extend(ctx, 2*time.Hour))
		must(t, promo.Delete(ctx))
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
	same(t, got(promo.Redeem(ctx, "bo")), recipes.AlreadyAdmitted)

	same(t, shown(c.Exec(ctx, "SET", "{cab}:minutes", "40")), "OK")
	lease, err := c.Acquire(ctx, "cab", "north", time.Minute)
	must(t, err)
	same(t, got(recipes.Assign(ctx, c, lease, "airport", 21, 60)), recipes.OverQuota)
	same(t, got(recipes.Assign(ctx, c, lease, "airport", 20, 60)), recipes.Assigned)
	same(t, shown(c.Query(ctx, "MGET", "{cab}:minutes", "cab{cab}:minutes")), "[<nil> 60]")
}

// Release 7's Assign left copies outside the prefix, and a note of their versions and their count.
func TestAssignUndoesNoMoveOfAnEnd(t *testing.T) {
	t.Parallel()
	const inside, outside, end, moved = "cab{cab}:minutes", "{cab}:minutes", "9000000005000", "9000000009000"
	ctx, c := t.Context(), dialClient(t, found(t, local.Options{Nodes: 1}))
	lease, err := c.Acquire(ctx, "cab", "north", time.Hour)
	must(t, err)
	for booked, left := range map[string]int{"0": 40, "15": 25} { // by a caller that knows only the copy
		for _, move := range [][]string{{"PEXPIREAT", moved}, {"PERSIST"}} {
			got(c.Exec(ctx, "DEL", "cab{cab}:ride", "{cab}:ride"))
			versions := make([]uint64, 2)
			for i, key := range []string{inside, outside} {
				same(t, shown(c.Exec(ctx, "SET", key, "20", "PXAT", end)), "OK")
				value, err := c.Get(ctx, key)
				must(t, err)
				versions[i] = value.Version
			}
			note := fmt.Sprintf("0 %d 20 0 %d 1000000 -2 %s -2 %s", versions[0], versions[1], end, end)
			same(t, shown(c.Exec(ctx, "SET", outside+":shared", note)), "OK")
			got(c.Exec(ctx, "INCRBY", outside, booked))
			same(t, shown(c.Exec(ctx, move[0], inside, move[1:]...)), "1")
			want := shown(c.Query(ctx, "PEXPIRETIME", inside))
			same(t, got(recipes.Assign(ctx, c, lease, "airport", left+1, 60)), recipes.OverQuota)
			same(t, got(recipes.Assign(ctx, c, lease, "airport", left, 60)), recipes.Assigned)
			same(t, shown(c.Query(ctx, "PEXPIRETIME", inside)), want)
			same(t, shown(c.Query(ctx, "EXISTS", outside, outside+":shared", "{cab}:ride")), "0")
		}
	}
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

func TestRecipesNeedNoMoreRights(t *testing.T) {
	t.Parallel()
	dir, _, anonymous := makeCreds(t)
	writeFile(t, dir, creds.UsersFile, "user plain on >p ~* +@all -rename -@list\n")
	ctx, grid := t.Context(), found(t, local.Options{Nodes: 1, Creds: dir})
	c, err := client.Dial(ctx, client.Config{Addrs: grid.Addrs(), TLS: anonymous.TLS, Username: "plain", Password: "p", RetryFor: patience})
	must(t, err)
	t.Cleanup(c.Close)
	same(t, shown(c.Exec(ctx, "SET", "{cab}:minutes", "40")), "OK")
	lease, err := c.Acquire(ctx, "cab", "north", time.Minute)
	must(t, err)
	same(t, got(recipes.Assign(ctx, c, lease, "airport", 21, 60)), recipes.OverQuota)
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
	const minutes, end, moved = "cab{cab}:minutes", "9000000005000", "9000000005001"
	for _, own := range []string{"{cab}:minutes", minutes} {
		ctx, c := t.Context(), dialClient(t, found(t, local.Options{Nodes: 1}))
		lease, err := c.Acquire(ctx, "cab", "north", time.Hour)
		must(t, err)
		same(t, shown(c.Exec(ctx, "SET", own, "0", "PXAT", end)), "OK")
		for range 200 {
			same(t, got(recipes.Assign(ctx, c, lease, "airport", 1, 600)), recipes.Assigned)
		}
		same(t, shown(c.Query(ctx, "PEXPIRETIME", minutes)), end)
		same(t, shown(c.Exec(ctx, "PEXPIREAT", minutes, moved)), "1")
		same(t, got(recipes.Assign(ctx, c, lease, "airport", 1, 600)), recipes.Assigned)
		same(t, shown(c.Query(ctx, "PEXPIRETIME", minutes)), moved)
	}
}

func TestAssignKeepsTheMinutesWhenTheClocksStepForward(t *testing.T) {
	t.Parallel()
	grid, step := foundWithAClock(t)
	ctx, addr := t.Context(), grid.Nodes[0].Addr
	insist(t, addr, "SET {cab}:minutes 590 EX 600", "OK")
	step("3600")
	insist(t, addr, "SET probe 1 EXAT "+fmt.Sprint(time.Now().Unix()+1800), "OK")
	c := dialClient(t, grid)
	for shown(c.Query(ctx, "EXISTS", "probe")) != "0" { // until the node has seen the step
		say(t, plain, addr, "EXPIREAT probe "+fmt.Sprint(time.Now().Unix()+1800))
	}
	c = dialClient(t, grid)
	lease, err := c.Acquire(ctx, "cab", "north", time.Hour)
	must(t, err)
	same(t, got(recipes.Assign(ctx, c, lease, "airport", 20, 600)), recipes.OverQuota)
	if left, _ := got(c.Query(ctx, "TTL", "cab{cab}:minutes")).(int64); left < 300 || left > 600 {
		t.Errorf("the minutes end in %d s", left)
	}
}
