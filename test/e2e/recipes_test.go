package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/examples/recipes"
	"github.com/regrid/regrid/internal/check/local"
)

var promoRiders = flag.Int("riders", 5000, "how many riders try for the promo")

func TestTheManualHasTheRecipesScripts(t *testing.T) {
	page, err := os.ReadFile("../../docs/recipes.md")
	must(t, err)
	for _, script := range []string{recipes.RedeemScript, recipes.ReportScript, recipes.AssignScript, recipes.RedeemByNameScript, recipes.EnterScript, recipes.PresentScript, recipes.PermitScript, recipes.WindowsScript, recipes.SpendScript, recipes.CreditScript} {
		if !strings.Contains(string(page), script) {
			t.Errorf("docs/recipes.md lacks:\n%s", script)
		}
	}
}

// throughKills makes so many calls, while each node in turn is killed and comes back.
func throughKills(t *testing.T, grid *local.Cluster, calls, callers int, call func(i int) error) {
	var group errgroup.Group
	group.SetLimit(callers)
	for n, node := range grid.Nodes {
		from, to := calls*n/len(grid.Nodes), calls*(n+1)/len(grid.Nodes)
		for i := from; i < to; i++ {
			if i == (from+to)/2 {
				node.Kill()
			}
			group.Go(func() error { return call(i) })
		}
		must(t, group.Wait())
		heal(t, grid)
	}
}

func TestRecipesThroughKills(t *testing.T) {
	t.Parallel()
	ctx, grid := t.Context(), found(t, local.Options{Nodes: 3, Flags: []string{"--require-ids"}})
	c, riders := dialClient(t, grid), *promoRiders
	promo := recipes.Promo{Client: c, Key: "promo", Supply: riders * 9 / 10}
	surge := recipes.Surge{Client: c, Key: "surge", Weight: 1 / float64(riders), Ceiling: 5, Fresh: time.Hour}
	quota := c.QuotaUntil("shift", int64(riders/5*4), time.Now().Add(time.Hour))
	admissions := make([]atomic.Int32, riders)
	var booked atomic.Int64
	must(t, promo.Open(ctx, time.Hour))
	// Each rider tries twice, at about the same time.
	throughKills(t, grid, 2*riders, 512, func(i int) error {
		verdict, err := promo.Redeem(ctx, strconv.Itoa(i/2))
		if verdict == recipes.Admitted {
			admissions[i/2].Add(1)
		}
		if err != nil {
			return err
		}
		if i%2 == 0 {
			_, err = surge.Report(ctx, 3)
			return err
		}
		usage, err := quota.Take(ctx, 1)
		if usage.Applied {
			booked.Add(1)
		}
		return err
	})

	var batch client.Batch
	for rider := range riders {
		batch.Get(fmt.Sprint("promo{promo}:", rider))
	}
	marks, err := c.Run(ctx, &batch)
	must(t, err)
	admitted := 0
	for rider, mark := range marks {
		marked := mark.Version != 0
		if times := admissions[rider].Load(); times > 1 || marked != (times == 1) {
			t.Fatalf("rider %d was admitted %d times, and marked: %v", rider, times, marked)
		}
		admitted += int(admissions[rider].Load())
	}
	same(t, admitted, promo.Supply)
	same(t, got(promo.Count(ctx)), promo.Supply)
	same(t, booked.Load(), int64(riders/5*4))
	same(t, got(quota.Used(ctx)), booked.Load())

	want := 1.0 // one report more or fewer would show
	for range riders {
		want += float64(surge.Weight * (3 - want))
	}
	value, err := c.Get(ctx, surge.Key)
	must(t, err)
	same(t, got(recipes.Multiplier(value)), want)
}

func TestRecipes(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 1, Flags: []string{"--require-ids"}})
	for name, test := range map[string]func(*testing.T, *local.Cluster){
		"promo": promoEdges, "surge": surgeEdges, "shift": shiftEnds, "quota script": quotaScriptKeepsItsLimit, "order": waitersKeepTheirOrder,
		"dead waiters": deadWaitersArePassed, "fence": lateDispatcherIsFenced, "named promo": namedPromoEdges, "roster": rosterEdges,
		"presence": announcementsEndWithTheirLease, "semaphore": permitsHaveTokens, "windows": allWindowsOrNone,
		"promo's riders": promoKeepsItsRiders, "bookings": bookingsAreGivenBackOnceAndInTime, "early end": bookingsEndWithTheirCount,
		"late calls": lateCallsMeetTheMovedEnd, "reset by hand": loweredCountsVoidTheirBookings,
		"large credits": creditsMayHaveAnyNumber, "shared quota": quotaScriptSharesAQuotaWithGo, "refilled by hand": refilledCountsVoidTheirBookings,
		"budget's targets": spendersReachOnlyBudgets,
	} {
		t.Run(name, func(t *testing.T) { test(t, grid) })
	}
}

func promoEdges(t *testing.T, grid *local.Cluster) {
	ctx, promo := t.Context(), recipes.Promo{Client: dialClient(t, grid), Key: "promo", Supply: 2}
	id := client.WithID(fmt.Sprint("checkout:", time.Now().UnixMicro()))
	same(t, got(promo.Redeem(ctx, "early")), recipes.SoldOut)
	must(t, promo.Open(ctx, time.Hour))
	same(t, got(promo.Redeem(ctx, "ann", id)), recipes.Admitted)
	same(t, got(promo.Redeem(ctx, "ann", id)), recipes.Admitted) // a repeat of a call whose answer was lost
	same(t, got(promo.Redeem(ctx, "ann")), recipes.AlreadyAdmitted)
	must(t, promo.Open(ctx, time.Hour))
	same(t, got(promo.Redeem(ctx, "")), recipes.Admitted)
	same(t, got(promo.Redeem(ctx, "late")), recipes.SoldOut)
	same(t, got(promo.Redeem(ctx, "")), recipes.AlreadyAdmitted)
	same(t, got(promo.Count(ctx)), 2)
}

func promoKeepsItsRiders(t *testing.T, grid *local.Cluster) {
	ctx, c := t.Context(), dialClient(t, grid)
	for key, marks := range map[string]string{"kept:{[x]}": "kept:{[x]}:", "kept": "kept{kept}:", "older": "{older}:"} {
		promo := recipes.Promo{Client: c, Key: key, Supply: 5}
		must(t, promo.Open(ctx, time.Hour))
		same(t, got(promo.Redeem(ctx, "ann")), recipes.Admitted)
		same(t, shown(c.Query(ctx, "TTL", recipes.Beside(key, "ann"))), "-1")
		for _, rider := range []string{"bo", "cy"} { // as earlier releases marked them
			same(t, shown(c.Exec(ctx, "COPY", key, marks+rider)), "1")
		}
		same(t, got(promo.Redeem(ctx, "bo")), recipes.AlreadyAdmitted)
		same(t, shown(c.Query(ctx, "TTL", marks+"bo")), "-1")
		must(t, promo.Open(ctx, time.Hour)) // as a program does that has the new recipe
		same(t, shown(c.Query(ctx, "TTL", marks+"cy")), "-1")
		same(t, shown(c.Exec(ctx, "EXPIRE", marks+"cy", "3600")), "1") // as from a caller that has yet to stop
		must(t, promo.Extend(ctx, time.Millisecond))
		same(t, shown(c.Query(ctx, "TTL", marks+"cy")), "-1")
		eventually(t, "the promo ends", func() bool { return shown(c.Query(ctx, "EXISTS", key)) == "0" })
		same(t, got(promo.Redeem(ctx, "ann")), recipes.SoldOut)
		if promo.Extend(ctx, time.Hour) == nil {
			t.Error("a promo was extended after its end")
		}

		must(t, promo.Open(ctx, time.Hour))
		for _, rider := range []string{"ann", "bo", "cy"} {
			same(t, got(promo.Redeem(ctx, rider)), recipes.AlreadyAdmitted)
		}
		must(t, promo.Delete(ctx))
		same(t, shown(c.Query(ctx, "EXISTS", key, key+"{"+key+"}", recipes.Beside(key, "ann"), marks+"bo", marks+"cy")), "0")
	}
}

func namedPromoEdges(t *testing.T, grid *local.Cluster) {
	promo := recipes.NamedPromo{Client: dialClient(t, grid), Key: "named", Supply: 2}
	for i, want := range []recipes.Verdict{recipes.Admitted, recipes.Admitted, recipes.SoldOut, recipes.AlreadyAdmitted} {
		same(t, got(promo.Redeem(t.Context(), fmt.Sprint("rider ", i%3))), want)
	}
}

func rosterEdges(t *testing.T, grid *local.Cluster) {
	ctx, roster := t.Context(), recipes.Roster{Client: dialClient(t, grid), Key: "roster", Limit: 2, Term: time.Hour}
	brief, endless := roster, roster
	brief.Term, endless.Term = 50*time.Millisecond, 0
	for i, want := range []bool{true, true, false, true} {
		same(t, got(roster.Enter(ctx, strconv.Itoa(i%3))), want)
	}
	same(t, shown(roster.Present(ctx)), "[1 0]")
	must(t, roster.Leave(ctx, "1"))
	same(t, got(brief.Enter(ctx, "brief")), true)
	eventually(t, "the brief term ends, and no other", func() bool { return shown(roster.Present(ctx)) == "[0]" })
	same(t, got(roster.Enter(ctx, "2")), true)
	if _, err := endless.Enter(ctx, "2"); !errors.Is(err, client.ErrNotApplied) {
		t.Errorf("a term of 0: %v", err)
	}
}

func surgeEdges(t *testing.T, grid *local.Cluster) {
	ctx, c := t.Context(), dialClient(t, grid)
	surge := recipes.Surge{Client: c, Key: "surge", Weight: 0.5, Ceiling: 4, Fresh: time.Hour}
	same(t, got(surge.Report(ctx, 0)), 1.0)
	same(t, got(surge.Report(ctx, 1e9)), 4.0)
	for _, demand := range []float64{math.NaN(), math.Inf(1), -1} {
		if _, err := surge.Report(ctx, demand); !errors.Is(err, client.ErrNotApplied) {
			t.Errorf("a demand of %v: %v", demand, err)
		}
	}
	for _, bad := range []recipes.Surge{{Weight: 0.5, Ceiling: math.NaN()}, {Weight: 0.5, Ceiling: 0.5}, {Weight: 2, Ceiling: 4}} {
		bad.Client, bad.Key, bad.Fresh = c, surge.Key, time.Hour
		if _, err := bad.Report(ctx, 9); !errors.Is(err, client.ErrNotApplied) {
			t.Errorf("a weight of %v and a ceiling of %v: %v", bad.Weight, bad.Ceiling, err)
		}
	}
	surge.Fresh = 50 * time.Millisecond
	same(t, got(surge.Report(ctx, 2)), 3.0)
	following, stop := context.WithTimeout(ctx, patience)
	defer stop()
	err := recipes.Follow(following, c, []string{surge.Key}, func(_ string, multiplier float64) {
		if multiplier == 1 {
			stop()
		}
	})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("the surge did not fall back: %v", err)
	}
}

func shiftEnds(t *testing.T, grid *local.Cluster) {
	ctx, c := t.Context(), dialClient(t, grid)
	end := time.Now().Add(3 * time.Second)
	early, late := c.QuotaUntil("shift", 10, end), c.QuotaUntil("shift", 10, end.Add(time.Hour))
	same(t, got(early.Book(ctx, "late", 7)), client.Usage{Applied: true, Used: 7, Left: 3})
	same(t, got(early.Book(ctx, "brief", 1)), client.Usage{Applied: true, Used: 8, Left: 2})
	same(t, got(early.Take(ctx, 3)), client.Usage{Used: 8, Left: 2})
	same(t, got(early.GiveBack(ctx, "brief", 1)), client.Usage{Applied: true, Used: 7, Left: 3})
	if usage, err := late.Take(ctx, 3); !errors.Is(err, client.ErrNotApplied) {
		t.Errorf("the next shift was booked in this one's count: %v, %v", usage, err)
	}
	eventually(t, "the count is reset", func() bool { return got(late.Used(ctx)) == int64(0) })
	if left := time.Until(end); left > time.Millisecond {
		t.Errorf("it was reset %v early", left)
	}
	same(t, got(early.Take(ctx, 1)), client.Usage{Ended: true})
	same(t, got(late.Take(ctx, 10)), client.Usage{Applied: true, Used: 10})
	same(t, got(early.GiveBack(ctx, "late", 7)), client.Usage{Ended: true})
	same(t, got(late.GiveBack(ctx, "late", 7)), client.Usage{Used: 10})
	same(t, got(late.Used(ctx)), int64(10))
}

// quotaScripts gives the manual's, as a client in another language would send them.
func quotaScripts(t *testing.T) (script, move string, keys []string) {
	page, err := os.ReadFile("../../docs/recipes.md")
	must(t, err)
	_, section, _ := strings.Cut(string(page), "## A quota")
	blocks := strings.Split(section, "```lua\n")
	script, _, _ = strings.Cut(blocks[1], "```")
	move, _, _ = strings.Cut(blocks[2], "```")
	return script, move, []string{"{script}", "{script}:regrid-bookings", "{script}:regrid-moves", "{script}:regrid-moves-at"}
}

func quotaScriptKeepsItsLimit(t *testing.T, grid *local.Cluster) {
	script, move, keys := quotaScripts(t)
	c, end := dialClient(t, grid), fmt.Sprint(time.Now().Add(time.Hour).UnixMilli())
	for _, args := range []string{"8 UBOUND 10", "-50 UBOUND 10", "50 LBOUND 0", "-50 LBOUND -99", "3 UBOUND 10", "-1 LBOUND 0", "-1 LBOUND 0"} {
		_, _ = c.EvalKeys(t.Context(), script, keys, strings.Fields(end+" "+args+" ride")) // the count shows which were applied
	}
	_, _ = c.Eval(t.Context(), script, "{script}", strings.Fields(end+" -1 LBOUND 0 ride"))
	same(t, got(c.Number(t.Context(), "{script}")), int64(7))

	run := func(script, args string) string {
		return shown(c.EvalKeys(t.Context(), script, keys, strings.Fields(args)))
	}
	moved, next := fmt.Sprint(time.Now().Add(2*time.Hour).UnixMilli()), fmt.Sprint(time.Now().Add(3*time.Hour).UnixMilli())
	same(t, run(script, end+" 1 UBOUND 10 a")+run(script, end+" 2 UBOUND 10 b"), "[8 1][10 2]")
	same(t, run(move, moved+" "+end), "1")
	same(t, run(script, moved+" -1 LBOUND 0 a"), "[9 -1]")
	same(t, shown(c.Exec(t.Context(), "DEL", keys[0])), "1")
	same(t, shown(c.Eval(t.Context(), script, keys[0], strings.Fields(next+" 10 UBOUND 10"))), "[10 10]")
	same(t, run(script, next+" -2 LBOUND 0 b"), "[10 0]")
}

func quotaScriptSharesAQuotaWithGo(t *testing.T, grid *local.Cluster) {
	script, move, _ := quotaScripts(t)
	ctx, c, end := t.Context(), dialClient(t, grid), time.Now().Add(time.Hour)
	for key, stem := range map[string]string{"shared:{d}": "shared:{d}", "shared": "shared{shared}"} {
		run := func(script, middle, args string) string {
			keys := []string{key, stem + middle + "bookings", stem + middle + "moves", stem + middle + "moves-at"}
			return shown(c.EvalKeys(ctx, script, keys, strings.Fields(fmt.Sprint(end.UnixMilli(), " ", args))))
		}
		shift := c.QuotaUntil(key, 10, end)
		same(t, got(shift.Book(ctx, "go", 3)), client.Usage{Applied: true, Used: 3, Left: 7})
		for _, reply := range []string{run(script, ":", "1 UBOUND 10"), run(move, ":", fmt.Sprint(end.UnixMilli()))} {
			if !strings.Contains(reply, stem+":regrid-moves") {
				t.Errorf("other keys give %s", reply)
			}
		}
		same(t, run(script, ":regrid-", "4 UBOUND 10 lua")+run(script, ":regrid-", "-3 LBOUND 0 go"), "[7 4][4 -3]")
		same(t, got(shift.GiveBack(ctx, "lua", 4)), client.Usage{Applied: true, Left: 10})
		same(t, got(shift.MoveEnd(ctx, time.Now().Add(-time.Minute))), true)
		same(t, run(script, ":regrid-", "10 UBOUND 10 late"), "[0 0 1]")
	}
}

func bookingsAreGivenBackOnceAndInTime(t *testing.T, grid *local.Cluster) {
	ctx, c, end := t.Context(), dialClient(t, grid), time.Now().Add(time.Hour)
	for _, quota := range []client.Quota{c.Quota("hourly", 10, time.Hour), c.Quota("{endless}", 10, 0), c.QuotaUntil("until", 10, end)} {
		same(t, got(quota.Book(ctx, "a", 4)), client.Usage{Applied: true, Used: 4, Left: 6})
		same(t, got(quota.Book(ctx, "b", 6)), client.Usage{Applied: true, Used: 10})
		same(t, got(quota.Book(ctx, "refused", 1)), client.Usage{Used: 10})
		same(t, got(quota.GiveBack(ctx, "refused", 1)), client.Usage{Used: 10})
		same(t, got(quota.GiveBack(ctx, "a", 5)), client.Usage{Used: 10})
		same(t, got(quota.GiveBack(ctx, "a", 2)), client.Usage{Applied: true, Used: 8, Left: 2})
		same(t, got(quota.GiveBack(ctx, "a", 2)), client.Usage{Used: 8, Left: 2})
	}

	moved := end.Add(time.Hour)
	same(t, got(c.QuotaUntil("until", 10, end).MoveEnd(ctx, moved)), true)
	same(t, got(c.QuotaUntil("until", 10, end).MoveEnd(ctx, time.Time{})), false) // It names an end that the count no longer has.
	same(t, shown(c.Query(ctx, "PEXPIRETIME", "until{until}:regrid-bookings")), fmt.Sprint(moved.UnixMilli()))
	same(t, got(c.QuotaUntil("until", 10, moved).GiveBack(ctx, "b", 6)), client.Usage{Applied: true, Used: 2, Left: 8})

	// One period is ended by a delete, and one by its time.
	same(t, shown(c.Exec(ctx, "DEL", "hourly")), "1")
	same(t, got(c.Quota("brief", 10, 50*time.Millisecond).Book(ctx, "b", 6)), client.Usage{Applied: true, Used: 6, Left: 4})
	for _, key := range []string{"hourly", "brief"} {
		next := c.Quota(key, 10, 2*time.Hour)
		eventually(t, "the period ends", func() bool { return got(next.Used(ctx)) == int64(0) })
		same(t, got(next.Take(ctx, 10)), client.Usage{Applied: true, Used: 10})
		same(t, got(next.GiveBack(ctx, "b", 6)), client.Usage{Used: 10})
	}
}

func bookingsEndWithTheirCount(t *testing.T, grid *local.Cluster) {
	ctx, c, end := t.Context(), dialClient(t, grid), time.Now().Add(time.Hour)
	refill := func(next client.Quota) {
		t.Helper()
		same(t, got(next.GiveBack(ctx, "old", 2)), client.Usage{Used: 10})
	}
	for _, command := range [][]string{{"DEL"}, {"PEXPIRE", "1"}} {
		key := "cut short by " + command[0]
		same(t, got(c.QuotaUntil(key, 10, end).Book(ctx, "old", 2)), client.Usage{Applied: true, Used: 2, Left: 8})
		same(t, shown(c.Exec(ctx, command[0], key, command[1:]...)), "1")
		next := c.QuotaUntil(key, 10, end.Add(time.Hour))
		eventually(t, "the shift ends", func() bool { return got(next.Used(ctx)) == int64(0) })
		same(t, got(next.Take(ctx, 10)), client.Usage{Applied: true, Used: 10})
		same(t, got(next.MoveEnd(ctx, end.Add(2*time.Hour))), true) // This must not take the old booking along.
		refill(c.QuotaUntil(key, 10, end.Add(2*time.Hour)))
	}

	// These start again with the end that they had.
	for key, quota := range map[string]client.Quota{"again": c.QuotaUntil("again", 10, end), "for ever": c.Quota("for ever", 10, 0)} {
		same(t, got(quota.Book(ctx, "old", 2)), client.Usage{Applied: true, Used: 2, Left: 8})
		same(t, shown(c.Exec(ctx, "DEL", key)), "1")
		same(t, got(quota.Book(ctx, "new", 10)), client.Usage{Applied: true, Used: 10})
		refill(quota)
	}
	again, forEver := c.QuotaUntil("again", 10, end), c.Quota("for ever", 10, 0)
	same(t, shown(c.Exec(ctx, "DEL", "again")), "1")
	same(t, got(forEver.MoveEnd(ctx, time.Time{})), true)
	for _, quota := range []client.Quota{again, forEver} {
		same(t, got(quota.Take(ctx, 10)), client.Usage{Applied: true, Used: 10})
		same(t, got(quota.GiveBack(ctx, "new", 10)), client.Usage{Used: 10})
	}
}

func loweredCountsVoidTheirBookings(t *testing.T, grid *local.Cluster) {
	ctx, c, end := t.Context(), dialClient(t, grid), time.Now().Add(time.Hour)
	for _, command := range [][]string{{"DEL"}, {"SET", "0"}, {"SET", "0", "KEEPTTL"}, {"DECRBY", "1"}} {
		key := fmt.Sprint("lowered by ", command)
		for key, quota := range map[string]client.Quota{
			key + " for ever": c.Quota(key+" for ever", 10, 0),
			key + " hourly":   c.Quota(key+" hourly", 10, time.Hour),
			key + " until":    c.QuotaUntil(key+" until", 10, end),
		} {
			same(t, got(quota.Book(ctx, "kept", 1)), client.Usage{Applied: true, Used: 1, Left: 9})
			same(t, got(quota.Book(ctx, "void", 2)), client.Usage{Applied: true, Used: 3, Left: 7})
			same(t, got(quota.Take(ctx, 1)), client.Usage{Applied: true, Used: 4, Left: 6})
			same(t, got(quota.GiveBack(ctx, "kept", 1)), client.Usage{Applied: true, Used: 3, Left: 7})
			same(t, got(quota.Take(ctx, 3)), client.Usage{Applied: true, Used: 6, Left: 4})
			_, err := c.Exec(ctx, command[0], key, command[1:]...)
			must(t, err)
			used, err := quota.Used(ctx)
			must(t, err)
			same(t, got(quota.Take(ctx, 10-used)), client.Usage{Applied: true, Used: 10})
			same(t, got(quota.GiveBack(ctx, "void", 2)), client.Usage{Used: 10})
		}
	}
}

// The count may be just as the last call left it.
func refilledCountsVoidTheirBookings(t *testing.T, grid *local.Cluster) {
	ctx, c := t.Context(), dialClient(t, grid)
	for _, refill := range []int64{6, 10} {
		key := fmt.Sprint("refilled to ", refill)
		quota := c.Quota(key, 10, time.Hour)
		same(t, got(quota.Book(ctx, "old", 6)), client.Usage{Applied: true, Used: 6, Left: 4})
		same(t, shown(c.Exec(ctx, "DECRBY", key, "6")), "0")
		same(t, shown(c.Exec(ctx, "INCRBY", key, fmt.Sprint(refill))), fmt.Sprint(refill))
		same(t, got(quota.GiveBack(ctx, "old", 6)), client.Usage{Used: refill, Left: 10 - refill})
	}
}

func spendersReachOnlyBudgets(t *testing.T, grid *local.Cluster) {
	ctx, c := t.Context(), dialClient(t, grid)
	ann := recipes.Budget{Client: c, Key: "budget:{ann}"}
	same(t, got(ann.Credit(ctx, 10, "bank", 1)), true)
	for _, key := range []string{"budget:{bob}:outbox", "budget:{bob}:trail{bob}", "budget:bob", "budget:{}"} {
		_, sent := ann.Send(ctx, 1, key)
		_, credited := recipes.Budget{Client: c, Key: key}.Credit(ctx, 1, "bank", 1)
		if got := fmt.Sprint(sent, credited); strings.Count(got, "ends with its hash tag") != 2 {
			t.Errorf("%s: %s", key, got)
		}
	}
	same(t, got(c.Number(ctx, ann.Key)), int64(10))
}

// Lua's numbers cannot tell neighbours from 2^53 on.
func creditsMayHaveAnyNumber(t *testing.T, grid *local.Cluster) {
	budget := recipes.Budget{Client: dialClient(t, grid), Key: "{credited}"}
	numbers := []uint64{9, 10, 1 << 60, 1<<60 + 1, 1<<64 - 2, 1<<64 - 1}
	for i, number := range numbers {
		same(t, got(budget.Credit(t.Context(), 100, "bank", number)), true)
		for _, repeat := range numbers[:i+1] {
			same(t, got(budget.Credit(t.Context(), 100, "bank", repeat)), false)
		}
	}
}

// A call with a former end may have been under way while that was moved.
func lateCallsMeetTheMovedEnd(t *testing.T, grid *local.Cluster) {
	ctx, c, now := t.Context(), dialClient(t, grid), time.Now()
	after := func(hours time.Duration) time.Time { return now.Add(hours * time.Hour) }
	for _, key := range []string{"used", "unused"} {
		shift := func(hours time.Duration) client.Quota { return c.QuotaUntil(key, 10, after(hours)) }
		if key == "used" {
			same(t, got(shift(1).Book(ctx, "a", 10)), client.Usage{Applied: true, Used: 10})
		}
		same(t, got(shift(1).MoveEnd(ctx, after(2))), true)
		if usage, err := shift(1).Take(ctx, 1); !errors.Is(err, client.ErrNotApplied) {
			t.Errorf("a former end of a running shift gave %v, %v", usage, err)
		}
		same(t, got(shift(2).MoveEnd(ctx, after(1))), true)
		same(t, got(shift(1).MoveEnd(ctx, after(3))), true)
		same(t, got(shift(3).MoveEnd(ctx, after(-1))), true)
		for used := range int64(2) { // before the next shift has begun, and after
			for _, former := range []client.Quota{shift(1), shift(2), shift(3)} {
				same(t, got(former.Book(ctx, "late", 1)), client.Usage{Ended: true})
				same(t, got(former.Take(ctx, 1)), client.Usage{Ended: true})
				same(t, got(former.MoveEnd(ctx, after(5))), false)
			}
			same(t, got(shift(4).Take(ctx, 1)), client.Usage{Applied: true, Used: used + 1, Left: 9 - used})
		}
		same(t, shown(c.Query(ctx, "PEXPIRETIME", key+"{"+key+"}:regrid-moves")), fmt.Sprint(after(3+25).UnixMilli()))
	}
	same(t, got(c.QuotaUntil("no {} tag", 10, after(1)).Take(ctx, 10)), client.Usage{Applied: true, Used: 10})
}

func awaitLine(t *testing.T, c *client.Client, key string, waiters int) {
	eventually(t, fmt.Sprint(waiters, " wait"), func() bool {
		return got(c.Query(t.Context(), "STRLEN", "regrid-line:{"+key+"}")) == int64(8*waiters)
	})
}

// Each waiter comes back as soon as it has released, which is how one used to be starved.
func waitersKeepTheirOrder(t *testing.T, grid *local.Cluster) {
	const waiters, rounds = 8, 25
	ctx, c := t.Context(), dialClient(t, grid)
	first, err := c.Acquire(ctx, "driver", "first", time.Minute)
	must(t, err)
	var (
		group errgroup.Group
		mu    sync.Mutex
		order []int
	)
	for i := range waiters {
		own := dialClient(t, grid)
		group.Go(func() error {
			for range rounds {
				lease, err := own.Acquire(ctx, "driver", strconv.Itoa(i), time.Minute)
				if err != nil {
					return err
				}
				mu.Lock()
				order = append(order, i)
				mu.Unlock()
				if err := lease.Release(ctx); err != nil {
					return err
				}
			}
			return nil
		})
		awaitLine(t, c, "driver", i+1)
	}
	must(t, first.Release(ctx))
	must(t, group.Wait())
	var last [waiters]int
	longest := 0
	for at, i := range order {
		longest, last[i] = max(longest, at-last[i]), at
	}
	// A waiter that gets no processor for a turn is passed, and then comes first.
	t.Logf("the longest wait was %d grants", longest)
	if longest > 3*waiters || slices.Index(order, 0) > slices.Index(order, waiters-1) {
		t.Errorf("the order was %v", order)
	}
	awaitLine(t, c, "driver", 0)
}

func deadWaitersArePassed(t *testing.T, grid *local.Cluster) {
	ctx, c, doomed := t.Context(), dialClient(t, grid), dialClient(t, grid)
	held, err := c.Acquire(ctx, "van", "first", time.Minute)
	must(t, err)
	impatient, giveUp := context.WithCancel(ctx)
	var waiting sync.WaitGroup
	for _, wait := range append(slices.Repeat([]context.Context{ctx}, 20), impatient) {
		waiting.Go(func() {
			if _, err := doomed.Acquire(wait, "van", "doomed", time.Minute); err == nil {
				t.Error("a held lease was granted")
			}
		})
	}
	awaitLine(t, c, "van", 21)
	giveUp()
	awaitLine(t, c, "van", 20)
	doomed.Close()
	waiting.Wait()
	awaitLine(t, c, "van", 0)
	_, err = c.Set(ctx, "regrid-line:{van}", []byte(strings.Repeat(".crashed", 4096)))
	must(t, err)
	must(t, held.Release(ctx))
	next, err := c.Acquire(ctx, "van", "next", time.Minute)
	if err != nil || next.Token() <= held.Token() {
		t.Fatal(err)
	}
	awaitLine(t, c, "van", 0)
	_, err = c.Acquire(ctx, strings.Repeat("k", client.MaxKey), "long", time.Minute)
	must(t, err)
}

func lateDispatcherIsFenced(t *testing.T, grid *local.Cluster) {
	ctx, c, paused := t.Context(), dialClient(t, grid), dialClient(t, grid)
	old, err := paused.Acquire(ctx, "cab", "north", 300*time.Millisecond)
	must(t, err)
	paused.Close() // it renews no more
	lease, err := c.Acquire(ctx, "cab", "south", time.Minute)
	must(t, err)
	same(t, got(recipes.Assign(ctx, c, old, "stadium", 5, 60)), recipes.LeaseLost) // though the new holder has not written yet
	same(t, got(recipes.Assign(ctx, c, lease, "airport", 40, 60)), recipes.Assigned)
	same(t, got(recipes.Assign(ctx, c, lease, "harbour", 21, 60)), recipes.OverQuota)
	if _, err := recipes.Assign(ctx, c, lease, "nowhere", -40, 60); !errors.Is(err, client.ErrNotApplied) {
		t.Errorf("negative minutes: %v", err)
	}
	same(t, shown(c.Query(ctx, "MGET", "cab{cab}:ride", "cab{cab}:minutes")), "[airport 40]")
}

func announcementsEndWithTheirLease(t *testing.T, grid *local.Cluster) {
	ctx, c, phone := t.Context(), dialClient(t, grid), dialClient(t, grid)
	online, err := phone.Acquire(ctx, "d17", "phone", 2*time.Second)
	must(t, err)
	facts := func() string { return shown(c.Query(ctx, "MGET", "d17{d17}:zone", "d17{d17}:car")) }
	must(t, recipes.Announce(ctx, phone, online, map[string]string{"zone": "12", "car": "van"}))
	same(t, facts(), "[12 van]")
	phone.Close()
	eventually(t, "something vanishes", func() bool { return facts() != "[12 van]" })
	same(t, errors.Is(recipes.Announce(ctx, c, online, map[string]string{"zone": "13"}), client.ErrLeaseLost), true)
	same(t, facts(), "[<nil> <nil>]")
}

func permitsHaveTokens(t *testing.T, grid *local.Cluster) {
	ctx, semaphore := t.Context(), recipes.Semaphore{Client: dialClient(t, grid), Prefix: "depot:", Tag: "chargers", Limit: 2, Term: time.Hour}
	var permits [3]*recipes.Permit
	for i := range permits {
		permits[i], _ = got(semaphore.TryAcquire(ctx, "holder")).(*recipes.Permit)
		same(t, permits[i] != nil, i < 2)
	}
	same(t, permits[0].Key, "depot:{chargers}:1")
	must(t, permits[0].Release(ctx))
	next, err := semaphore.TryAcquire(ctx, "next")
	must(t, err)
	same(t, next.Key == permits[0].Key && next.Token > permits[0].Token, true)
	same(t, shown(got(permits[0].Renew(ctx)), got(next.Renew(ctx))), "false true")
}

func allWindowsOrNone(t *testing.T, grid *local.Cluster) {
	ctx, c, fleet := t.Context(), dialClient(t, grid), recipes.Window{Key: "{fleet}", Length: time.Hour, Limit: 3}
	admit := func(request int, driver string) any {
		return got(recipes.Admit(ctx, c, strconv.Itoa(request), fleet, recipes.Window{Key: "{fleet}" + driver, Length: time.Hour, Limit: 2}))
	}
	same(t, shown(admit(1, "a"), admit(2, "a"), admit(3, "a"), admit(4, "b"), admit(5, "b")), "true true false true false")
	fleet.Length = time.Millisecond
	eventually(t, "the fleet's window has moved on", func() bool { return admit(6, "b") == true })
}
