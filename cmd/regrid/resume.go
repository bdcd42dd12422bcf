package main

import (
	"context"
	"fmt"

	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/engine"
)

type resumeCmd struct {
	remote.Flags
	Automatic *string `env:"-" enum:"off,strict,four-of-five,on" placeholder:"off|strict|four-of-five|on" help:"Only change who serves unasked after reboots: only all members (off or strict, the default), four of five, or a bare majority (on). The last two can lose writes if volumes are reverted."`
}

var automatics = map[string]engine.Automatic{
	"off": engine.Strict, "strict": engine.Strict, "four-of-five": engine.FourOfFive, "on": engine.BareMajority,
}

func (c *resumeCmd) Run(ctx context.Context) error {
	client, err := adminClient(&c.Flags)
	if err != nil {
		return err
	}
	if c.Automatic == nil {
		return failIfStuck(client.Resume(ctx, printResumption))
	}
	if err := client.SetAutomatic(ctx, automatics[*c.Automatic]); err != nil {
		return err
	}
	fmt.Printf("automatic resuming is %s\n", *c.Automatic)
	return nil
}

func printResumption(r cluster.Recovery) {
	if r.Resumed.IsZero() && r.Salvaged.IsZero() {
		fmt.Println("no slot has a majority that waits to resume")
	}
	if !r.Resumed.IsZero() {
		fmt.Printf("%d slots resume with the members that are back\n", r.Resumed.Len())
	}
	if !r.Salvaged.IsZero() {
		fmt.Printf("%d slots resume from copied disks, and lack any write made after the copies: %s\n", r.Salvaged.Len(), r.Salvaged)
	}
	if r.Unconfirmed > 0 {
		fmt.Printf("%d nodes did not confirm: run resume again\n", r.Unconfirmed)
	}
}
