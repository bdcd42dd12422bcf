package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"time"

	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/server/cluster/admin"
	"github.com/regrid/regrid/internal/server/cluster/status"
)

type statusCmd struct {
	remote.Flags
	JSON bool          `name:"json" help:"Print JSON."`
	All  bool          `help:"List every node of a large cluster, not only those in trouble."`
	Wait time.Duration `help:"Wait up to this long for the cluster to be healthy." placeholder:"TIME"`
}

func (c *statusCmd) Run(ctx context.Context) error {
	client, err := adminClient(&c.Flags)
	if err != nil {
		return err
	}
	st, err := c.fetch(ctx, client)
	if err != nil {
		return err
	}
	st.NoteOlderRelease()
	if err := c.print(st); err != nil {
		return err
	}
	if !st.Healthy {
		return errors.New("the cluster is not healthy")
	}
	return nil
}

func (c *statusCmd) fetch(ctx context.Context, client *admin.Client) (*status.Status, error) {
	if c.Wait > 0 {
		waitCtx, cancel := context.WithTimeout(ctx, c.Wait)
		defer cancel()
		if st, _ := client.Await(waitCtx, func(st *status.Status) bool { return st.Healthy }); st != nil {
			return st, nil
		}
	}
	return client.Status(ctx)
}

func (c *statusCmd) print(st *status.Status) error {
	if !c.JSON {
		return st.Render(os.Stdout, c.All)
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(st)
}
