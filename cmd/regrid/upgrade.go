package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/server/release"
)

type upgradeCmd struct {
	Finish upgradeFinishCmd `cmd:"" help:"Once every node that is up runs the new release, move to its protocol and format. No node can go back afterwards."`
}

type upgradeFinishCmd struct {
	remote.Flags
}

func (c *upgradeFinishCmd) Run(ctx context.Context) error {
	client, err := adminClient(&c.Flags)
	if err != nil {
		return err
	}
	absent, err := client.FinishUpgrade(ctx)
	if err != nil {
		return err
	}
	fmt.Printf("the cluster runs at protocol and format %d, and the previous release cannot join it\n", release.Current)
	if len(absent) > 0 {
		fmt.Printf("finished without %s: each follows by itself, once it runs the new release and its disk takes writes\n", strings.Join(absent, ", "))
	}
	return nil
}
