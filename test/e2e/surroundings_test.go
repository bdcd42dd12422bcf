package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/store"
)

func TestANodeWhoseFilesAreDeletedPutsThemBackAndStops(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 1})
	node := grid.Nodes[0]
	expect(t, plain, node.Addr, "SET k acknowledged", "OK")
	must(t, os.Remove(filepath.Join(node.Dir, identity.FileName)))
	must(t, os.Remove(filepath.Join(node.Dir, store.DataFile)))
	eventually(t, "the node stops", func() bool { return !node.Running() })
	if log := node.LogTail(2); node.Wait() == nil || !strings.Contains(log, "the data file was deleted") {
		t.Errorf("it ended with %v and %q", node.Wait(), log)
	}
	heal(t, grid)
	expect(t, plain, node.Addr, "GET k", "acknowledged")
}

func TestANodeWhoseDirectoryIsDeletedPutsItBackAndStops(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 1})
	node := grid.Nodes[0]
	expect(t, plain, node.Addr, "SET k acknowledged", "OK")
	node.Pause() // Or it would race with the deletion.
	must(t, os.RemoveAll(node.Dir))
	node.Resume()
	eventually(t, "the node stops", func() bool { return !node.Running() })
	heal(t, grid)
	expect(t, plain, node.Addr, "GET k", "acknowledged")
}

func TestALogThatIsNotReadHoldsNothingUp(t *testing.T) {
	t.Parallel()
	dir, passwords, anonymous := makeCreds(t)
	grid := found(t, local.Options{Nodes: 1, Creds: dir})
	node := grid.Nodes[0]
	must(t, node.Stop())
	node.LogFile = filepath.Join(t.TempDir(), "pipe")
	defer func() { node.LogFile = os.DevNull }() // A failure would read it.
	must(t, syscall.Mkfifo(node.LogFile, 0o600))
	pipe, err := syscall.Open(node.LogFile, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	must(t, err)
	defer syscall.Close(pipe)
	for err == nil {
		_, err = syscall.Write(pipe, make([]byte, 4096))
	}
	must(t, node.Start())
	writer := remote.Target{TLS: anonymous.TLS, Password: passwords.writer}
	eventually(t, "the node serves", func() bool {
		_, err := writer.Do(t.Context(), node.Addr, "GET", "k")
		return err == nil
	})
	for range 20 {
		expect(t, remote.Target{TLS: anonymous.TLS, Password: "stale"}, node.Addr, "GET k", "WRONGPASS")
	}
	expect(t, writer, node.Addr, "INCR k", "1")
	must(t, node.Stop())
}
