// Simulate plays many seeds of the simulator, or replays one with a trace.
package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/alecthomas/kong"

	"github.com/regrid/regrid/internal/check/sim"
)

type batch struct {
	From      uint64   `help:"The first seed."`
	Count     uint64   `default:"1000" help:"How many seeds to play."`
	Failures  int      `default:"10" help:"Stop after this many failures."`
	Trace     bool     `help:"Print every event."`
	Faults    []string `help:"The kinds of fault to inject. By default each seed picks a few."`
	Scenes    bool     `help:"Play only scenes."`
	Sagas     bool     `help:"Play only sagas."`
	Raids     bool     `help:"Play only raids."`
	Flips     bool     `help:"Play only flips, in which three of five members at a time are in touch."`
	Tears     bool     `help:"Play only tears, which have takeovers find half of a transaction."`
	Followers bool     `help:"Have every seed follow prefixes."`
	Tags      bool     `help:"Have every seed change several keys at once."`
	Settings  bool     `help:"Change the replicas and the retry window in every storm, and in all scenes."`
	Shops     bool     `help:"Have every seed use scripts, transactions, collections, waiting lines, floors and exports."`
	Squeeze   bool     `help:"Have every seed end with full memory, disks or a full prefix."`
	Chains    bool     `help:"Have every seed chain some ids."`
	Channels  bool     `help:"Have every seed publish to a channel."`
	Pops      bool     `help:"Have every seed take from a list by blocking pops."`
	Unsafe    bool     `help:"Count only wrong answers as failures, and not a lack of progress."`

	mu     sync.Mutex
	played uint64
	failed int
	totals sim.Totals
}

func main() {
	debug.SetGCPercent(1000) // Little is live, and much is made and dropped.
	ctx := kong.Parse(&batch{}, kong.Description("Plays seeds of the simulator on all cores."))
	ctx.FatalIfErrorf(ctx.Run())
}

func (b *batch) Run() error {
	began := time.Now()
	if b.Trace {
		out := bufio.NewWriter(os.Stdout)
		b.work(out)
		if err := out.Flush(); err != nil {
			return err
		}
	} else {
		var workers sync.WaitGroup
		for range runtime.GOMAXPROCS(0) {
			workers.Go(func() { b.work(nil) })
		}
		workers.Wait()
	}
	fmt.Printf("%d seeds in %v: %+v\n", b.played, time.Since(began).Round(time.Millisecond), b.totals)
	if b.failed > 0 {
		return fmt.Errorf("%d seeds failed", b.failed)
	}
	return nil
}

func (b *batch) work(trace io.Writer) {
	for seed, ok := b.next(); ok; seed, ok = b.next() {
		b.report(sim.Run(seed, sim.Options{Trace: trace, Faults: b.Faults, Scenes: b.Scenes, Sagas: b.Sagas, Raids: b.Raids, Flips: b.Flips, Tears: b.Tears, Tags: b.Tags, Followers: b.Followers, Settings: b.Settings, Shops: b.Shops, Squeeze: b.Squeeze, Chains: b.Chains, Channels: b.Channels, Pops: b.Pops}))
	}
}

func (b *batch) next() (seed uint64, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.played == b.Count || b.failed >= b.Failures {
		return 0, false
	}
	b.played++
	if b.played%100_000 == 0 {
		fmt.Fprintf(os.Stderr, "%d seeds so far, %d failed\n", b.played, b.failed)
	}
	return b.From + b.played - 1, true
}

func (b *batch) report(totals sim.Totals, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.totals.Add(totals)
	if err != nil && (!b.Unsafe || errors.Is(err, sim.ErrUnsafe)) {
		b.failed++
		fmt.Fprintln(os.Stderr, err)
	}
}
