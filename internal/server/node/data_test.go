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
	"github.com/regrid/regrid/internal/server/quota"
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

// Otherwise a restart would lift every limit until the keys had been counted in the background.
func TestALoadedCoreHasItsPrefixes(t *testing.T) {
	dir := t.TempDir()
	file, err := identity.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	first, err := clustermap.Found([]clustermap.Node{{ID: file.NodeID() + 1, Name: "a", ClientAddr: "a:1", PeerAddr: "a:2"}}, 1, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	editor := first.Edit()
	editor.Replicas, editor.Prefixes = 3, []quota.Prefix{{Text: "promo:"}}
	err = file.Update(func(r *identity.Record) (err error) {
		r.Cluster = first.Cluster
		r.Map, err = editor.Finish()
		return err
	})
	data, loadErr := Load(dir, t.TempDir(), nil, 2, memory.Budget{Size: 1 << 30}, slog.New(slog.DiscardHandler))
	if err != nil || loadErr != nil {
		t.Fatal(err, loadErr)
	}
	defer data.Close()
	if data.core.Prefixes() == nil {
		t.Error("the core counts no prefixes")
	}
}
