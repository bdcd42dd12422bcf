//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/regrid/regrid/internal/check/bench"
	"github.com/regrid/regrid/internal/check/bench/drive"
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
	return help
}

func (c *benchCmd) Run(ctx context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	result, err := bench.Run(ctx, c.Options, []string{self, "bench-worker"}, os.Stderr)
	switch {
	case result == nil:
		return err
	case c.JSON:
		err = errors.Join(err, json.NewEncoder(os.Stdout).Encode(result))
	default:
		result.WriteText(os.Stdout)
	}
	return cmp.Or(err, result.Err())
}

type benchWorkerCmd struct{}

func (*benchWorkerCmd) Run() error { return drive.Main() }
