package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/regrid/regrid/internal/remote"
)

type preferCmd struct {
	Zone string `arg:"" optional:"" help:"The zone whose nodes are to own the slots."`
	remote.Flags
	None bool `env:"-" help:"Prefer no zone, and go by the measured round trips alone."`
}

func (c *preferCmd) Run(ctx context.Context) error {
	if c.None == (c.Zone != "") {
		return errors.New("name a zone, or else pass --none")
	}
	client, err := adminClient(&c.Flags)
	if err != nil {
		return err
	}
	if err := client.PreferZone(ctx, c.Zone); err != nil {
		return err
	}
	if c.None {
		fmt.Println("no zone is preferred")
	} else {
		fmt.Printf("zone %s is preferred: its nodes take the slots over\n", c.Zone)
	}
	return nil
}
