package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/regrid/regrid/internal/backup"
	"github.com/regrid/regrid/internal/server/channel"
)

// restoreSettings ends an import of a whole backup. Like keys, the settings that the cluster has stay as they are.
// The limits come after the keys, which take more room while they are written.
func (cmd *importCmd) restoreSettings(ctx context.Context, c backup.Querier, file backup.Contents) error {
	switch {
	case cmd.Prefix.text != "" || file.Prefix != "" || !cmd.Slots.set.IsZero():
		return nil
	case file.Settings == nil:
		fmt.Println("the file does not say which channels and limits its cluster had; set any with regrid configure --channels and --prefixes")
		return nil
	}
	if err := cmd.addSettings(ctx, c, *file.Settings); err != nil {
		return fmt.Errorf("the keys are restored, but not all channels and limits: %w; import again as an admin, or run %s", err, configuring(*file.Settings))
	}
	return nil
}

func (cmd *importCmd) addSettings(ctx context.Context, c backup.Querier, wanted backup.Settings) error {
	if len(wanted.Channels)+len(wanted.Prefixes) == 0 {
		return nil
	}
	has, err := backup.ReadSettings(ctx, c)
	if err != nil {
		return err
	} else if has == nil {
		return errors.New("the user may not see the cluster's")
	}
	client, err := adminClient(&cmd.Flags)
	lacked := wanted.Without(*has)
	if err == nil && len(lacked.Channels) > 0 {
		err = changeChannels(ctx, client, channel.Change{Add: lacked.Channels})
	}
	if err == nil && len(lacked.Prefixes) > 0 {
		err = setPrefixes(ctx, client, append(has.Prefixes, lacked.Prefixes...))
	}
	return err
}

// configuring returns the command that makes such settings.
func configuring(s backup.Settings) string {
	words := []string{"regrid configure"}
	for _, p := range s.Channels {
		words = append(words, fmt.Sprintf("--channels %q", p))
	}
	if len(s.Prefixes) > 0 {
		words = append(words, "--prefixes FILE, with the cluster's own prefixes and these lines in it:")
	}
	for _, p := range s.Prefixes {
		limit := "none"
		if p.Limit != 0 {
			limit = fmt.Sprint(p.Limit, "B")
		}
		words = append(words, fmt.Sprintf("\n%q %s", p.Text, limit))
	}
	return strings.Join(words, " ")
}
