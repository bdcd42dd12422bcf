//go:build linux

package drive

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
)

// routes is what a worker knows of the cluster. The worker stands for as many clients as it has connections
// to each node. It asks for news as often as they all would, and heeds only as many answers as one of them gets.
type routes struct {
	table *routing.Table
	loads routing.Loads
	// inUse has nil for those of the table's nodes to which the worker does not connect.
	inUse []*node
	// choices has the nodes to try for each of the table's runs, best first, and runOf indexes it.
	choices [][]*node
	runOf   [keyslot.Count]uint16
	// weights are for the nodes whose wasUp is set.
	weights routing.Weights

	// nextAsk and callsToAsk both lie before the next question, and nextHeed before the next answer that counts.
	nextAsk, nextHeed time.Duration
	callsToAsk        int
	// newsless says that a node has refused the question, as one of release 5 does. The worker then asks for plain routes, as one client.
	newsless bool
}

func (r *routes) choicesOf(slot uint16) []*node { return r.choices[r.runOf[slot]] }

// install takes a table, which has no runs if the clients do not route.
func (l *loop) install(table *routing.Table) {
	r := &l.routes
	r.table, r.inUse, r.choices = table, make([]*node, len(table.Nodes)), make([][]*node, max(len(table.Runs), 1))
	for i, known := range table.Nodes {
		if at := slices.Index(l.target.Addrs, known.Addr); at >= 0 {
			r.inUse[i] = l.nodes[at]
		}
	}
	for i, run := range table.Runs {
		for choice := range table.Choices(run) {
			if n := r.inUse[choice]; n != nil {
				r.choices[i] = append(r.choices[i], n)
			}
		}
		for slot := run.First; slot <= run.Last; slot++ {
			r.runOf[slot] = uint16(i)
		}
	}
}

func (l *loop) weigh() {
	for _, n := range l.nodes {
		n.wasUp = n.health == up
	}
	r := &l.routes
	r.weights = r.table.Weigh(r.loads, func(i int) bool { return r.inUse[i] == nil || r.inUse[i].wasUp })
}

// goRound returns the node for a task that was meant for n, as the Go client does.
func (l *loop) goRound(t *task, n *node) *node {
	if !l.cfg.ToOwner || l.cfg.NoDetours || l.phase.Stage != Load || t.retried {
		return n
	}
	var drawn *node
	if i, ok := l.routes.weights.Draw(t.op.Slot); ok {
		drawn = l.routes.inUse[i]
	}
	members := l.routes.choicesOf(t.op.Slot)
	chosen := routing.GoRound(n, drawn, len(members), func(i int) *node { return members[i] })
	if chosen != n {
		t.second.Detours++
	}
	return chosen
}

func (r *routes) owns(n *node, slot uint16) bool { return slices.Index(r.choicesOf(slot), n) == 0 }

// Detour implements routing.Member, as does Load.
func (n *node) Detour() *routing.Detour { return &n.detour }

func (n *node) Load() (open int, ready bool) {
	if c := n.loop.connFor(n); c != nil {
		return max(c.owed.Len(), n.owed/n.open), n.health == up
	}
	return n.loop.depth, n.health == up && n.open == n.want
}

// askForNews adds the question to a connection's batch, if it is some client's turn.
func (l *loop) askForNews(c *conn) {
	r := &l.routes
	if r.callsToAsk > 0 || l.now < r.nextAsk || !l.cfg.ToOwner {
		return
	}
	question, clients := []string{"CLUSTER", "ROUTES", r.table.Tag, "NEWS"}, c.node.want
	if r.newsless {
		question, clients = question[:3], 1
	}
	r.callsToAsk, r.nextAsk = r.table.NewsCalls(), max(r.nextAsk, l.now-tick)+r.table.NewsGap()/time.Duration(clients)
	c.out = resp.AppendCommand(c.out, question...)
	l.expect(c, attempt{news: r.table})
}

// takeNews handles the answer to a question that quoted a table.
func (l *loop) takeNews(quoted *routing.Table, reply resp.Value) {
	r := &l.routes
	if r.newsless = r.newsless || reply.Kind == resp.Error && string(reply.Bytes) == "ERR syntax error"; r.newsless {
		if table, _ := routing.Parse(reply); table != nil { // Any error leaves the routes as they are.
			r.loads, r.weights = routing.Loads{}, nil
			l.install(table)
		}
		return
	}
	if l.now < r.nextHeed {
		return
	}
	table, loads, err := quoted.ParseNews(reply)
	if err != nil {
		r.nextAsk = min(r.nextAsk, l.now+routing.NewsAgain)
		return
	}
	if r.loads, r.nextHeed = loads, l.now+routing.Jitter(table.NewsGap()); table != r.table {
		l.install(table)
	}
	l.weigh()
}
