// Package web is a node's HTTP port: health checks, metrics, profiles and a
// status page. Nothing here changes the cluster.
package web

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/front/stats"
)

const (
	readTimeout = 10 * time.Second
	// writeTimeout frees a scrape's place from a client that does not read. A profile extends it.
	writeTimeout = 30 * time.Second
	idleTimeout  = 2 * time.Minute
	// readyTimeout is within the second that probes commonly allow.
	readyTimeout = 900 * time.Millisecond
	// maxScrapes bounds the scrapes at one time, as each takes a turn of the core.
	maxScrapes     = 4
	maxHeaderBytes = 16 << 10
)

// Node is what the port reports on.
type Node interface {
	prometheus.Collector
	// CollectKeys gives the metrics that name keys or their prefixes, as far as a user may see those.
	CollectKeys(chan<- prometheus.Metric, *acl.User)
	Name() string
	Ready(context.Context) error
	Serving(context.Context) error
	Status(context.Context) (*status.Status, error)
	ClientStats() stats.Stats
}

// Config says who may use the port.
type Config struct {
	// TLS is nil for plain HTTP.
	TLS *tls.Config
	// Users log in with HTTP basic authentication. Nil admits anyone.
	Users *acl.Directory
	// LoopbackOnly refuses requests for any other host name. Without it, a web
	// page could read an open port by pointing its own name at 127.0.0.1.
	LoopbackOnly bool
	Version      string
	Log          *slog.Logger
}

// Serve answers on listener in the background, until the server is closed.
func Serve(listener net.Listener, config Config, node Node) *http.Server {
	server := &http.Server{
		Handler:        Handler(config, node),
		ReadTimeout:    readTimeout,
		WriteTimeout:   writeTimeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ConnState:      new(connections).note,
		ErrorLog:       slog.NewLogLogger(config.Log.Handler(), slog.LevelDebug),
	}
	if config.TLS != nil {
		listener = tls.NewListener(listener, config.TLS)
	}
	go func() { config.Log.Debug("the HTTP port closed", "cause", server.Serve(listener)) }()
	return server
}

// Handler routes the port's requests.
func Handler(config Config, node Node) http.Handler {
	profiles := http.NewServeMux()
	profiles.HandleFunc("/debug/pprof/", pprof.Index)
	profiles.HandleFunc("/debug/pprof/profile", pprof.Profile)
	profiles.HandleFunc("/debug/pprof/trace", pprof.Trace)

	gate := gate{users: config.Users, log: config.Log, logins: acl.NewLoginLog(config.Log)}
	mux := http.NewServeMux()
	mux.Handle("GET /{$}", gate.require(acl.Status, &page{node: node, version: config.Version, log: config.Log, window: windowFrom(time.Now())}))
	mux.Handle("GET /metrics", gate.require(acl.Metrics, metricsHandler(node)))
	mux.Handle("GET /debug/pprof/", gate.require(acl.Admin, profiles))

	// Probes need no password: a kubelet or a load balancer has no safe place for one.
	// They take any method and host name too. HAProxy sends OPTIONS, and no name.
	open := http.NewServeMux()
	open.Handle("/healthz", check(func(context.Context) error { return nil }))
	open.Handle("/readyz", check(node.Ready))
	open.Handle("/servingz", check(node.Serving))
	open.Handle("/", config.checkHost(mux))
	return open
}

func (c Config) checkHost(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if c.LoopbackOnly && !isLoopback(r.Host) {
			http.Error(w, "this port answers only to localhost and loopback addresses", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func metricsHandler(node Node) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(node, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	scrapes := semaphore.NewWeighted(maxScrapes)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !scrapes.TryAcquire(1) {
			http.Error(w, fmt.Sprintf("%d scrapes are under way; try again later", maxScrapes), http.StatusServiceUnavailable)
			return
		}
		defer scrapes.Release(1)
		keys := prometheus.NewRegistry()
		keys.MustRegister(keysCollector{node, userOf(r)})
		// A compressor costs a megabyte for each scrape, to save a few kilobytes.
		promhttp.HandlerFor(prometheus.Gatherers{registry, keys}, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(w, r)
	})
}

// keysCollector is unchecked, as a Node is.
type keysCollector struct {
	node Node
	user *acl.User
}

func (keysCollector) Describe(chan<- *prometheus.Desc) {}

func (c keysCollector) Collect(out chan<- prometheus.Metric) {
	c.node.CollectKeys(out, c.user)
}

// check answers 200 while it returns nil, and otherwise 503 with the reason.
type check func(context.Context) error

func (c check) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), readyTimeout)
	defer cancel()
	if err := c(ctx); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

// isLoopback passes a request without a name, which no browser sends.
func isLoopback(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	return host == "" || host == "localhost" || net.ParseIP(host).IsLoopback()
}
