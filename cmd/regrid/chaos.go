//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/regrid/regrid/internal/check/chaos"
	"github.com/regrid/regrid/internal/check/chaos/load"
	"github.com/regrid/regrid/internal/remote"
)

type chaosCmd struct {
	Seed       uint64        `help:"Seed of the faults and the load. Default: a random one."`
	Duration   time.Duration `default:"1m" help:"Run for at least this long."`
	Operations int64         `help:"Run until at least this many commands are checked."`
	FaultCount int64         `help:"Run until at least this many faults were injected."`
	Faults     []string      `placeholder:"KIND" help:"Kinds of fault, or 'none'. Default: all that the set-up allows. A wrong name lists them."`
	Mode       chaos.Mode    `default:"both" enum:"alone,mixed,both" help:"Inject faults alone, mixed in storms, or both in turn."`

	Callers     int           `default:"512" help:"Number of clients."`
	Rate        int           `help:"Commands a second to aim for. Default: as many as the clients can."`
	Cold        int           `default:"20000" help:"Registers that are written once and left alone."`
	RetryWindow time.Duration `default:"20s" help:"The cluster's retry window. With --addr, at most the real one."`
	WrongClocks bool          `help:"Nodes' wall clocks may be wrong. Allows the clock-jump fault, given a --binary that supports it."`

	Nodes          int    `default:"5" help:"Number of nodes."`
	Replicas       int    `default:"5" help:"Members of each slot: 3 or 5."`
	Binary         string `type:"existingfile" help:"The regrid executable for the nodes. Default: this one."`
	PreviousBinary string `type:"existingfile" help:"The previous release. It founds the cluster, nodes then restart on either release, and halfway the upgrade is finished."`
	Port           int    `help:"First of 100 loopback ports. Default: free ones."`
	NodeCPUs       string `name:"node-cpus" placeholder:"LIST" help:"Pin the nodes to these CPUs, such as 0-15."`
	OwnDisks       bool   `help:"Give each node its own ext4 file system on a loop device, for the disk faults. Needs root."`
	TLS            bool   `name:"tls" help:"Give the nodes credentials, so that clients and peers use TLS."`
	FourOfFive     bool   `help:"Let four members of five go on by themselves after a power cut."`
	Dir            string `type:"existingdir" help:"Where to make the run's directory, which is kept if the run fails. Default: the temporary directory."`
	Keep           bool   `help:"Keep the run's directory even if it passes."`
	JSON           bool   `help:"Print the report as JSON."`

	Addr       []string `env:"-" placeholder:"ADDR" help:"Only load and check the cluster at these client addresses; start and disturb nothing."`
	FaultNotes string   `type:"existingfile" placeholder:"FILE" help:"With --addr: the file to which a line is appended for each fault from outside."`
	remote.Access
}

func (c *chaosCmd) Run(ctx context.Context) error {
	config, err := c.config()
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "seed %d, in %s\n", config.Load.Seed, config.Dir)
	report, err := chaos.Run(ctx, config)
	if err != nil {
		if logs, _ := filepath.Glob(filepath.Join(config.Dir, "n*.log")); len(logs) == 0 {
			return errors.Join(err, os.RemoveAll(config.Dir))
		}
		return fmt.Errorf("%w; the nodes' logs are in %s", err, config.Dir)
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(report)
	} else {
		report.Render(os.Stdout)
	}
	if failure := cmp.Or(report.Err(), report.LateErr()); failure != nil {
		return fmt.Errorf("%w; logs and evidence are in %s", failure, config.Dir)
	}
	if err != nil || c.Keep {
		return err
	}
	return os.RemoveAll(config.Dir)
}

func (c *chaosCmd) config() (config chaos.Config, err error) {
	config = chaos.Config{
		Load: load.Config{
			Seed: c.Seed, Callers: c.Callers, Rate: c.Rate, Cold: c.Cold,
			RetryWindow: c.RetryWindow, WrongClocks: c.WrongClocks,
		},
		Duration: c.Duration, Operations: c.Operations, FaultCount: c.FaultCount, Faults: c.Faults, Mode: c.Mode,
		Binary: c.Binary, PreviousBinary: c.PreviousBinary, Nodes: c.Nodes, Replicas: c.Replicas, Port: c.Port, CPUs: c.NodeCPUs, OwnDisks: c.OwnDisks, FourOfFive: c.FourOfFive,
		TLS: c.TLS, FaultNotes: c.FaultNotes, Progress: os.Stderr,
	}
	if c.Seed == 0 {
		config.Load.Seed = 1 + rand.Uint64N(1e9)
	}
	if len(c.Addr) > 0 {
		flags := remote.Flags{Addr: c.Addr, Access: c.Access}
		if config.Load.Target, err = flags.Target(); err != nil {
			return config, err
		}
	}
	if config.Dir, err = os.MkdirTemp(c.Dir, "regrid-chaos-"); err == nil {
		config.Dir, err = filepath.Abs(config.Dir)
	}
	return config, err
}
