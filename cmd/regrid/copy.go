package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/backup"
	"github.com/regrid/regrid/internal/backup/source"
)

// copy serves --from. It fails if any key was left out, so that no script goes on to retire the source.
func (cmd *importCmd) copy(ctx context.Context, options backup.ImportOptions) error {
	if cmd.File != standardStream || cmd.Partial || cmd.After != nil {
		return errors.New("--from takes no file, and so no --partial or --after")
	}
	start := time.Now()
	from, err := source.Open(ctx, &cmd.Source)
	if err != nil {
		return err
	}
	for _, number := range from.OtherDatabases {
		fmt.Printf("database %s also has keys, which are copied only by a URL that ends in /%[1]s\n", number)
	}
	var c *client.Client
	if !cmd.Check {
		if c, err = dialCluster(ctx, &cmd.Flags); err != nil {
			return err
		}
		defer c.Close()
	}
	keys, err := backup.Copy(ctx, c, from, options, func(key string, why error) { fmt.Printf("left out %q: %v\n", key, why) })
	switch {
	case err != nil:
		return err
	case keys == backup.Copied{} && options.Prefix != "":
		return fmt.Errorf("--prefix %q selects none of the source's keys; it is plain text, and no pattern", options.Prefix)
	case keys == backup.Copied{}:
		return errors.New("the source has no keys to copy; check its address and its database, and any --slots")
	case cmd.Check:
		fmt.Printf("%d keys can be copied\n", keys.Copied)
	default:
		fmt.Printf("copied %d and kept %d that the cluster already had, in %.1f s\n", keys.Copied, keys.Kept, time.Since(start).Seconds())
		if cmd.Replace {
			fmt.Printf("deleted %d that the source lacks\n", keys.Deleted)
		}
	}
	if keys.LeftOut > 0 {
		return fmt.Errorf("%d keys were left out; standard output lists them", keys.LeftOut)
	}
	return nil
}
