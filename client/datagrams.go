package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/regrid/regrid/internal/courier"
	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/wait"
)

// This file hands lone calls to the courier. See docs/datagrams.md.

func (c *Client) newCourier() *courier.Courier {
	if c.config.NoDatagrams || c.config.NoDiscovery {
		return nil
	}
	return courier.New(c.life, courier.Config{
		Ticket: c.askTicket, Notify: c.takeEvent, Born: c.born,
		Rules: courier.Rules{Budget: &c.budget, Silence: c.config.Silence, NoDetours: c.config.NoDetours},
	})
}

// startCourier waits a moment for it, since the first calls would otherwise each cost a handshake with their owner.
func (c *Client) startCourier(ctx context.Context) {
	if c.courier != nil {
		ctx, cancel := context.WithTimeout(ctx, routing.Silence)
		defer cancel()
		c.courier.Start(ctx)
	}
}

// askTicket goes to the node at addr, if that is set. Otherwise it uses a connection that is there,
// if any is. Not every node need have tickets, so it draws one.
func (c *Client) askTicket(ctx context.Context, addr string) ([]byte, error) {
	r := c.routes.Load()
	n := cmp.Or(r.anyConnected(nil), r.nodes[rand.N(len(r.nodes))])
	if addr != "" {
		n = c.newNode(addr)
		defer n.retire(errIdle)
	}
	ask := newCall(plain, "").word("CLIENT").word("TICKET")
	defer ask.free()
	ask.silences = 1 // It is awaited, since to try node after node would add to a rush of handshakes.
	if n.exchange(ctx, ask); ask.failure == nil && ask.reply.Kind == resp.Error {
		return nil, ask.refusal()
	}
	return ask.reply.Bytes, ask.failure
}

// anyConnected draws a node, other than avoid, to which a connection is open. It returns nil if there is none.
func (r *routes) anyConnected(avoid *node) *node {
	connected := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return n == avoid || !n.isConnected() })
	if len(connected) == 0 {
		return nil
	}
	return connected[rand.N(len(connected))]
}

func (n *node) isConnected() bool {
	c := n.shared.Load()
	return c != nil && c.greeted.Load() && c.life.Err() == nil && !n.down.Load()
}

func (c *Client) takeEvent(event courier.Event) {
	switch event {
	case courier.Moved:
		c.ids.rename()
	case courier.Restarted:
		c.catalogs.partings.Add(1)
	case courier.Outdated:
		c.wantRoutes()
	}
}

func (c *Client) wantRoutes() {
	c.noteUse()
	wait.Signal(c.stale)
}

// attempt sends the call to a node, and to another as well if that goes silent. It leaves the
// reply or the failure in the call, and returns the node that gave it, or nil after a datagram.
func (op *operation) attempt(ctx context.Context) *node {
	c := op.client
	if c.courier == nil || !op.travelsAlone() || !c.courier.Takes(op.slot) {
		return op.attemptByTCP(ctx)
	}
	shape := op.replyShape()
	if op.attemptByDatagram(ctx, shape) {
		return nil
	}
	n := op.attemptByTCP(ctx)
	if op.failure == nil {
		c.courier.Learn(shape, max(lengthOf(op.reply), len(op.encoded)))
	}
	return n
}

// travelsAlone rules out what plainly needs a connection. The nodes know of more.
func (op *operation) travelsAlone() bool {
	if !op.alone || op.keywise || op.extent != someKeys {
		return false
	}
	return op.form == resolve || op.preludes+op.queued == 0 && len(op.body) <= datagram.MaxCommand
}

func (c *call) replyShape() courier.Shape {
	_, name, _ := bytes.Cut(c.body, []byte("\n"))
	name, _, _ = bytes.Cut(name, []byte("\r"))
	return courier.ShapeOf(name, c.key)
}

// attemptByDatagram reports false if the attempt has to be made over TCP.
func (op *operation) attemptByDatagram(ctx context.Context, shape courier.Shape) bool {
	c, lone := op.client, courier.NewCall()
	defer lone.Free()
	if c.config.resp3 {
		lone.Command = append(lone.Command, datagram.InRESP3...)
	}
	lone.Command, lone.Slot, lone.Shape = op.appendTo(lone.Command), op.slot, shape
	lone.Avoid, lone.Deadline = op.avoidAddr, op.deadline
	lone.Past = op.past
	reply, err := c.courier.Exchange(ctx, lone)
	op.past = lone.Past
	op.doubt = op.doubt || lone.InDoubt && op.form != plain
	if lone.Shed {
		op.pauses = max(op.pauses, routing.ShedPauses)
	}
	op.asked, op.sent, op.refusedStep, op.failure = lone.Node, false, nil, err
	switch r := c.routes.Load(); {
	case err == nil:
		op.keep(reply, lone.Encoded())
		op.ordinary = lone.Ordinary
	case errors.Is(err, courier.ErrNeedsTCP):
		return false
	case errors.Is(err, courier.ErrNoNode) && len(r.nodes) > r.regular: // A configured address may be the only way left.
		c.wantRoutes()
		return false
	case ctx.Err() == nil && c.life.Err() == nil:
		op.failure = fmt.Errorf("%s is %w: %w", cmp.Or(lone.Node, "the cluster"), ErrUnavailable, err)
	}
	return true
}

// lengthOf returns a little more than a reply takes in RESP.
func lengthOf(v resp.Value) int {
	length := len("$1000\r\n\r\n") + len(v.Bytes)
	if v.Kind == resp.Integer {
		length = len(":-9223372036854775808\r\n")
	}
	for _, elem := range v.Elems {
		if length += lengthOf(elem); length > datagram.MaxSize {
			break
		}
	}
	return length
}
