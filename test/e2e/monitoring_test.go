package e2e

import (
	"context"
	"html"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/need"
	"github.com/regrid/regrid/internal/keyslot"
)

// finerMetrics are left to their help texts, but earlier manuals have named them, so dashboards may.
const finerMetrics = `
	regrid_backup_failures_total regrid_catch_ups_total regrid_clients regrid_clients_evicted_total regrid_clients_rejected_total
	regrid_datagram_port_open regrid_datagrams_dropped_total regrid_datagrams_restamped_total regrid_datagrams_total regrid_disk_commits_total
	regrid_disk_used_bytes regrid_disk_written_bytes_total regrid_forwards_total regrid_handovers_total regrid_hot_key_peak_per_second regrid_live_bytes
	regrid_memory_budget_bytes regrid_memory_connection_bytes regrid_memory_held_bytes regrid_messages_total regrid_operations_total regrid_paced_total
	regrid_peer_links regrid_peer_links_ended_total regrid_peer_received_bytes_total regrid_peer_sent_bytes_total regrid_prefix_keys
	regrid_prefix_receipt_bytes regrid_receipt_bytes regrid_receipts regrid_records regrid_register_accepts_total regrid_relayed_total
	regrid_repair_writes_total regrid_requests_pending regrid_requests_queued regrid_rounds_total regrid_shards regrid_slots_held regrid_slots_moving
	regrid_slots_untrusted regrid_step_seconds_total regrid_taken_back_total regrid_takeovers_total regrid_user_refusals_total
	regrid_user_reply_bytes_total regrid_user_request_bytes_total regrid_user_wait_seconds regrid_watched_bytes regrid_watched_keys
	regrid_watched_prefixes regrid_watchers regrid_wide_seconds_total`

func TestMetricsCountAndMatchTheirDocumentation(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	node := grid.Nodes[0]
	setPrefixes(t, grid, "k 1MiB")
	eventually(t, "the node has had a hot key", func() bool {
		heat(t, node.Addr, strconv.Itoa(rand.Int()))
		_, metrics := get(t, node, "/metrics")
		return strings.Contains(metrics, "regrid_hot_key")
	})
	expect(t, plain, node.Addr, "ONCE not-an-id SET k v", "ERR")
	expect(t, plain, node.Addr, "SET k v", "OK")
	_, metrics := get(t, node, "/metrics")
	for _, name := range []string{
		"regrid_register_accepts_total", "regrid_peer_sent_bytes_total", "regrid_disk_written_bytes_total",
		`regrid_errors_total{prefix="ERR"}`, `regrid_command_seconds_count{kind="write"}`, `regrid_stage_seconds_count{stage="replying"}`,
	} {
		if !regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(name) + ` [1-9]`).MatchString(metrics) {
			t.Errorf("%s is missing or zero", name)
		}
	}
	backups := freeAddr(t)
	background(t, nil, binary, "backup", "schedule", "--backups", t.TempDir(), "--addr", node.Addr, "--http", backups)
	eventually(t, "the backups have metrics", func() bool {
		status, more := fetch(t, "http://"+backups+"/metrics", nil, "")
		metrics += more + "\n"
		return status == http.StatusOK
	})
	named := readFile(t, "../../docs", "monitoring.md") + readFile(t, "../../deploy", "alerts.yml") + finerMetrics
	for _, name := range regexp.MustCompile(`regrid_\w+`).FindAllString(named, -1) {
		family := regexp.MustCompile(`_(bucket|count|sum)$`).ReplaceAllString(name, "")
		if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `\b`).MatchString(metrics) {
			t.Errorf("no node exports %s", name)
		} else if !regexp.MustCompile(`(?m)^# HELP ` + family + ` \S`).MatchString(metrics) {
			t.Errorf("%s has no help text", name)
		}
	}
}

func TestOpenHTTPPortAnswersOnlyToLoopbackNames(t *testing.T) {
	t.Parallel()
	grid := layOut(t, local.Options{Nodes: 1})
	must(t, grid.Start(t.Context()))
	eventually(t, "the HTTP port is open", func() bool { code, _ := get(t, grid.Nodes[0], "/healthz"); return code != 0 })
	for host, want := range map[string]int{"localhost:9400": http.StatusOK, "[::1]": http.StatusOK, "example.com": http.StatusForbidden} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+grid.Nodes[0].HTTPAddr+"/", nil)
		must(t, err)
		request.Host = host
		response, err := new(http.Transport).RoundTrip(request)
		must(t, err)
		response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("Host %s: got %d, want %d", host, response.StatusCode, want)
		}
	}
}

// render returns the page's DOM as Chromium has it once scripts, if any, have run.
func render(t *testing.T, chromium, url string) string {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--user-data-dir=" + t.TempDir(), "--dump-dom", url,
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox")
	}
	dom, err := exec.CommandContext(ctx, chromium, args...).Output()
	must(t, err)
	return string(dom)
}

func TestStatusPageInABrowser(t *testing.T) {
	t.Parallel()
	chromium := need.Program(t, "chromium")
	const hostileKey = `</td><img/src=x/onerror=alert(1)><script>document.title='owned'</script>`
	grid := found(t, local.Options{Nodes: 3, Flags: []string{"--zone", "east"}})
	grid.Nodes[2].Kill()
	startLoad(t, func(lane int) func(string) (int64, bool) {
		add := retryingCaller(t, grid.Addrs()[:2], lane)
		return func(string) (int64, bool) { return add(hostileKey) }
	})
	var owner *local.Node
	eventually(t, "a page lists the hot key", func() bool {
		for _, owner = range grid.Nodes[:2] {
			if _, page := get(t, owner, "/"); strings.Contains(page, "onerror") {
				return true
			}
		}
		return false
	})

	dom := render(t, chromium, "http://"+owner.HTTPAddr+"/")
	for _, tag := range []string{"<img", "<script", "<title>owned"} {
		if strings.Contains(dom, tag) {
			t.Errorf("a user's text became markup: %s", tag)
		}
	}
	shown := html.UnescapeString(regexp.MustCompile(`<[^>]*>`).ReplaceAllString(dom, " "))
	for _, want := range []string{hostileKey, "east", "n1", "n2", "n3", "down", "16,384", "p99"} {
		if !strings.Contains(shown, want) {
			t.Errorf("the page does not show %q:\n%s", want, shown)
		}
	}
}

func TestOnlyAFaultCountsAsAnUnplannedTakeover(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	awaitNodes(t, grid, 3)
	first, second := grid.Nodes[0], grid.Nodes[1]
	sum := func(name string) float64 { return gaugeOf(t, first, name) + gaugeOf(t, second, name) }
	// A node counts once a second, as it logs. A busy machine may add real failovers, so one clean stop of several is enough.
	eventually(t, "a clean stop counts for nothing", func() bool {
		heal(t, grid)
		time.Sleep(2 * time.Second)
		before := sum("unplanned_takeovers_total")
		must(t, grid.Nodes[2].Stop())
		eventually(t, "all slots are owned", func() bool { return sum("slots_owned") == keyslot.Count })
		time.Sleep(2 * time.Second)
		return sum("unplanned_takeovers_total") == before
	})
	heal(t, grid)
	eventually(t, "its slots are back", func() bool { return gaugeOf(t, grid.Nodes[2], "slots_owned") >= keyslot.Count/3 })
	before := sum("unplanned_takeovers_total")
	grid.Nodes[2].Kill()
	eventually(t, "a kill counts", func() bool { return sum("unplanned_takeovers_total") >= before+keyslot.Count/4 })
}
