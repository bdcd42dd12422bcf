//go:build linux

package bench

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/regrid/regrid/internal/check/bench/drive"
	"github.com/regrid/regrid/internal/check/bench/work"
	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
)

const workerArg = "bench-worker"

// TestMain lets the test binary serve as the worker processes.
func TestMain(m *testing.M) {
	if os.Args[len(os.Args)-1] != workerArg {
		os.Exit(m.Run())
	}
	if err := drive.Main(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// try runs a small, short benchmark with two workers. Later flags override earlier ones.
func try(t *testing.T, f *fake, flags string) (*Result, error) {
	t.Helper()
	var o Options
	small := "--duration 1s --warmup 0s --workers 2 --conns 12 --value-size 3000 --timeout 30s --addr " + strings.Join(f.addrs, ",")
	if _, err := kong.Must(&o).Parse(strings.Fields(small + " " + flags)); err != nil {
		t.Fatal(err)
	}
	return Run(t.Context(), o, []string{os.Args[0], workerArg}, io.Discard)
}

// pass is try for a run in which every operation must get the right answer.
func pass(t *testing.T, f *fake, flags string) *Step {
	t.Helper()
	result, err := try(t, f, flags)
	if err != nil {
		t.Fatal(err)
	}
	step := result.Steps[0]
	if err := result.Err(); err != nil || step.All.Failed > 0 {
		t.Fatalf("%v, %d failed: %q %v", err, step.All.Failed, result.Examples, step.ErrorTexts)
	}
	return step
}

func TestHonestServerPassesEveryWorkload(t *testing.T) {
	runs := []string{"rush --ids uuid --route fixed", "rush --no-preload", "patch --no-preload --writes 0.5", "rewrite --value-size 1048576 --writes 0.5 --rate 20"}
	runs = append(runs, "peak --callers 4", "rush --prefix b --key-size 8-200 --small-size 8-1024 --burst 3 --bulk 0.1", "moving --move-every 100ms", "rewrite --writes 0 --system valkey")
	for _, name := range []string{"rush", "cas", "script", "patch", "churn", "expiry", "hash-hot", "window-spread", "transfers --writes 0.5"} {
		runs = append(runs, name+" --clients 3", name+" --clients 2 --batch 4 --gather 5ms")
	}
	for _, flags := range append(runs, work.Names()...) {
		t.Run(flags, func(t *testing.T) {
			t.Parallel()
			if !strings.Contains(flags, "--rate") && !strings.Contains(flags, "--callers") {
				flags += " --rate 500"
			}
			pass(t, (&fake{behave: honest}).start(t, nil), "--registers 20 "+flags)
		})
	}
}

// lie tells the truth, except to every twentieth command of one name.
func lie(name string, instead behaviour) behaviour {
	seen := 0
	return func(f *fake, r request) []byte {
		if r.is(name) {
			seen++
			if seen%20 == 0 {
				return instead(f, r)
			}
		}
		return honest(f, r)
	}
}

// replay answers the commands of one name with the first reply to them, and does not run them.
func replay(name string) behaviour {
	first := map[string][]byte{}
	return func(f *fake, r request) []byte {
		if !r.is(name) {
			return honest(f, r)
		}
		if first[r.args[1]] == nil {
			first[r.args[1]] = honest(f, r)
		}
		return first[r.args[1]]
	}
}

func afterDelete(f *fake, r request) []byte {
	f.run("REG.DEL", r.args[1])
	return honest(f, r)
}

// forgetBefore deletes the register before each command of one name.
func forgetBefore(name string) behaviour {
	return func(f *fake, r request) []byte {
		if r.is(name) {
			return afterDelete(f, r)
		}
		return honest(f, r)
	}
}

func twice(f *fake, r request) []byte {
	f.run(r.args...)
	return honest(f, r)
}

func TestLiesAreCaught(t *testing.T) {
	lies := []struct {
		name, flags string
		behave      behaviour
		caught      []string
	}{
		{"stale read", "storm --registers 1 --writes 0.5", replay("REG.GET"), []string{"version is older"}},
		{"stale read of many keys", "zones --registers 3 --writes 0.5", replay("MGET"), []string{"below the count of acknowledged adds"}},
		{"add acknowledged and not applied", "hot", replay("REG.ADD"), []string{"version is older", "one version"}},
		{"add applied twice", "hot", lie("REG.ADD", twice), []string{"above the count of adds"}},
		{"add applied twice, through the Go client", "hot --clients 1", lie("REG.ADD", twice), []string{"above the count of adds"}},
		{"add applied twice, in a batch", "hot --clients 1 --batch 8", lie("REG.ADD", twice), []string{"above the count of adds"}},
		{"script applied twice", "script", lie("EVAL", twice), []string{"above the count of adds"}},
		{"HINCRBY applied twice", "hash-hot --registers 3", lie("HINCRBY", twice), []string{"above the count of adds"}},
		{"window that forgets", "window-spread --registers 1", lie("EVAL", func(f *fake, r request) []byte {
			f.run("DEL", r.args[3])
			return honest(f, r)
		}), []string{"only just admitted"}},
		{"half of a transfer", "transfers-hot", lie("EVAL", func(f *fake, r request) []byte {
			f.run("INCR", r.args[4])
			return honest(f, r)
		}), []string{"has not kept the sum"}},
		{"set applied twice", "rewrite --registers 1 --no-preload", func(f *fake, r request) []byte {
			defer f.run(r.args...)
			return honest(f, r)
		}, []string{"newer than every write"}},
		{"register lost before the read-back", "hot", forgetBefore("REG.GET"), []string{"version is older"}},
		{"id forgotten on a retry", "hot", lie("REG.ADD", func(f *fake, r request) []byte {
			f.run(r.args...)
			return resp.AppendError(nil, "UNKNOWN")
		}), []string{"above the count of adds"}},
		{"quota oversold", "rush --registers 2 --hot-share 0", lie("REG.ADD", func(f *fake, r request) []byte {
			return f.run("REG.ADD", r.args[1], "1000")
		}), []string{"oversold"}},
		{"quota refused early", "rush --registers 2 --hot-share 0", lie("REG.ADD", func(f *fake, r request) []byte {
			return f.run("REG.ADD", r.args[1], "1", "MAX", "0")
		}), []string{"refused without cause"}},
		{"comparison ignored", "cas", func(f *fake, r request) []byte {
			return f.run(r.args[:min(len(r.args), 3)]...)
		}, []string{"did not rise together", "below the count of acknowledged adds"}}, // Once an add is lost, the second hides the first.
		{"version that rises alone", "storm --registers 1 --writes 0.5", func(f *fake, r request) []byte {
			if r.is("REG.GET") {
				f.run("REG.ADD", r.args[1], "0")
			}
			return honest(f, r)
		}, []string{"did not rise together"}},
		{"lease granted twice", "rush --registers 4 --hot-share 0 --writes 1", forgetBefore("LEASE.ACQUIRE"), []string{"while another was held"}},
		// A renewal awaits a grant's reply, so a slow machine may not get to the twentieth.
		{"lease ended early", "rush --registers 4 --hot-share 0 --writes 1", forgetBefore("LEASE.RENEW"), []string{"ended early"}},
		{"flipped bit", "edit --registers 5 --writes 0.5", lie("REG.GET", func(f *fake, r request) []byte {
			reply := honest(f, r)
			reply[len(reply)/2] ^= 1
			return reply
		}), []string{"not one that was written"}},
		{"flipped bit, in another system", "rewrite --registers 5 --writes 0 --system valkey", lie("GET", func(f *fake, r request) []byte {
			reply := honest(f, r)
			reply[len(reply)/2] ^= 1
			return reply
		}), []string{"not one that was written"}},
		{"delete not applied", "churn", lie("REG.DEL", func(f *fake, r request) []byte {
			return f.run("REG.SET", r.args[1], "back")
		}), []string{"still there"}},
		{"early expiry", "expiry --duration 2s", lie("REG.GET", afterDelete), []string{"is not there"}},
		{"reply of another form", "hot", lie("REG.ADD", func(*fake, request) []byte { return resp.AppendInt(nil, 1) }), []string{"wrong form"}},
	}
	for _, l := range lies {
		t.Run(l.name, func(t *testing.T) {
			t.Parallel()
			// A rate fixes the number of operations, however slow the machine.
			result, err := try(t, (&fake{behave: l.behave}).start(t, nil), "--rate 3000 "+l.flags)
			if err != nil {
				t.Fatal(err)
			}
			examples := strings.Join(result.Examples, "\n")
			if result.Err() == nil || !slices.ContainsFunc(l.caught, func(why string) bool { return strings.Contains(examples, why) }) {
				t.Fatalf("wanted %q among the %d wrong answers:\n%s", l.caught, result.Wrong, examples)
			}
		})
	}
}

func TestRetriesApplyOnce(t *testing.T) {
	behave := func(f *fake, r request) []byte {
		switch f.requests % 100 {
		case 10:
			return resp.AppendError(nil, "TRYAGAIN busy")
		case 30:
			return resp.AppendError(nil, "CLUSTERDOWN no majority")
		case 50:
			honest(f, r)
			return resp.AppendError(nil, "UNKNOWN lost")
		case 70:
			honest(f, r)
			return nil
		}
		return honest(f, r)
	}
	step := pass(t, (&fake{behave: behave}).start(t, nil), "rush --registers 40 --rate 1000")
	for _, prefix := range []string{"TRYAGAIN", "CLUSTERDOWN", "UNKNOWN", "broken"} {
		if step.Errors[prefix] == 0 {
			t.Errorf("no %s in %v", prefix, step.Errors)
		}
	}
}

// latePreload fails the first preloading write, and runs it after its retry.
func latePreload(failure string) behaviour {
	sets := 0
	return func(f *fake, r request) []byte {
		if r.is("REG.SET") {
			sets++
			switch sets {
			case 1:
				return resp.AppendError(nil, failure)
			case 2:
				defer f.run(r.args...)
			}
		}
		return honest(f, r)
	}
}

func TestLatePreloadIsNoWrongAnswer(t *testing.T) {
	pass(t, (&fake{behave: latePreload("UNKNOWN lost")}).start(t, nil), "storm --registers 1 --writes 0 --rate 100")
}

func TestRefusedPreloadThatRunsIsAWrongAnswer(t *testing.T) {
	result, err := try(t, (&fake{behave: latePreload("TRYAGAIN busy")}).start(t, nil), "storm --registers 1 --writes 0 --rate 100")
	if err != nil || result.Wrong == 0 {
		t.Errorf("%v, %+v", err, result)
	}
}

func TestARegisterThatCannotBeReadBackHasItsErrorNamed(t *testing.T) {
	f := &fake{behave: lie("REG.GET", func(*fake, request) []byte { return resp.AppendError(nil, "ERR damaged") })}
	result, err := try(t, f.start(t, nil), "spread --registers 200 --rate 1000")
	if err == nil {
		err = result.Err()
	}
	if err == nil || !strings.Contains(err.Error(), "read back") || !strings.Contains(err.Error(), "ERR damaged") {
		t.Errorf("the run has ended with %v", err)
	}
}

func TestUnknownWriteWithoutIDIsInfinitelySlow(t *testing.T) {
	f := (&fake{behave: lie("REG.ADD", func(f *fake, r request) []byte {
		honest(f, r)
		return resp.AppendError(nil, "UNKNOWN lost")
	})}).start(t, nil)
	result, err := try(t, f, "hot --rate 1000 --ids none")
	if err != nil || result.Err() != nil {
		t.Fatal(err, result)
	}
	var decoded Result
	if text, err := json.Marshal(result); err != nil || json.Unmarshal(text, &decoded) != nil {
		t.Fatalf("%v: %s", err, text)
	}
	all := decoded.Steps[0].All
	if all.Failed != (all.Ops+all.Failed)/20 || !math.IsInf(float64(all.P99), 1) || !all.P50.within(time.Minute) {
		t.Errorf("one in twenty failed, but got %+v", all)
	}
}

func TestFrozenNodeIsLeftAndReturnedTo(t *testing.T) {
	// Node 0 wakes only once its keys have been served elsewhere.
	thawed, served := make(chan struct{}), 0
	thaw := sync.OnceFunc(func() { close(thawed) })
	defer thaw()
	f := &fake{behave: func(f *fake, r request) []byte {
		if r.node == 0 {
			served++
		} else if fakeOwner(int(keyslot.Of([]byte(r.args[1])))) == 0 {
			thaw()
		}
		return honest(f, r)
	}}
	f.hold = func(node int, _ []string) {
		f.mu.Lock()
		frozen := node == 0 && f.requests > 0
		f.mu.Unlock()
		if frozen {
			<-thawed
		}
	}
	step := pass(t, f.start(t, nil), "spread --no-preload --registers 300 --rate 500 --duration 3s --pipeline 1 --silence 250ms")
	f.mu.Lock()
	defer f.mu.Unlock()
	// Four connections can have held four requests; the rest came after the return.
	if step.Errors["hedged"] == 0 || served <= 4 || step.All.Max < millis(250*time.Millisecond) {
		t.Errorf("errors %v, node 0 served %d, longest wait %v ms", step.Errors, served, step.All.Max)
	}
}

func TestEachClientFindsASilentNodeForItself(t *testing.T) {
	const clients = 60
	// A client's ids tell it from the others.
	var mu sync.Mutex
	met := map[string]bool{}
	f := &fake{behave: honest, hold: func(node int, args []string) {
		if node == 0 && args[0] == "ONCE" {
			name, _, _ := strings.Cut(args[1], ".")
			mu.Lock()
			met[name] = true
			mu.Unlock()
			<-t.Context().Done()
		}
	}}
	// Each has about twenty calls for that node.
	step := pass(t, f.start(t, nil), fmt.Sprint("spread --no-preload --registers 300 --rate 1200 --duration 3s --pipeline 1 --conns ", clients*fakeNodes))
	mu.Lock()
	defer mu.Unlock()
	if len(met) < clients*9/10 || len(met) > clients {
		t.Errorf("%d of %d clients sent a call to the silent node; the failed attempts were %v", len(met), clients, step.Errors)
	}
}

func TestClosedLoopAndVanishingClients(t *testing.T) {
	f := (&fake{behave: honest}).start(t, nil)
	step := pass(t, f, "vanish --registers 10 --callers 4")
	f.mu.Lock()
	defer f.mu.Unlock()
	if int64(f.connections) < step.All.Ops/3 {
		t.Errorf("%d operations came on only %d connections", step.All.Ops, f.connections)
	}
}

func TestGeneratorsShareKeys(t *testing.T) {
	f := (&fake{behave: honest}).start(t, nil)
	for _, name := range []string{"first", "second"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pass(t, f, "rush --shared --registers 20 --rate 1000")
		})
	}
}

func TestTLSAndPassword(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "creds")
	if err := creds.Create(dir, nil); err != nil {
		t.Fatal(err)
	}
	bundle, err := creds.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	password, err := creds.ReadPassword(filepath.Join(dir, creds.AdminFile))
	if err != nil {
		t.Fatal(err)
	}
	f := (&fake{behave: honest, password: password}).start(t, bundle.ServerTLS())
	pass(t, f, "rewrite --registers 5 --writes 0.5 --rate 200 --pipeline 8 --value-size 200000 --creds "+dir)
	if _, err := try(t, f, "hot --route fixed --password guess --creds "+dir); err == nil || !strings.Contains(err.Error(), "NOAUTH") {
		t.Errorf("a wrong password gave %v", err)
	}
}

func TestBadOptionsAreRefused(t *testing.T) {
	for flags, want := range map[string]string{
		"stampede":                        "no workload",
		"--rate 0":                        "--rate must",
		"--rate 5 --callers 5":            "closed loop",
		"--registers=-1":                  "negative",
		"--writes 2":                      "from 0 to 1",
		"--duration 1500ms":               "whole seconds",
		"--prefix {a}":                    "braces",
		"--kill-at 1s":                    "local cluster",
		"--system valkey":                 "plain counters",
		"--small-size 4-9":                "--small-size must",
		"--overload 2 --rate 5":           "its own rates",
		"hot --burst 2":                   "need a --rate",
		"--bulk 1e9":                      "--bulk must",
		"--batch 8":                       "needs --clients",
		"--hang-up":                       "needs --impatient",
		"--clients 1 --ids uuid":          "--clients needs",
		"peak --zones 3":                  "local cluster",
		"hot --transport udp --clients 1": "their own transport",
		"peak --no-creds":                 "local cluster",
		"--where 1s,0s":                   "that rise",
		"--where 0s,1s":                   "local cluster",
		"--victims 6":                     "no fewer than",
		"hot --search 10ms":               "--search needs",
	} {
		if _, err := try(t, &fake{addrs: []string{"127.0.0.1:0"}}, flags); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want %q", flags, err, want)
		}
	}
}

func TestSearchFindsTheLimit(t *testing.T) {
	for _, limit := range []float64{0, 70, 1000, 123_456} {
		found, _ := search(1000, func(rate float64) (bool, error) { return rate <= limit, nil })
		if found > limit || found < limit/searchPrecision {
			t.Errorf("found %.0f for a limit of %.0f", found, limit)
		}
	}
}

func TestRetriesStayWithTheMembers(t *testing.T) {
	strays := 0
	f := &fake{behave: func(f *fake, r request) []byte {
		switch owner := fakeOwner(int(keyslot.Of([]byte(r.args[1])))); r.node {
		case owner:
			return resp.AppendError(nil, "CLUSTERDOWN no majority")
		case (owner + 2) % fakeNodes:
			strays++
		}
		return honest(f, r)
	}}
	step := pass(t, f.start(t, nil), "spread --no-preload --registers 300 --rate 500 --silence 1m --route direct --apart "+f.addrs[0])
	f.mu.Lock()
	defer f.mu.Unlock()
	if strays > 0 || step.Errors["CLUSTERDOWN"] != step.All.Ops {
		t.Errorf("%d requests went to no member, and %d operations met %v", strays, step.All.Ops, step.Errors)
	}
	if apart, rest := step.Sides[0].Ops, step.Sides[1].Ops; apart == 0 || rest == 0 || apart+rest != step.All.Ops {
		t.Errorf("%d operations were divided into %d and %d", step.All.Ops, apart, rest)
	}
}

func TestImpatientClientsRepeatWithTheSameID(t *testing.T) {
	for _, flags := range []string{"", "--hang-up"} {
		// The first add is held until another copy of it has been run.
		var mu sync.Mutex
		var firstID string
		repeated := make(chan struct{})
		release := sync.OnceFunc(func() { close(repeated) })
		f := &fake{behave: honest}
		f.hold = func(_ int, args []string) {
			mu.Lock()
			first := args[0] == "ONCE" && firstID == ""
			if first {
				firstID = args[1]
			} else if args[0] == "ONCE" && args[1] == firstID {
				release()
			}
			mu.Unlock()
			if first {
				<-repeated
			}
		}
		step := pass(t, f.start(t, nil), "hot --rate 100 --pipeline 1 --conns 30 --impatient 50ms "+flags)
		if step.Errors["impatient"] == 0 {
			t.Errorf("%q: errors %v", flags, step.Errors)
		}
	}
}

func TestOverloadOffersMultiplesOfThePeak(t *testing.T) {
	f := &fake{behave: honest, hold: func(int, []string) { time.Sleep(time.Millisecond) }}
	result, err := try(t, f.start(t, nil), "hot --callers 2 --overload 3 --impatient 10s")
	if err != nil || result.Err() != nil {
		t.Fatal(err, result)
	}
	peak, step := result.Steps[0].Rate, result.Steps[1]
	if offered := float64(step.All.Ops + step.All.Failed); math.Abs(offered-3*peak) > 6*math.Sqrt(3*peak) || step.Overload.Peak != peak {
		t.Errorf("%.0f operations came in a second, after a peak of %.0f", offered, peak)
	}
}

func TestHostIsBlamedOnlyIfItWasBusy(t *testing.T) {
	for _, test := range []struct {
		used hostTimes
		p99  Millis
		want Host
	}{
		{hostTimes{all: 100, idle: 49}, 50, Host{Others: 0.01}},
		{hostTimes{all: 100, idle: 45, stolen: 5}, 5, Host{Steal: 0.05}},
		{hostTimes{all: 100, idle: 45, stolen: 5}, 50, Host{Steal: 0.05, TooBusy: true}},
		{hostTimes{all: 100, idle: 20}, 50, Host{Others: 0.3, TooBusy: true}},
	} {
		got := hostBetween(hostTimes{}, test.used, 50)
		got.judge(test.p99)
		if got != test.want {
			t.Errorf("%+v: got %+v", test, got)
		}
	}
}
