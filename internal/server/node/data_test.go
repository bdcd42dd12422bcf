package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/memory"
)

// A slot of one member serves before the agent has told the core anything.
func TestALoadedCoreHasARetryWindow(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	const stored = 8 * time.Minute
	for _, window := range []time.Duration{stored, clustermap.MaxRetryWindow} {
		dir, markers := t.TempDir(), t.TempDir()
		load := func() *Data {
			data, err := Load(dir, markers, nil, 2, memory.Budget{Size: 1 << 30}, slog.New(slog.DiscardHandler))
			must(err)
			return data
		}
		data := load()
		id := data.identity.NodeID()
		if window == stored {
			var nodes []clustermap.Node
			for i, name := range []string{"a", "b", "c"} {
				nodes = append(nodes, clustermap.Node{ID: id + engine.NodeID(i), Name: name, Host: name, ClientAddr: name + ":1", PeerAddr: name + ":2"})
			}
			m, err := clustermap.Found(nodes, 3, stored)
			must(err)
			must(data.identity.Update(func(r *identity.Record) error { r.Cluster, r.Map = m.Cluster, m; return nil }))
			must(data.Close())
			data = load()
		}
		t.Cleanup(func() { must(data.Close()) })
		data.core.SetReplicas(1) // It is about to found its slots alone.
		ask := &engine.Request{Kind: engine.Read, Key: []byte("uk"), Op: (&op.Op{Code: op.Get, Shape: op.FloorAndIDs}).Append(nil)}
		for s := startSoloWith(t, data.core, id, nil); s.submit(ask) != engine.OK; {
			s.awaitWrite(t)
		}
		reply, err := op.ParseReply(ask.Reply)
		must(err)
		// Ids may be a quarter of the window ahead.
		if got := 4 * time.Duration(reply.Items[2].Int-reply.Items[3].Int) * time.Millisecond; got.Round(time.Second) != window {
			t.Errorf("the window is %v, want %v", got, window)
		}
	}
}
