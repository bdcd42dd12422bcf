package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"image"
	"net/url"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/need"
)

type dashboard struct {
	Templating struct {
		List []struct{ Name, Query, AllValue string }
	}
	Panels []struct {
		ID          int
		Type, Title string
		GridPos     struct{ X, Y, W, H int }
		Targets     []struct{ Expr, LegendFormat string }
	}
}

func readDashboard(t *testing.T) (d dashboard) {
	must(t, json.Unmarshal([]byte(readFile(t, "../../deploy", "dashboard.json")), &d))
	return d
}

func TestDashboardsPanelsHaveTheirOwnIDsAndPlaces(t *testing.T) {
	const columns = 24
	places := map[int]image.Rectangle{}
	for _, panel := range readDashboard(t).Panels {
		at := panel.GridPos
		place := image.Rect(at.X, at.Y, at.X+at.W, at.Y+at.H)
		if place.Empty() || place.Max.X > columns || (panel.Type == "row") != (len(panel.Targets) == 0) {
			t.Errorf("%s is at %v, with %d queries", panel.Title, place, len(panel.Targets))
		}
		for id, other := range places {
			if id == panel.ID || place.Overlaps(other) {
				t.Errorf("%s collides with panel %d", panel.Title, id)
			}
		}
		places[panel.ID] = place
	}
}

// awaitSeries returns the labels of a series for which a query gives a number.
func awaitSeries(t *testing.T, prometheus, query string) (labels map[string]string) {
	t.Helper()
	eventually(t, "there is a number for "+query, func() bool {
		var reply struct {
			Error string
			Data  struct {
				Result []struct {
					Metric map[string]string
					Value  [2]any
				}
			}
		}
		_, body := fetch(t, "http://"+prometheus+"/api/v1/query?query="+url.QueryEscape(query), nil, "")
		if json.Unmarshal([]byte(body), &reply) == nil && reply.Error != "" {
			t.Fatalf("%s: %s", query, reply.Error)
		}
		for _, series := range reply.Data.Result {
			if labels = series.Metric; series.Value[1] != "NaN" {
				return true
			}
		}
		return false
	})
	return labels
}

// startPrometheus uses the manual's configuration, with other files and targets.
func startPrometheus(t *testing.T, credsDir string, targets ...[]string) (addr string) {
	config := regexp.MustCompile("(?s)scrape_configs:.*?```").FindString(readFile(t, "../../docs", "monitoring.md"))
	config = strings.NewReplacer("/etc/prometheus", credsDir, "```", "global: {scrape_interval: 1s}").Replace(config)
	config = regexp.MustCompile(`targets: .*`).ReplaceAllStringFunc(config, func(string) string {
		list := strings.Join(targets[0], `", "`)
		targets = targets[1:]
		return `targets: ["` + list + `"]`
	})
	dir, addr := t.TempDir(), freeAddr(t)
	writeFile(t, dir, "config.yml", config)
	background(t, nil, "prometheus", "--config.file", filepath.Join(dir, "config.yml"), "--storage.tsdb.path", dir, "--web.listen-address", addr)
	return addr
}

func TestEveryQueryOfTheDashboardHasData(t *testing.T) {
	t.Parallel()
	need.Program(t, "prometheus")
	credsDir, passwords, writer := makeCreds(t)
	writer.Password = passwords.writer
	grid, backups := found(t, local.Options{Nodes: 3, Creds: credsDir}), freeAddr(t)
	setPrefixes(t, grid, "ride 16MiB")
	startBackupUnit(t, []string{"REGRID_BACKUPS=" + t.TempDir(), "REGRID_CREDS=" + credsDir, "REGRID_HTTP=" + backups, "REGRID_ADDR=" + grid.Nodes[0].Addr})
	prometheus := startPrometheus(t, credsDir, []string{grid.Nodes[0].HTTPAddr, grid.Nodes[1].HTTPAddr, grid.Nodes[2].HTTPAddr}, []string{backups})
	awaitSeries(t, prometheus, "sum(up) == 4")
	for round := 1; round <= 2; round++ { // A rate needs two scrapes that differ.
		expect(t, writer, grid.Nodes[0].Addr, "SET ride airport", "OK")
		expect(t, writer, grid.Nodes[0].Addr, "INCR ride", "ERR")
		awaitSeries(t, prometheus, fmt.Sprint(`regrid_errors_total{prefix="ERR"} >= `, round))
	}
	awaitSeries(t, prometheus, "time() - regrid_backup_timestamp_seconds < regrid_backup_interval_seconds")

	// This fills in the variables as Grafana does.
	d, variables := readDashboard(t), []string{"$__rate_interval", "10m"}
	fill := func(query string) string { return strings.NewReplacer(variables...).Replace(query) }
	for _, variable := range d.Templating.List {
		if parts := regexp.MustCompile(`^label_values\((.*), (\w+)\)$`).FindStringSubmatch(variable.Query); parts != nil {
			variables = append(variables, "$"+variable.Name, cmp.Or(variable.AllValue, awaitSeries(t, prometheus, fill(parts[1]))[parts[2]]))
		}
	}
	for _, panel := range d.Panels {
		for _, target := range panel.Targets {
			labels := awaitSeries(t, prometheus, fill(target.Expr))
			for _, name := range regexp.MustCompile(`{{(\w+)}}`).FindAllStringSubmatch(target.LegendFormat, -1) {
				if labels[name[1]] == "" {
					t.Errorf("the legend of %s wants %s, of %v", panel.Title, name[1], labels)
				}
			}
		}
	}
}
