package admin

import (
	"slices"
	"strconv"

	"github.com/regrid/regrid/internal/glob"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/front/builtin"
	"github.com/regrid/regrid/internal/server/front/stats"
)

const notifications = "notify-keyspace-events"

func setConfig(c builtin.Client, args [][]byte) {
	if slices.ContainsFunc(args, func(arg []byte) bool { return builtin.Lower(arg) == notifications }) {
		builtin.Error(c, builtin.ErrNoNotifications)
	} else {
		builtin.Error(c, "ERR CONFIG SET is not supported: a node's settings are the flags of regrid serve")
	}
}

// settings are the Redis settings that tools ask about, with the values that come
// closest to how a node behaves.
func (n *Node) settings() [][2]string {
	return [][2]string{
		{"appendfsync", "always"},
		{"appendonly", "no"},
		{"cluster-enabled", "yes"},
		{"databases", "1"},
		{"maxclients", strconv.Itoa(n.MaxClients)},
		{"maxmemory", strconv.FormatInt(n.MaxMemory(), 10)},
		{"maxmemory-policy", "noeviction"},
		{notifications, ""},
		{"proto-max-bulk-len", strconv.Itoa(op.MaxValue)},
		{"save", ""},
		{"slowlog-log-slower-than", strconv.FormatInt(stats.SlowAfter.Microseconds(), 10)},
		{"slowlog-max-len", strconv.Itoa(stats.SlowKept)},
		{"timeout", "0"},
	}
}

func (n *Node) getConfig(c builtin.Client, args [][]byte) {
	patterns := make([][]byte, len(args))
	for i, arg := range args {
		patterns[i] = []byte(builtin.Lower(arg))
	}
	settings := slices.DeleteFunc(n.settings(), func(setting [2]string) bool {
		name := []byte(setting[0])
		return !slices.ContainsFunc(patterns, func(pattern []byte) bool { return glob.Match(pattern, name) })
	})
	b := resp.AppendMap(c.Scratch(), len(settings), c.RESP3())
	for _, setting := range settings {
		b = resp.AppendField(b, setting[0], setting[1])
	}
	c.Reply(b)
}
