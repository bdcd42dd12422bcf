package main

import (
	"context"
	"fmt"

	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/server/cluster/admin"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/quota"
)

func setPrefixesFrom(ctx context.Context, client *admin.Client, file string) error {
	lines, err := creds.ReadLines(file)
	if err != nil {
		return err
	}
	list, err := quota.Parse(lines)
	if err != nil {
		return fmt.Errorf("%s: %w", file, err)
	}
	return setPrefixes(ctx, client, list)
}

// setPrefixes repeats the list, so that a slip shows at once.
func setPrefixes(ctx context.Context, client *admin.Client, list []quota.Prefix) error {
	lacking, err := client.SetPrefixes(ctx, list)
	if err != nil {
		return err
	}
	if len(list) == 0 {
		fmt.Println("no prefix is counted or limited")
	}
	for _, p := range list {
		if p.Limit == 0 {
			fmt.Printf("keys that start with %q are counted\n", p.Text)
		} else {
			fmt.Printf("keys that start with %q may take %s on each node\n", p.Text, status.Size(p.Limit))
		}
	}
	reportLacking(lacking)
	return nil
}
