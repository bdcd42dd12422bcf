//go:build linux

package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/check/bench/work"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/server/store"
	"github.com/regrid/regrid/internal/trust"
)

const (
	healthyWithin = time.Minute
	scrapeTimeout = time.Second
	logLines      = 20
)

// reportedCounters are the nodes' own metrics that a step reports the growth of.
var reportedCounters = []string{"takeovers", "repair_writes", "register_accepts", "peer_sent_bytes", "disk_written_bytes"}

// cluster is node processes in a temporary directory.
type cluster struct {
	*local.Cluster
	dir, markers string
	// creds is the directory of its credentials, if it has any.
	creds string
}

// startCluster sets o.Creds if it makes credentials.
func startCluster(ctx context.Context, o *Options, m machine) (*cluster, error) {
	dir, err := os.MkdirTemp(o.Dir, "regrid-bench-")
	if err != nil {
		return nil, err
	}
	if o.Workload == work.Peak && o.Creds == "" && !o.NoCreds {
		o.Creds = filepath.Join(dir, "creds")
		if err := creds.Create(o.Creds, nil); err != nil {
			return nil, errors.Join(err, os.RemoveAll(dir))
		}
	}
	// The markers stay in memory, as they normally are, but go when the run ends.
	markers := filepath.Join(store.DefaultMarkerDir, filepath.Base(dir)+"-markers")
	flags := append([]string{"--marker-dir", markers}, o.ServeFlag...)
	nodes, err := local.New(local.Options{Binary: o.Binary, Dir: dir, Nodes: o.Nodes, Port: o.Port, Creds: o.Creds, Flags: flags})
	if err == nil {
		err = os.Mkdir(markers, 0o700)
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	for i, cpus := range m.nodeCPUs {
		nodes.Nodes[i].CPUs = cpus
	}
	for i, node := range nodes.Nodes {
		if o.Zones > 0 {
			node.Zone = zoneName(i % o.Zones)
		}
	}
	c := &cluster{Cluster: nodes, dir: dir, markers: markers, creds: o.Creds}
	if err := c.found(ctx, o.Replicas); err != nil {
		c.remove()
		return nil, err
	}
	return c, nil
}

func (c *cluster) found(ctx context.Context, replicas int) error {
	if err := c.Start(ctx); err != nil {
		return err
	}
	var flags []string
	if replicas > 0 {
		flags = []string{"--replicas", strconv.Itoa(replicas)}
	}
	if err := c.Init(ctx, flags...); err != nil {
		return errors.Join(err, c.crashes())
	}
	return c.WaitHealthy(ctx, healthyWithin)
}

func (c *cluster) remove() {
	c.Kill()
	_ = os.RemoveAll(c.dir)
	_ = os.RemoveAll(c.markers)
}

// crashes reports the nodes that have stopped, since their logs are about to go.
func (c *cluster) crashes() (err error) {
	for _, node := range c.Nodes {
		if !node.Running() {
			err = errors.Join(err, fmt.Errorf("%s is not running; its log ends:\n%s", node.Name, node.LogTail(logLines)))
		}
	}
	return err
}

// scrape is the counters of one run of a node.
type scrape struct {
	pid    int
	shards int
	values map[string]float64
}

// counters reads each node's metrics. A nil cluster has none.
func (c *cluster) counters(ctx context.Context) (scrapes []scrape) {
	if c == nil {
		return nil
	}
	for i, page := range c.metricPages(ctx) {
		s := scrape{pid: c.Nodes[i].Pid(), values: map[string]float64{}}
		for _, name := range reportedCounters {
			if value, found := metric(page, "regrid_"+name+"_total"); found {
				s.values[name] = value
			}
		}
		shards, _ := metric(page, "regrid_shards")
		s.shards = int(shards)
		scrapes = append(scrapes, s)
	}
	return scrapes
}

// metricPages has an empty one for a node that does not answer. One that has just restarted has counted nothing.
func (c *cluster) metricPages(ctx context.Context) []string {
	pages := make([]string, len(c.Nodes))
	var fetching sync.WaitGroup
	for i, node := range c.Nodes {
		fetching.Go(func() { pages[i], _ = c.fetchMetrics(ctx, node.HTTPAddr) })
	}
	fetching.Wait()
	return pages
}

func metric(page, name string) (value float64, found bool) {
	_, rest, _ := strings.Cut(page, "\n"+name+" ")
	number, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(number, 64)
	return value, err == nil
}

func (c *cluster) fetchMetrics(ctx context.Context, addr string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+"/metrics", nil)
	if err != nil {
		return "", err
	}
	transport := &http.Transport{DisableKeepAlives: true}
	if c.creds != "" {
		password, err := creds.ReadPassword(filepath.Join(c.creds, creds.MetricsFile))
		if err != nil {
			return "", err
		}
		if transport.TLSClientConfig, err = trust.ClientTLS(filepath.Join(c.creds, creds.CAFile)); err != nil {
			return "", err
		}
		request.URL.Scheme = "https"
		request.SetBasicAuth("bench", password)
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	return string(page), err
}

// growth sums what the nodes counted between two scrapes. Of a node that was
// restarted, it has only what came after.
func growth(before, after []scrape) map[string]float64 {
	total := map[string]float64{}
	for i, s := range after {
		for name, value := range s.values {
			if s.pid == before[i].pid {
				value -= before[i].values[name]
			}
			total[name] += value
		}
	}
	return total
}
