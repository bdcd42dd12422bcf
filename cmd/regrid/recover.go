package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/cluster/status"
)

type recoverCmd struct {
	remote.Flags
	AcceptDataLoss bool   `env:"-" help:"Confirm that saved writes may be lost, and that ids may run again."`
	Torn           string `env:"-" enum:"list,drop,keep" default:"list" help:"What to do with copies that were being caught up, and so may lack keys of any age or hold half a transaction: list their slots and leave those down, drop them, or keep them."`
}

func (c *recoverCmd) Run(ctx context.Context) error {
	if !c.AcceptDataLoss {
		return errors.New("recover can lose saved writes: if the disks are gone for good, declare each with 'regrid node remove NAME --lost', and then pass --accept-data-loss")
	}
	client, err := adminClient(&c.Flags)
	if err != nil {
		return err
	}
	return failIfStuck(client.Recover(ctx, cluster.Recovering{KeepTorn: c.Torn == "keep", DropTorn: c.Torn == "drop"}, printRecovery))
}

func failIfStuck(stuck *status.Status, err error) error {
	if stuck == nil {
		return err
	}
	return errors.Join(stuck.Render(os.Stdout, false), errors.New("some slots still have no owner"))
}

func printRecovery(r cluster.Recovery) {
	nothing := r.Salvaged.IsZero() && r.Emptied.IsZero() && r.Torn.IsZero()
	if nothing {
		fmt.Println("no slot lacks its majority, so this run has recovered nothing")
	}
	printLoss("", r.Salvaged, r.Emptied)
	for _, loss := range r.Earlier {
		printLoss(fmt.Sprintf("earlier, by %s: ", time.Unix(loss.At, 0).UTC().Format(time.RFC3339)), loss.Salvaged, loss.Emptied)
	}
	if nothing && len(r.Earlier) == 0 {
		fmt.Println("what was recovered before protocol 5 is listed only in the log of the node that did it")
	} else {
		fmt.Println("restore only slots that start empty from a backup, since in others that brings back deleted keys: regrid import --slots LIST")
	}
	printTorn(r, "run recover again with --torn drop, to go on from their other copies or start them empty, or with --torn keep, to serve what is left")
	if r.Unconfirmed > 0 {
		fmt.Printf("%d nodes did not confirm: keep these lists, and run recover again\n", r.Unconfirmed)
	}
}

func printTorn(r cluster.Recovery, advice string) {
	if down := r.Torn.Without(r.Salvaged).Without(r.Resumed); !down.IsZero() {
		fmt.Printf("%d slots stay down, since a copy was torn by a catch-up, and may lack keys of any age or hold half a transaction: %s\n", down.Len(), down)
		fmt.Println(advice)
	} else if !r.Torn.IsZero() {
		fmt.Printf("%d slots go on from torn copies, and may lack keys of any age or hold half a transaction: %s\n", r.Torn.Len(), r.Torn)
	}
}

func printLoss(when string, salvaged, emptied slotset.Set) {
	if !salvaged.IsZero() {
		fmt.Printf("%s%d slots go on from a minority, and may have lost recent writes: %s\n", when, salvaged.Len(), salvaged)
	}
	if !emptied.IsZero() {
		fmt.Printf("%s%d slots had no copy left, and start empty: %s\n", when, emptied.Len(), emptied)
	}
}
