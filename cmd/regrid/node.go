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
	Lost  bool `env:"-" help:"Declare that its disk will never come back. This cannot be undone."`
	Force bool `env:"-" help:"Go ahead even if fewer nodes than replicas are left."`
}

func (c *nodeRemoveCmd) Run(ctx context.Context) error {
	client, err := adminClient(&c.Flags)
	if err != nil {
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
	default:
		return errors.Join(stuck.Render(os.Stdout, false), errors.New("the removal cannot end until every slot has an owner"))
	}
	return nil
}
