// Package admin serves the commands by which operators and their tools look at a node, or act on the cluster.
package admin

import (
	"context"
	"log/slog"
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/front/builtin"
	"github.com/regrid/regrid/internal/server/front/keyspace"
	"github.com/regrid/regrid/internal/server/front/loaded"
	"github.com/regrid/regrid/internal/server/front/stats"
)

// Node is what those commands see. Its fields do not change once Commands has been called.
type Node struct {
	// Call runs REGRID verb body.
	Call func(ctx context.Context, verb string, body []byte) ([]byte, error)
	// Stats may wait for the workers.
	Stats   func() stats.Stats
	SlowLog *stats.SlowLog
	// Size and Memory may wait too.
	Size   func() *keyspace.Size
	Memory func() (data, all int64)
	// Turns limits the commands that run at once.
	Turns   *builtin.Turns
	Scripts *command.Scripts
	Loaded  *loaded.Keeper
	// Users is nil if the node has no credentials.
	Users *acl.Directory
	Log   *slog.Logger

	Version    string
	Started    time.Time
	MaxClients int
	MaxMemory  func() int64

	// compiler lets one job compile at a time, so that they take one processor at most.
	compiler *builtin.Turns
	memory   memoryReading
}

// Commands returns the commands.
func (n *Node) Commands() builtin.Table {
	n.compiler = builtin.NewTurns(1)
	return builtin.Table{
		"regrid":  {Arity: -2, Right: acl.Status, Run: n.regrid},
		"info":    {Arity: -1, Run: n.info},
		"config":  {Arity: -2, Subcommands: builtin.Table{"get": {Arity: -3, Run: n.getConfig}, "set": {Arity: -2, Run: setConfig}}},
		"acl":     {Arity: -2, Subcommands: n.aclCommands()},
		"script":  {Arity: -2, Subcommands: n.scriptCommands()},
		"slowlog": {Arity: -2, Subcommands: n.slowLogCommands()},
		"role":    {Arity: 1, Run: role},
		// No function is ever loaded.
		"function": {Arity: -2, Subcommands: builtin.Table{"flush": builtin.NothingToDo(-2)}},
	}
}

// role calls every node a primary without replicas, as CLUSTER NODES does.
func role(c builtin.Client, _ [][]byte) {
	c.Reply(resp.AppendArray(resp.AppendInt(resp.AppendBulk(resp.AppendArray(c.Scratch(), 3), "master"), 0), 0))
}
