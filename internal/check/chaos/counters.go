//go:build linux

package chaos

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/regrid/regrid/internal/remote"
)

// counts are the metrics that a report shows.
type counts struct {
	takeovers, repairs, takenBack int64
	// peakMemory is the most that one process has had resident, in bytes.
	peakMemory int64
}

// counters follows the nodes' counters, which start again with each process.
type counters struct{ byPid map[int]counts }

// advance returns how far the members' counters have risen since the last call.
// What a process counted between that call and its death is missed.
func (c *counters) advance(members []*member) (risen counts) {
	latest := map[int]counts{}
	for _, m := range members {
		now, err := scrape(m.grid.run.Load.Target, m.HTTPAddr)
		before := c.byPid[m.Pid()]
		if err != nil {
			now = before
		}
		latest[m.Pid()] = now
		risen.takeovers += now.takeovers - before.takeovers
		risen.repairs += now.repairs - before.repairs
		risen.takenBack += now.takenBack - before.takenBack
		risen.peakMemory = max(risen.peakMemory, peakMemory(m.Pid()))
	}
	c.byPid = latest
	return risen
}

// peakMemory is zero for a process that has gone.
func peakMemory(pid int) (bytes int64) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, _ = fmt.Sscan(rest, &bytes)
	return bytes << 10
}

func scrape(target remote.Target, addr string) (counts, error) {
	page := url.URL{Scheme: "http", Host: addr, Path: "/metrics"}
	if target.TLS != nil {
		page.Scheme, page.User = "https", url.UserPassword(target.User, target.Password)
	}
	transport := &http.Transport{TLSClientConfig: target.TLS, DisableKeepAlives: true}
	response, err := (&http.Client{Timeout: 2 * time.Second, Transport: transport}).Get(page.String())
	if err != nil {
		return counts{}, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	total := func(name string) (sum int64) {
		for _, metric := range families[name].GetMetric() {
			sum += int64(metric.GetCounter().GetValue())
		}
		return sum
	}
	return counts{takeovers: total("regrid_takeovers_total"), repairs: total("regrid_repair_writes_total"), takenBack: total("regrid_taken_back_total")}, err
}
