//go:build linux

package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/regrid/regrid/internal/check/bench/drive"
	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/remote"
)

// The values of --transport.
const udp, tcp = "udp", "tcp"

const (
	// callsPerClient is a client's calls a second in the peak and the rush, at their full sizes.
	callsPerClient = 7.5
	// roomyValue is the largest that surely fits a packet, with its key and its id.
	roomyValue = datagram.MaxCommand / 2
)

// chooseTransport settles r.Transport once the nodes can be asked, and fits the workers' orders to it.
func (r *runner) chooseTransport(ctx context.Context, target remote.Target) error {
	if r.Clients > 0 || r.Transport == tcp {
		return nil
	}
	err := whyNoDatagrams(&r.config)
	large := r.plan.LargestValue > roomyValue
	if r.Transport == "" && (err != nil || large) {
		r.Transport = tcp
		return nil
	}
	if err == nil {
		routes := &r.config.Routes
		err = drive.CheckDatagrams(ctx, target, routes.Nodes[routes.Runs[0].Nodes[0]].Addr)
	}
	switch {
	case err == nil:
		r.Transport = udp
		r.sendDatagrams(large)
	case r.Transport == udp:
		return fmt.Errorf("--transport udp: %w", err)
	default:
		r.Transport = tcp
		fmt.Fprintf(r.progress, "calls go by TCP, since %v\n", err)
	}
	return nil
}

func whyNoDatagrams(c *drive.Config) error {
	switch {
	case !c.ToOwner || c.NoDetours:
		return errors.New("it needs regrid, and --route owner")
	case c.Pipeline > 1:
		return errors.New("it is for lone calls, so give --pipeline 1")
	case c.IDs == drive.IDsNone:
		return errors.New("writes need ids")
	case c.ConnUses > 0 || c.HangUp:
		return errors.New("there is no connection to close")
	}
	return nil
}

// sendDatagrams sets the number of clients, and leaves each worker the files for them. With large values each needs its connections too.
func (r *runner) sendDatagrams(large bool) {
	c := &r.config
	c.Datagrams, c.QuickAcks = c.Conns, false
	if len(r.Rate) > 0 {
		rate := slices.Max(r.Rate) / float64(max(r.Part.Of, 1))
		c.Datagrams = cmp.Or(r.Conns, min(int(math.Ceil(rate/callsPerClient)), maxConns))
	}
	// Any client may have to fetch the routes, on a connection.
	files := 2 * c.Datagrams
	if large {
		files = c.Datagrams * (1 + len(c.Remote.Addr))
	}
	c.Workers = cmp.Or(r.Workers, max(c.Workers, (files+r.machine.files-1)/r.machine.files))
}
