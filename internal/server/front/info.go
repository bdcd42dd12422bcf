package front

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/glob"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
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

func (s *Server) infoSections() []infoSection {
	stats := s.Stats()
	var errorCounts []field
	for _, prefix := range errorPrefixes {
		if n := stats.Errors[prefix]; n > 0 {
			errorCounts = append(errorCounts, field{"errorstat_" + prefix, fmt.Sprint("count=", n)})
		}
	}
	return []infoSection{
		{"Server", []field{
			{"redis_version", redisVersion}, {"server_name", "regrid"}, {"regrid_version", s.config.Version},
			{"redis_mode", "cluster"}, {"os", runtime.GOOS}, {"process_id", os.Getpid()},
			{"uptime_in_seconds", int(time.Since(s.started).Seconds())},
		}},
		{"Clients", []field{
			{"connected_clients", stats.Clients}, {"maxclients", s.config.MaxClients},
			{"requests_in_flight", stats.InFlight}, {"client_buffer_bytes", stats.BufferedBytes},
		}},
		{"Persistence", []field{{"loading", 0}}},
		{"Stats", []field{
			{"total_connections_received", stats.Accepted}, {"rejected_connections", stats.Rejected},
			{"evicted_clients", stats.Evicted}, {"total_commands_processed", stats.Commands},
			{"total_net_input_bytes", stats.BytesRead}, {"total_net_output_bytes", stats.BytesSent},
		}},
		{"Replication", []field{{"role", "master"}, {"connected_slaves", 0}}},
		{"Errorstats", errorCounts},
		{"Cluster", []field{{"cluster_enabled", 1}}},
	}
}

// info is a job because it reads every worker's counters. It takes no turn among the
// others, since some clients cannot connect without it.
func (s *session) info(args [][]byte) {
	server, resp3, all := s.server, s.resp3, len(args) == 0
	wanted := make([]string, len(args))
	for i, arg := range args {
		wanted[i] = lower(arg)
		all = all || wanted[i] == "all" || wanted[i] == "default" || wanted[i] == "everything"
	}
	s.replyLater(func(context.Context) ([]byte, error) {
		var texts []string
		for _, section := range server.infoSections() {
			if all || slices.Contains(wanted, strings.ToLower(section.title)) {
				texts = append(texts, string(appendLines([]byte("# "+section.title+"\r\n"), section.fields)))
			}
		}
		return resp.AppendVerbatim(nil, strings.Join(texts, "\r\n"), resp3), nil
	})
}

var configCommands = map[string]builtin{
	"get": {arity: -3, run: (*session).getConfig},
	"set": {arity: -2, run: (*session).setConfig},
}

const notifications = "notify-keyspace-events"

func (s *session) setConfig(args [][]byte) {
	if slices.ContainsFunc(args, func(arg []byte) bool { return lower(arg) == notifications }) {
		s.replyError("ERR " + noNotifications)
	} else {
		s.replyError("ERR CONFIG SET is not supported: a node's settings are the flags of regrid serve")
	}
}

// settings are the Redis settings that tools ask about, with the values that come
// closest to how a node behaves.
func (s *Server) settings() [][2]string {
	return [][2]string{
		{"appendfsync", "always"},
		{"appendonly", "no"},
		{"cluster-enabled", "yes"},
		{"databases", "1"},
		{"maxclients", strconv.Itoa(s.config.MaxClients)},
		{"maxmemory", strconv.FormatInt(s.config.MaxMemory(), 10)},
		{"maxmemory-policy", "noeviction"},
		{notifications, ""},
		{"proto-max-bulk-len", strconv.Itoa(op.MaxValue)},
		{"save", ""},
		{"timeout", "0"},
	}
}

func (s *session) getConfig(args [][]byte) {
	patterns := make([][]byte, len(args))
	for i, arg := range args {
		patterns[i] = []byte(lower(arg))
	}
	settings := slices.DeleteFunc(s.server.settings(), func(setting [2]string) bool {
		name := []byte(setting[0])
		return !slices.ContainsFunc(patterns, func(pattern []byte) bool { return glob.Match(pattern, name) })
	})
	b := resp.AppendMap(s.scratch(), len(settings), s.resp3)
	for _, setting := range settings {
		b = resp.AppendField(b, setting[0], setting[1])
	}
	s.reply(b)
}
