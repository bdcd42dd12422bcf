package courier

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/resp"
)

// room is what a Courier's Call keeps from one use to the next. Calls are pooled, and so allocate nothing.
type room struct {
	wake    chan struct{}
	timer   *time.Timer
	decoder resp.Decoder
	outlet  outlet

	commandBytes, packetBytes, replyBytes [datagram.MaxSize]byte
}

var calls = sync.Pool{New: func() any {
	r := &room{wake: make(chan struct{}, 1), timer: time.NewTimer(time.Hour)}
	r.timer.Stop()
	return &Call{Command: r.commandBytes[:0], reply: r.replyBytes[:0], room: r}
}}

// NewCall returns an empty one, for one Exchange. Its Command has room for datagram.MaxCommand bytes.
func NewCall() *Call { return calls.Get().(*Call) }

// Free ends the life of a call from NewCall, and of its reply.
func (call *Call) Free() {
	call.Command = call.commandBytes[:0]
	call.Reset()
	calls.Put(call)
}

// Takes reports whether a call is worth an Exchange. It takes no lock.
func (c *Courier) Takes(slot uint16) bool {
	v := c.view.Load()
	if v == nil {
		return false
	}
	until := v.ownerOf(slot).tcpUntil.Load()
	return until == 0 || until < int64(c.now())
}

// Exchange sends a call that the Courier Takes, and sends it to other nodes too while it is unanswered, for about a second.
// A reply that is an error says of its own attempt what it would over TCP. Whatever the outcome, the caller must heed call.InDoubt.
func (c *Courier) Exchange(ctx context.Context, call *Call) (resp.Value, error) {
	if call.size = c.sizes.expected(call.Shape); call.size > datagram.MaxSize || len(call.Command) > datagram.MaxCommand {
		return resp.Value{}, ErrNeedsTCP
	}
	err := c.carry(ctx, call)
	if c.sizes.learn(call); err != nil {
		return resp.Value{}, err
	}
	reply, size, err := call.decoder.Decode(call.reply)
	if err != nil || size != len(call.reply) || size == 0 {
		call.decoder, call.InDoubt = resp.Decoder{}, true
		return resp.Value{}, errors.New("a malformed reply")
	}
	return reply, nil
}

func (c *Courier) carry(ctx context.Context, call *Call) error {
	for {
		next, over, err := c.advance(ctx, call)
		if over {
			call.timer.Stop()
			return err
		}
		if next.Packet != nil {
			c.post(next.from, next.Letter, &call.outlet)
		}
		call.timer.Reset(next.Wait)
		select {
		case <-call.wake:
		case <-call.timer.C:
		case <-next.changed:
		case <-ctx.Done():
		}
	}
}

// errand is a Step, with what taking it needs once mu is released.
type errand struct {
	Step
	from    *net.UDPConn
	changed <-chan struct{}
}

func (c *Courier) advance(ctx context.Context, call *Call) (next errand, over bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	select {
	case <-call.wake: // What it stood for is seen below.
	default:
	}
	if !call.decided {
		err = cmp.Or(ctx.Err(), context.Cause(c.life))
	}
	if over = err != nil; !over {
		next.Step, over, err = c.clerk.Advance(call, call.packetBytes[:0], c.now())
	}
	if over {
		c.clerk.Forget(call)
	}
	if next.from = c.socket.conn; next.Stranded {
		next.changed = c.changed
	}
	return next, over, err
}
