package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/server/cluster/admin"
)

type initCmd struct {
	remote.Flags
	Replicas    int           `help:"Copies of each slot: 1, 3 or 5. Default: 5, or 3 or 1 with fewer nodes." placeholder:"N"`
	RetryWindow time.Duration `help:"How long the outcome of an operation with an id is kept. Default: 2m." placeholder:"TIME"`
	Wait        time.Duration `help:"First wait so long for nodes that have not started yet." placeholder:"TIME"`
	Timeout     time.Duration `default:"2m" help:"How long to wait for every slot to serve."`
}

func (c *initCmd) Run(ctx context.Context) error {
	client, err := adminClient(&c.Flags)
	if err != nil {
		return err
	}
	client.AwaitFounders(ctx, c.Wait)
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	st, err := client.Init(ctx, admin.InitOptions{Replicas: c.Replicas, RetryWindow: c.RetryWindow})
	if err != nil {
		return err
	}
	fmt.Printf("cluster %s serves all %d slots (nodes: %d, replicas: %d)\n", st.Cluster, st.Slots.Total, len(st.Nodes), st.Replicas)
	return nil
}

func adminClient(flags *remote.Flags) (*admin.Client, error) {
	target, err := flags.Target()
	return &admin.Client{Target: target, Progress: os.Stderr}, err
}
