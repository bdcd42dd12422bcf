package admin

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/regrid/regrid/internal/acl"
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

// infoSection is a part of the reply to INFO.
type infoSection struct {
	title string
	// byDefault is set if a bare INFO has it. Some clients send that on every connection, so it must be cheap.
	byDefault bool
	fields    func() []field
}

// infoSections has the count of keys only if mayCount is set.
func (n *Node) infoSections(mayCount bool) []infoSection {
	now := n.Stats()
	fixed := func(title string, fields ...field) infoSection {
		return infoSection{title, true, func() []field { return fields }}
	}
	return []infoSection{
		fixed("Server",
			field{"redis_version", login.RedisVersion}, field{"server_name", "regrid"}, field{"regrid_version", n.Version},
			field{"redis_mode", "cluster"}, field{"os", runtime.GOOS}, field{"process_id", os.Getpid()},
			field{"uptime_in_seconds", int(time.Since(n.Started).Seconds())}),
		fixed("Clients",
			field{"connected_clients", now.Clients}, field{"maxclients", n.MaxClients},
			field{"requests_in_flight", now.InFlight}, field{"client_buffer_bytes", now.BufferedBytes}),
		{"Memory", true, n.memoryFields},
		fixed("Persistence", field{"loading", 0}),
		fixed("Stats",
			field{"total_connections_received", now.Accepted}, field{"rejected_connections", now.Rejected},
			field{"evicted_clients", now.Evicted}, field{"total_commands_processed", now.Commands},
			field{"total_net_input_bytes", now.BytesRead}, field{"total_net_output_bytes", now.BytesSent}, field{"evicted_keys", 0}),
		fixed("Replication", field{"role", "master"}, field{"connected_slaves", 0}),
		{"CPU", true, cpuFields},
		{"Commandstats", false, func() []field { return commandFields(&now.ByCommand) }},
		{"Errorstats", true, func() []field { return errorFields(now.Errors) }},
		fixed("Cluster", field{"cluster_enabled", 1}),
		{"Keyspace", false, func() []field { return n.keyspaceFields(mayCount) }},
	}
}

// memoryLife keeps a crowd of new connections from stopping the engine once each.
const memoryLife = 500 * time.Millisecond

// memoryReading is the last result of Node.Memory.
type memoryReading struct {
	mu        sync.Mutex
	data, all int64
	readAt    time.Time
}

func (n *Node) memoryFields() []field {
	if n.Memory == nil {
		return nil
	}
	m := &n.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.readAt) > memoryLife {
		m.data, m.all = n.Memory()
		m.readAt = time.Now()
	}
	return []field{{"used_memory", m.all}, {"used_memory_dataset", m.data}, {"maxmemory", n.MaxMemory()}, {"maxmemory_policy", "noeviction"}}
}

func cpuFields() []field {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // it fails only for other arguments
	seconds := func(t syscall.Timeval) string { return fmt.Sprintf("%d.%06d", t.Sec, t.Usec) }
	return []field{{"used_cpu_sys", seconds(used.Stime)}, {"used_cpu_user", seconds(used.Utime)}}
}

func commandFields(all *stats.ByCommand) (fields []field) {
	for _, name := range acl.Names() {
		if each := all[acl.Named(name)]; each.Calls > 0 {
			micros := each.Time.Microseconds()
			fields = append(fields, field{"cmdstat_" + name, fmt.Sprintf("calls=%d,usec=%d,usec_per_call=%.2f", each.Calls, micros, float64(micros)/float64(each.Calls))})
		}
	}
	return fields
}

func errorFields(counts map[string]uint64) (fields []field) {
	for _, prefix := range stats.ErrorPrefixes {
		if count := counts[prefix]; count > 0 {
			fields = append(fields, field{"errorstat_" + prefix, fmt.Sprint("count=", count)})
		}
	}
	return fields
}

// keyspaceFields has an avg_ttl of 0, which in Redis too means that it is not known.
func (n *Node) keyspaceFields(mayCount bool) []field {
	if !mayCount {
		return nil
	}
	size := n.Size()
	if size == nil {
		return nil
	}
	return []field{{"db0", fmt.Sprintf("keys=%d,expires=%d,avg_ttl=0", size.Keys, size.Expiring)}}
}

var countRight = acl.Named("dbsize")

// info is a job because it reads every worker's counters. It takes no turn among the
// others, since some clients cannot connect without it.
func (n *Node) info(c builtin.Client, args [][]byte) {
	wanted := map[string]bool{"default": len(args) == 0}
	for _, arg := range args {
		wanted[builtin.Lower(arg)] = true
	}
	resp3, mayCount := c.RESP3(), c.User().MayRun(countRight) && c.Origin() != builtin.StockOnClusterPort
	c.ReplyLater(func(context.Context) ([]byte, error) {
		var texts []string
		for _, section := range n.infoSections(mayCount) {
			if wanted["all"] || wanted["everything"] || wanted["default"] && section.byDefault || wanted[strings.ToLower(section.title)] {
				texts = append(texts, string(appendLines([]byte("# "+section.title+"\r\n"), section.fields())))
			}
		}
		return resp.AppendVerbatim(nil, strings.Join(texts, "\r\n"), resp3), nil
	})
}
