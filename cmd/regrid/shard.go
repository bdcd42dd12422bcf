package main

import (
	"context"
	"fmt"

	"github.com/regrid/regrid/internal/remote"
)

type shardCmd struct {
	remote.Flags
}

func (c *shardCmd) Run(ctx context.Context) error {
	client, err := adminClient(&c.Flags)
	if err != nil {
		return err
	}
	if err := client.Shard(ctx); err != nil {
		return err
	}
	fmt.Println("the cluster is sharded: each node can run consensus on four cores")
	return nil
}
