package topology

import (
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// News is made anew once it is newsFresh old and a client asks, and is given out until it is newsLife old.
const newsFresh, newsLife = 200 * time.Millisecond, 500 * time.Millisecond

// newsDesk keeps the answer to CLUSTER ROUTES tag NEWS ready. Clients send that behind a call, so it must never wait.
type newsDesk struct {
	latest  atomic.Pointer[news]
	writing atomic.Bool
}

type news struct {
	table  []byte
	tag    string
	loads  routing.Loads
	madeAt time.Time
}

func (g *Guide) replyWithNews(c builtin.Client, known []byte) {
	n, age := g.desk.latest.Load(), newsLife
	if n != nil {
		age = time.Since(n.madeAt)
	}
	if age >= newsFresh && g.desk.writing.CompareAndSwap(false, true) {
		go g.writeNews()
	}
	var null [8]byte
	switch {
	case age >= newsLife:
		c.Reply(resp.AppendNull(c.Scratch(), c.RESP3()))
	case n.tag == string(known):
		c.Reply(routing.AppendNews(c.Scratch(), resp.AppendNull(null[:0], c.RESP3()), n.loads))
	default:
		c.Reply(routing.AppendNews(c.Scratch(), n.table, n.loads))
	}
}

func (g *Guide) writeNews() {
	defer g.desk.writing.Store(false)
	if views := g.views.of(g.current()); views != nil {
		n := new(news)
		if views.Loads != nil {
			n.loads = views.Loads()
		}
		n.table, n.tag = views.own().routes()
		n.madeAt = time.Now()
		g.desk.latest.Store(n)
	}
}
