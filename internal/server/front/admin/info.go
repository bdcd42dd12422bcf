package admin

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/front/builtin"
	"github.com/regrid/regrid/internal/server/front/login"
	"github.com/regrid/regrid/internal/server/front/stats"
)

type field struct {
	name  string
	value any
}

func appendLines(text []byte, fields []field) []byte {
	for _, f := range fields {
		text = fmt.Appendf(text, "%s:%v\r\n", f.name, f.value)
	}
	return text
}

type infoSection struct {
	title  string
	fields []field
}

func (n *Node) infoSections() []infoSection {
	now := n.Stats()
	var errorCounts []field
	for _, prefix := range stats.ErrorPrefixes {
		if count := now.Errors[prefix]; count > 0 {
			errorCounts = append(errorCounts, field{"errorstat_" + prefix, fmt.Sprint("count=", count)})
		}
	}
	return []infoSection{
		{"Server", []field{
			{"redis_version", login.RedisVersion}, {"server_name", "regrid"}, {"regrid_version", n.Version},
			{"redis_mode", "cluster"}, {"os", runtime.GOOS}, {"process_id", os.Getpid()},
			{"uptime_in_seconds", int(time.Since(n.Started).Seconds())},
		}},
		{"Clients", []field{
			{"connected_clients", now.Clients}, {"maxclients", n.MaxClients},
			{"requests_in_flight", now.InFlight}, {"client_buffer_bytes", now.BufferedBytes},
		}},
		{"Persistence", []field{{"loading", 0}}},
		{"Stats", []field{
			{"total_connections_received", now.Accepted}, {"rejected_connections", now.Rejected},
			{"evicted_clients", now.Evicted}, {"total_commands_processed", now.Commands},
			{"total_net_input_bytes", now.BytesRead}, {"total_net_output_bytes", now.BytesSent},
		}},
		{"Replication", []field{{"role", "master"}, {"connected_slaves", 0}}},
		{"Errorstats", errorCounts},
		{"Cluster", []field{{"cluster_enabled", 1}}},
	}
}

// info is a job because it reads every worker's counters. It takes no turn among the
// others, since some clients cannot connect without it.
func (n *Node) info(c builtin.Client, args [][]byte) {
	resp3, all := c.RESP3(), len(args) == 0
	wanted := make([]string, len(args))
	for i, arg := range args {
		wanted[i] = builtin.Lower(arg)
		all = all || wanted[i] == "all" || wanted[i] == "default" || wanted[i] == "everything"
	}
	c.ReplyLater(func(context.Context) ([]byte, error) {
		var texts []string
		for _, section := range n.infoSections() {
			if all || slices.Contains(wanted, strings.ToLower(section.title)) {
				texts = append(texts, string(appendLines([]byte("# "+section.title+"\r\n"), section.fields)))
			}
		}
		return resp.AppendVerbatim(nil, strings.Join(texts, "\r\n"), resp3), nil
	})
}
