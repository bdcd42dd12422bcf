// Command regrid runs and operates a grid of linearizable registers.
package main

import (
	"context"
	"os"
	"os/signal"
	"reflect"
	"syscall"

	"github.com/alecthomas/kong"
)

// cli lists the subcommands. Each has a Run method, which may ask for a
// context.Context that ends at the first SIGINT or SIGTERM.
type cli struct {
	Dev       devCmd       `cmd:"" help:"Run a cluster on this machine, to try things out."`
	Serve     serveCmd     `cmd:"" help:"Run one node."`
	Agent     agentCmd     `cmd:"" help:"Serve stock Redis clients on this machine, with ids, routes and failover."`
	Export    exportCmd    `cmd:"" help:"Write all registers as JSON Lines."`
	Import    importCmd    `cmd:"" help:"Restore registers from an export, or copy them from Redis."`
	Backup    backupCmd    `cmd:"" help:"Keep exports in a directory, on a schedule."`
	Init      initCmd      `cmd:"" help:"Found a cluster from waiting nodes."`
	Status    statusCmd    `cmd:"" help:"Show nodes, slots and moves, and what to do about any trouble."`
	Node      nodeCmd      `cmd:"" help:"Change the membership."`
	Upgrade   upgradeCmd   `cmd:"" help:"End an upgrade that was made one node at a time."`
	Prefer    preferCmd    `cmd:"" help:"Have one zone's nodes own the slots."`
	Configure configureCmd `cmd:"" help:"Change a setting of the whole cluster."`
	Resume    resumeCmd    `cmd:"" help:"Let a bare majority serve after reboots, if no volume was put back to an earlier state."`
	Recover   recoverCmd   `cmd:"" help:"Go on after a majority of disks is gone for good. May lose data."`
	Creds     credsCmd     `cmd:"" help:"Make a cluster's certificates and passwords."`
	Chaos     chaosCmd     `cmd:"" help:"Run a cluster under faults, and check every answer."`
	Bench     benchCmd     `cmd:"" help:"Generate load, check every answer and report the waits."`
	Version   versionCmd   `cmd:"" help:"Print the version."`

	BenchWorker  benchWorkerCmd  `cmd:"" hidden:""`
	BenchWatcher benchWatcherCmd `cmd:"" hidden:""`

	VersionFlag kong.VersionFlag `name:"version" env:"-" hidden:""`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// Once the handler is gone, a second signal ends a shutdown that hangs.
	context.AfterFunc(ctx, stop)

	if len(os.Args) == 1 {
		os.Args = append(os.Args, "--help")
	}
	command := kong.Parse(&cli{}, append(parserOptions(), kong.BindTo(ctx, (*context.Context)(nil)))...)
	command.FatalIfErrorf(command.Run())
}

func parserOptions() []kong.Option {
	return []kong.Option{
		kong.Name("regrid"),
		kong.Description("Linearizable registers on in-place Paxos, spoken to as Redis."),
		kong.DefaultEnvars("REGRID"),
		kong.Vars{"version": versionLine()},
		kong.TypeMapper(reflect.TypeFor[int](), kong.MapperFunc(decimal)),
		serveDefaults,
	}
}
