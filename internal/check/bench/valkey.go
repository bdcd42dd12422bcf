//go:build linux

package bench

import (
	"context"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
)

// shardRoutes deals the slots to primaries that know nothing of each other.
func shardRoutes(addrs []string) (table routing.Table) {
	for _, addr := range addrs {
		table.Nodes = append(table.Nodes, routing.Node{Addr: addr})
	}
	for slot := range keyslot.Count {
		table.Runs = append(table.Runs, routing.Run{First: slot, Last: slot, Nodes: []int{slot % len(addrs)}})
	}
	return table
}

// promptReplicas keeps Valkey asking its replicas how far they have synced. It
// asks once when a client starts to wait, and if that answer comes before the
// replica's fsync, the client waits up to a second for the next. A wait that can
// only time out, repeated, has it ask every few milliseconds.
func promptReplicas(ctx context.Context, target remote.Target, primary string) {
	conn, err := target.Dial(ctx, primary)
	if err != nil {
		return // The workers report it.
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	wait, replies := resp.AppendCommand(nil, "WAIT", "1000", "1"), resp.NewReader(conn)
	command := wait
	if target.Password != "" {
		command = resp.AppendCommand(nil, target.Login()...)
	}
	for ; ; command = wait {
		if _, err := conn.Write(command); err != nil {
			return
		}
		if reply, err := replies.Read(); err != nil || reply.Err() != nil {
			return
		}
	}
}
