//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/regrid/regrid/internal/check/bench"
	"github.com/regrid/regrid/internal/check/bench/drive"
	"github.com/regrid/regrid/internal/check/bench/watch"
	"github.com/regrid/regrid/internal/check/bench/work"
)

type benchCmd struct {
	bench.Options `embed:""`
}

// Help lists the workloads.
func (*benchCmd) Help() string {
	help := "Without --addr it starts a cluster in a temporary directory, and sizes the load to this machine.\n\nWorkloads:\n\n"
	for _, name := range work.Names() {
		w, _ := work.Lookup(name)
		help += fmt.Sprintf("  %-9s %s\n", name, w.About)
	}
	return help + fmt.Sprintf("  %-9s %s\n  %-9s %s\n", bench.WatchWorkload, bench.WatchAbout, bench.PrefixWorkload, bench.PrefixAbout)
}

func (c *benchCmd) Run(ctx context.Context) error {
	if len(c.Merge) > 0 {
		result, err := bench.Merge(c.Merge)
		if err != nil {
			return err
		}
		return c.print(result, nil)
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	if c.Watches() {
		result, err := bench.RunWatch(ctx, c.Options, []string{self, "bench-watcher"}, os.Stderr)
		if err != nil {
			return err
		}
		return c.print(result, nil)
	}
	result, err := bench.Run(ctx, c.Options, []string{self, "bench-worker"}, os.Stderr)
	if result == nil {
		return err
	}
	return c.print(result, err)
}

type benchResult interface {
	WriteText(io.Writer)
	Err() error
}

// print returns err, or else why the run does not count as passed.
func (c *benchCmd) print(result benchResult, err error) error {
	if c.JSON {
		err = errors.Join(err, json.NewEncoder(os.Stdout).Encode(result))
	} else {
		result.WriteText(os.Stdout)
	}
	return cmp.Or(err, result.Err())
}

type benchWorkerCmd struct{}

func (*benchWorkerCmd) Run() error { return drive.Main() }

type benchWatcherCmd struct{}

func (*benchWatcherCmd) Run() error { return watch.Main() }
