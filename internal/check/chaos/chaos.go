//go:build linux

// Package chaos runs real node processes under load and seeded faults, and
// checks what the clients saw against the promises.
//
// A seed fixes the faults, their victims and their lengths. It cannot fix how
// they interleave with real processes, so a failure may need several runs to
// show again. That is why the evidence is saved.
//
// The checker searches quiet registers' histories with Porcupine, replays hot ones in
// version order, and reads everything back. WATCH has tests of its own. The report counts:
//
//   - errors, at victims: CLUSTERDOWN, TRYAGAIN and UNKNOWN from the other nodes, and from victims;
//   - unridden: errors that a failover should not cause, those of unpipelined reads and writes with ids;
//   - late: commands that a running node did not answer within 1 s;
//   - slow refusals: commands held for 200 ms by a node that had been cut off for 800 ms;
//   - whole in: the longest time from a fault's end until all members were trusted and caught up.
//
// Two options need a binary of their own. A run through an upgrade leaves out datagrams,
// the agent and several other features.
//
//	scripts/build-with-clock-faults.sh /tmp/clocks && regrid chaos --binary /tmp/clocks --wrong-clocks
//	scripts/build-previous-release.sh /tmp/old && regrid chaos --previous-binary /tmp/old
//
// With --addr a run only loads and checks a cluster of yours. Pass --faults none, or append
// a line to --fault-notes FILE for each fault that you cause. The fault must still be in
// force at "until". Any result from a node in "cutOff" is a breach.
//
//	{"fault":"isolate","until":1799152845,"victims":["10.0.0.1:7400"],"frozen":[],"cutOff":["10.0.0.1:7400"]}
//	{"end":true}
package chaos

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/backup"
	"github.com/regrid/regrid/internal/check/chaos/load"
	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/trust"
)

// Config describes a run.
type Config struct {
	// Load describes the clients. If its target has addresses, the run only loads
	// and checks that cluster, and starts and disturbs nothing.
	Load load.Config
	// Dir gets the nodes' data and logs, and the evidence. It must exist.
	Dir string
	// The run goes on until it has reached all three of these.
	Duration   time.Duration
	Operations int64
	FaultCount int64

	// Faults names the kinds to inject. Nil means all that the set-up allows.
	Faults []string
	Mode   Mode
	// FaultNotes is the file in which whoever disturbs someone else's cluster tells
	// of each fault.
	FaultNotes string
	// Binary is the regrid executable for the nodes. Empty means the running one.
	Binary string
	// PreviousBinary, if set, is the previous release, from which the run upgrades its cluster.
	PreviousBinary  string
	Nodes, Replicas int
	// Port is the first of 100 ports. Zero picks free ones.
	Port int
	// CPUs pins the nodes; it is a list as taskset takes it.
	CPUs string
	// OwnDisks gives each node a file system of its own on a loop device, which
	// needs root and allows the disk faults.
	OwnDisks bool
	// TLS gives the nodes credentials, and the clients the writer's password. One more client has limited rights.
	TLS bool
	// FourOfFive lets four members of five go on by themselves after a power cut.
	FourOfFive bool

	// Progress receives a line for each fault, and the figures now and then.
	Progress io.Writer
}

const (
	progressInterval = 5 * time.Second
	// windDownLimit bounds the last retries and the reading back.
	windDownLimit = 2 * time.Minute
)

type run struct {
	Config
	load *load.Load
	// grid is nil if the cluster is someone else's.
	grid *grid

	faults atomic.Int64

	mu       sync.Mutex
	injected map[string]int
	episodes map[string]*Episodes
}

// Run carries a run out. The error is for a run that could not be made; broken
// promises are in the report. When ctx ends, the run winds down and reports.
func Run(ctx context.Context, config Config) (*Report, error) {
	r := &run{Config: config, injected: map[string]int{}, episodes: map[string]*Episodes{}}
	if err := r.validate(); err != nil {
		return nil, err
	}
	kinds, err := r.chooseFaults()
	if err != nil {
		return nil, err
	}
	troubles, err := os.Create(filepath.Join(r.Dir, "troubles.log"))
	if err != nil {
		return nil, err
	}
	defer troubles.Close()
	r.Load.EvidenceDir, r.Load.Troubles, r.Load.Export = r.Dir, troubles, export
	r.Load.OneRelease = r.PreviousBinary == ""
	if r.TLS {
		users := "# none\n"
		if r.Load.OneRelease { // The previous release cannot read all their rules.
			r.Load.TeamPassword = rand.Text()
			users = load.TeamUsers(r.Load.TeamPassword)
		}
		if r.Load.Target, err = makeCreds(r.credsDir(), users); err != nil {
			return nil, err
		}
	}
	r.load = load.New(r.Load)
	defer r.load.Close()
	if len(r.Load.Target.Addrs) > 0 {
		if _, err := r.Load.Target.Do(ctx, r.Load.Target.Addrs[0], "PING"); err != nil {
			return nil, err
		}
		return r.exercise(ctx, r.watch)
	}
	if !r.faultless() {
		r.FaultCount = max(r.FaultCount, 1)
	}
	r.grid = &grid{run: r}
	defer r.grid.close()
	if err := r.grid.found(ctx); err != nil {
		return nil, err
	}
	return r.exercise(ctx, newNemesis(r, kinds).disturb)
}

func (c *Config) validate() error {
	switch {
	case c.Load.Callers < 1 || c.Load.Rate < 0 || c.Load.Cold < 0:
		return errors.New("callers must be at least 1, and the rate and the cold registers at least 0")
	case c.Load.RetryWindow < 5*time.Second:
		return errors.New("the retry window must be at least 5s, to outlast the faults")
	case len(c.Load.Target.Addrs) > 0 && (c.FaultCount > 0 || c.PreviousBinary != "" || (c.Faults != nil && !c.faultless())):
		return errors.New("faults are only injected into a cluster that the run starts itself")
	case len(c.Load.Target.Addrs) > 0 && c.faultless() == (c.FaultNotes != ""):
		return errors.New("--addr needs either --fault-notes, or --faults none")
	case len(c.Load.Target.Addrs) == 0 && c.FaultNotes != "":
		return errors.New("--fault-notes needs --addr")
	case len(c.Load.Target.Addrs) > 0 && c.TLS:
		return errors.New("--tls is for a cluster that the run starts itself; with --addr, give --creds")
	case c.FourOfFive && len(c.Load.Target.Addrs) > 0:
		return errors.New("--four-of-five is for a cluster that the run starts itself")
	case c.Nodes < 3 || c.Nodes > maxNodes || (c.Replicas != 3 && c.Replicas != 5) || c.Replicas > c.Nodes:
		return fmt.Errorf("a run needs 3 or 5 replicas, and from that many to %d nodes", maxNodes)
	}
	_, err := os.Stat(c.Dir)
	return err
}

// exercise runs the load for as long as disturb takes, and then reads back.
func (r *run) exercise(ctx context.Context, disturb func(context.Context) error) (*Report, error) {
	calls, abandon := context.WithCancel(context.WithoutCancel(ctx))
	defer abandon()
	go r.showProgress(calls)
	if r.grid != nil { // Nothing is known of the machines of someone else's cluster.
		go r.watchCPUs(calls)
	}
	r.load.Preload(ctx)

	visits, stop := context.WithCancel(ctx)
	var clients sync.WaitGroup
	clients.Go(func() { r.load.Run(calls, visits) })
	err := disturb(ctx)
	stop()

	r.load.Enter("read back")
	limit := windDownLimit
	if err != nil || ctx.Err() != nil {
		limit = 10 * time.Second
	}
	defer time.AfterFunc(limit, abandon).Stop()
	clients.Wait()
	r.load.ReadBack(calls)
	if calls.Err() != nil {
		err = errors.Join(err, fmt.Errorf("not every register could be read back within %v", limit))
	}
	return r.report(err), nil
}

// over reports whether the run has done enough, or has found what it looks for.
func (r *run) over(ctx context.Context) bool {
	return ctx.Err() != nil || r.load.Totals().Breached > 0 || r.reached(1)
}

// reached reports whether the run has done one of so many equal parts of what was asked.
func (r *run) reached(parts int64) bool {
	return r.load.Now() >= r.Duration/time.Duration(parts) &&
		r.load.Totals().Checked >= r.Operations/parts && r.faults.Load() >= r.FaultCount/parts
}

// count notes that a fault was injected.
func (r *run) count(name string) {
	r.faults.Add(1)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.injected[name]++
}

func (c *Config) faultless() bool { return slices.Equal(c.Faults, []string{NoFaults}) }

// credsDir is empty without TLS.
func (c *Config) credsDir() string {
	if !c.TLS {
		return ""
	}
	return filepath.Join(c.Dir, "creds")
}

func makeCreds(dir, users string) (remote.Target, error) {
	if err := creds.Create(dir, []string{doorHost}); err != nil {
		return remote.Target{}, err
	}
	if err := os.WriteFile(filepath.Join(dir, creds.UsersFile), []byte(users), 0o600); err != nil {
		return remote.Target{}, err
	}
	password, err := creds.ReadPassword(filepath.Join(dir, creds.WriterFile))
	if err != nil {
		return remote.Target{}, err
	}
	config, err := trust.ClientTLS(filepath.Join(dir, creds.CAFile))
	return remote.Target{TLS: config, Password: password}, err
}

// export is what `regrid export` does.
func export(ctx context.Context, target remote.Target, w io.Writer) error {
	c, err := client.Dial(ctx, client.Config{Addrs: target.Addrs, TLS: target.TLS, Username: target.User, Password: target.Password, NoDatagrams: true})
	if err != nil {
		return err
	}
	defer c.Close()
	_, err = backup.Export(ctx, c, w, func(string, int64, int64) {})
	return err
}

func (r *run) logf(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.Progress, "%s %9.3fs  %s\n", time.Now().Format("15:04:05.000"), r.load.Now().Seconds(), fmt.Sprintf(format, args...))
}

func (r *run) showProgress(ctx context.Context) {
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for sent := int64(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		totals := r.load.Totals()
		r.logf("%.0f commands/s, %d checked, %d faults, %d breaches",
			float64(totals.Sent-sent)/progressInterval.Seconds(), totals.Checked, r.faults.Load(), totals.Breached)
		sent = totals.Sent
	}
}
