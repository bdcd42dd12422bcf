package main

import (
	"context"
	"fmt"

	"github.com/regrid/regrid/internal/remote"
)

type configureCmd struct {
	remote.Flags
	ClusterPorts string `env:"-" required:"" enum:"on,off" placeholder:"on|off" help:"Send stock cluster clients to the nodes' cluster ports, so that SCAN and DBSIZE give them each key once. They must be able to reach those."`
}

func (c *configureCmd) Run(ctx context.Context) error {
	client, err := adminClient(&c.Flags)
	if err != nil {
		return err
	}
	if err := client.SetClusterPorts(ctx, c.ClusterPorts == "on"); err != nil {
		return err
	}
	fmt.Printf("cluster ports are %s: clients follow when they next ask for the slots\n", c.ClusterPorts)
	return nil
}
