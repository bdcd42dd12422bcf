package agent

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Handler serves /metrics, and /healthz for a probe that the agent is not stuck. Neither shows a key or a login.
func (a *Agent) Handler() http.Handler {
	registry, hub := prometheus.NewRegistry(), a.config.Hub
	counter := func(name, help string, read func() uint64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "regrid_agent_" + name, Help: help}, func() float64 { return float64(read()) })
	}
	gauge := func(name, help string, read func() int64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "regrid_agent_" + name, Help: help}, func() float64 { return float64(read()) })
	}
	registry.MustRegister(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		counter("commands_total", "Commands of clients.", hub.Stats.Commands.Load),
		counter("refused_total", "Commands that no node ran, and that never take effect.", hub.Stats.Refused.Load),
		counter("unknown_total", "Commands that ended with an unknown outcome.", hub.Stats.Unknown.Load),
		counter("clients_turned_away_total", "Connections beyond --max-clients.", a.turnedAway.Load),
		counter("clients_jammed_total", "Connections that were closed since they wrote commands and read no replies.", a.jammed.Load),
		gauge("clients", "Open connections of clients.", a.clients.Load),
		gauge("logins", "Pairs of a login and a protocol that have connections to the nodes.", func() int64 { return int64(hub.Logins()) }),
		gauge("subscriptions", "Keys and patterns that clients subscribe to.", hub.Stats.Subscriptions.Load),
		gauge("backlog_bytes", "Commands that have come and wait for earlier ones or for their EXEC, and long ones that are under way.", hub.Stats.Backlog.Load),
	)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("ok\n")) })
	return mux
}
