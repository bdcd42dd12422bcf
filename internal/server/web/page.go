package web

import (
	"context"
	_ "embed"
	"html/template"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/status"
)

const (
	// A view is reused for viewLifetime, so that many viewers cost the cluster no
	// more than one.
	viewLifetime  = time.Second
	statusTimeout = 5 * time.Second
	// pagePolicy allows no scripts at all, behind the template's escaping.
	pagePolicy = "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'"
)

var (
	//go:embed page.html
	pageSource   string
	pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
		"count": withCommas,
		"size":  status.Size,
		"rate":  func(perSecond float64) string { return withCommas(int(perSecond + 0.5)) },
	}).Parse(pageSource))
)

type view struct {
	Name, Version string
	At            time.Time
	// Status is nil if Failure says why.
	Status  *status.Status
	Failure error
	Traffic traffic
}

// page is the status page.
type page struct {
	node    Node
	version string
	log     *slog.Logger

	mu     sync.Mutex
	latest view
	window window
}

func (p *page) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", pagePolicy)
	w.Header().Set("Cache-Control", "no-store")
	v := p.view(r.Context())
	if v.Status != nil {
		v.Status = v.Status.SeenBy(userOf(r))
	}
	if err := pageTemplate.Execute(w, v); err != nil {
		p.log.Debug("the status page was cut short", "error", err)
	}
}

func (p *page) view(ctx context.Context) view {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.latest.At) < viewLifetime {
		return p.latest
	}
	// The view is shared, so one viewer's leaving must not spoil it.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), statusTimeout)
	defer cancel()
	v := view{Name: p.node.Name(), Version: p.version}
	v.Status, v.Failure = p.node.Status(ctx)
	v.At = time.Now()
	v.Traffic = p.window.advance(sample{v.At, p.node.ClientStats()})
	p.latest = v
	return v
}

func withCommas(n int) string {
	text := strconv.Itoa(n)
	for i := len(text) - 3; i > 0; i -= 3 {
		text = text[:i] + "," + text[i:]
	}
	return text
}
