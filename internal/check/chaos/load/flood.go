package load

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/resp"
)

const (
	floodConnections = 32
	floodBatch       = 2000
)

// Flood sends writes to every node as fast as it will take them, without waiting
// for replies, until ctx ends. They go to keys of their own and are not checked:
// the point is what they do to the checked traffic beside them.
func (l *Load) Flood(ctx context.Context) {
	var senders sync.WaitGroup
	for _, e := range *l.endpoints.Load() {
		for i := range floodConnections {
			senders.Go(func() { e.flood(ctx, i) })
		}
	}
	senders.Wait()
}

func (e *Endpoint) flood(ctx context.Context, number int) {
	var batch []byte
	for i := range floodBatch {
		batch = resp.AppendCommand(batch, "REG.ADD", fmt.Sprintf("%s:flood:%d", e.load.prefix, number*floodBatch+i), "1")
	}
	socket, _, err := e.open(ctx)
	if err != nil {
		return // The node is down, for a fault of its own.
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	go func() { _, _ = io.Copy(io.Discard, socket) }()
	for err == nil {
		_, err = socket.Write(batch)
	}
}

const bloatValues = 2000

// Bloat stores 125 MiB of unchecked values over a stretch of time, each of which
// expires after as long again. Refusals are expected, and ignored.
func (l *Load) Bloat(ctx context.Context, during time.Duration) {
	all := *l.endpoints.Load()
	socket, _, err := all[0].open(ctx)
	if err != nil {
		return
	}
	defer socket.Close()
	go func() { _, _ = io.Copy(io.Discard, socket) }()
	for i := 0; i < bloatValues && err == nil && ctx.Err() == nil; i++ {
		key := fmt.Sprintf("%s:bloat:%d", l.prefix, i)
		_, err = socket.Write(resp.AppendCommand(nil, "REG.SET", key, string(render(int64(i))), "PX", fmt.Sprint(during.Milliseconds())))
		time.Sleep(during / bloatValues)
	}
}
