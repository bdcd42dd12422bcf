package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/cluster/status"
)

type recoverCmd struct {
	remote.Flags
	AcceptDataLoss bool `env:"-" help:"Confirm that saved writes may be lost, and that ids may run again."`
}

func (c *recoverCmd) Run(ctx context.Context) error {
	if !c.AcceptDataLoss {
		return errors.New("recover can lose saved writes: if the disks are gone for good, declare each with 'regrid node remove NAME --lost', and then pass --accept-data-loss")
	}
	client, err := adminClient(&c.Flags)
	if err != nil {
		return err
	}
	return failIfStuck(client.Recover(ctx, printRecovery))
}

func failIfStuck(stuck *status.Status, err error) error {
	if stuck != nil {
		return errors.Join(stuck.Render(os.Stdout, false), errors.New("some slots still have no owner"))
	}
	return err
}

func printRecovery(r cluster.Recovery) {
	if r.Salvaged.IsZero() && r.Emptied.IsZero() {
		fmt.Println("no slot has lost its majority, so nothing was recovered")
	}
	if !r.Salvaged.IsZero() {
		fmt.Printf("%d slots go on from a minority, and may have lost recent writes: %s\n", r.Salvaged.Len(), r.Salvaged)
	}
	if !r.Emptied.IsZero() {
		fmt.Printf("%d slots had no copy left, and start empty: %s\n", r.Emptied.Len(), r.Emptied)
	}
	if !r.Salvaged.IsZero() || !r.Emptied.IsZero() {
		fmt.Println("to restore just their keys from a backup, pass a list to: regrid import --slots")
	}
	if r.Unconfirmed > 0 {
		fmt.Printf("%d nodes did not confirm: keep these lists, and run recover again\n", r.Unconfirmed)
	}
}
