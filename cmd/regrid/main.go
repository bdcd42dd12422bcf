// Command regrid runs and operates a grid of linearizable registers.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// cli lists the subcommands. Each has a Run method, which may ask for a
// context.Context that ends at the first SIGINT or SIGTERM.
type cli struct {
	Export  exportCmd  `cmd:"" help:"Write all registers as JSON Lines."`
	Import  importCmd  `cmd:"" help:"Restore registers from an export."`
	Creds   credsCmd   `cmd:"" help:"Make a cluster's certificates and passwords."`
	Version versionCmd `cmd:"" help:"Print the version."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// Once the handler is gone, a second signal ends a shutdown that hangs.
	context.AfterFunc(ctx, stop)

	command := kong.Parse(&cli{},
		kong.Name("regrid"),
		kong.Description("Linearizable registers on in-place Paxos, spoken to as Redis."),
		kong.DefaultEnvars("REGRID"),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	command.FatalIfErrorf(command.Run())
}
