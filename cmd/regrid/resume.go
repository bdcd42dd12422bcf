package main

import (
	"context"
	"fmt"

	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/server/cluster"
)

type resumeCmd struct {
	remote.Flags
	Automatic *string `env:"-" enum:"on,off,strict" placeholder:"on|off|strict" help:"Only change the cluster's setting of who serves unasked after reboots: a bare majority (on), four of five (off, as it starts), or only all (strict)."`
}

func (c *resumeCmd) Run(ctx context.Context) error {
	client, err := adminClient(&c.Flags)
	if err != nil {
		return err
	}
	if c.Automatic == nil {
		return failIfStuck(client.Resume(ctx, printResumption))
	}
	if *c.Automatic == "strict" {
		err = client.SetStrict(ctx)
	} else {
		err = client.SetAutoResume(ctx, *c.Automatic == "on")
	}
	if err != nil {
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
