package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/server/cluster"
)

type nodeCmd struct {
	Remove nodeRemoveCmd `cmd:"" help:"Move a node's slots away, and take it out of the cluster."`
}

type nodeRemoveCmd struct {
	Name string `arg:"" help:"The node's name, or its id."`
	remote.Flags
	Cancel bool `env:"-" xor:"lost,force" help:"Take back a removal that has not ended."`
	Lost   bool `env:"-" xor:"lost" help:"Declare that its disk will never come back. This cannot be undone."`
	Force  bool `env:"-" xor:"force" help:"Go ahead even if fewer nodes than replicas are left."`
}

func (c *nodeRemoveCmd) Run(ctx context.Context) error {
	client, err := adminClient(&c.Flags)
	if err != nil {
		return err
	}
	if c.Cancel {
		if err = client.CancelRemoval(ctx, c.Name); err == nil {
			fmt.Printf("%s stays in the cluster: 'regrid status --wait 10m' waits until it has its share again\n", c.Name)
		}
		return err
	}
	stuck, err := client.Remove(ctx, cluster.Removal{Name: c.Name, Lost: c.Lost, Force: c.Force})
	switch {
	case err != nil:
		return err
	case stuck == nil && c.Lost:
		fmt.Printf("the old disk of %s is declared lost, and no slot needs it any more\n", c.Name)
	case stuck == nil:
		fmt.Printf("%s is removed: it holds no slots, and can be stopped\n", c.Name)
	case c.Lost:
		fmt.Printf("the old disk of %s is declared lost, but that is not enough for some slots:\n\n", c.Name)
		return stuck.Render(os.Stdout, false)
	case stuck.Slots.Ownerless.IsZero():
		return errors.Join(stuck.Render(os.Stdout, false), errors.New("the removal is held back, and goes on by itself once there is room; --cancel takes it back"))
	default:
		return errors.Join(stuck.Render(os.Stdout, false), errors.New("the removal cannot end until every slot has an owner"))
	}
	return nil
}
