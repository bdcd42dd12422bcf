package e2e

import (
	"bufio"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
)

type dev struct {
	*exec.Cmd
	lines *bufio.Scanner
	pids  []int
	addrs []string
	// banner is what it printed until it was ready.
	banner string
}

func startDev(t *testing.T, nodes int, dir, markers, port string) *dev {
	t.Helper()
	d := &dev{Cmd: exec.CommandContext(t.Context(), binary, "dev", "--nodes", strconv.Itoa(nodes), "--dir", dir, "--port", port, "--", "--marker-dir", markers)}
	d.Stderr = os.Stderr
	out, err := d.StdoutPipe()
	must(t, err)
	must(t, d.Start())
	t.Cleanup(func() { _ = d.Wait() })
	defer time.AfterFunc(patience, func() { _ = d.Process.Kill() }).Stop()
	for d.lines = bufio.NewScanner(out); d.lines.Scan(); {
		d.banner += d.lines.Text() + "\n"
		fields := strings.Fields(d.lines.Text())
		if fields[0] == "ready" {
			d.addrs = strings.Split(fields[1], ",")
			return d
		}
		if pid, err := strconv.Atoi(fields[1]); err == nil {
			d.pids = append(d.pids, pid)
		}
	}
	t.Fatal("regrid dev ended without printing ready")
	return nil
}

func (d *dev) interrupt(t *testing.T) {
	t.Helper()
	must(t, d.Process.Signal(os.Interrupt))
	must(t, d.Wait())
}

func (d *dev) gone() bool {
	for _, addr := range d.addrs {
		if conn, err := net.Dial("tcp", addr); err == nil {
			conn.Close()
			return false
		}
	}
	return true
}

func TestDevKeepsItsDataAndLeavesNoProcesses(t *testing.T) {
	t.Parallel()
	free, ports, err := local.ReservePorts(5)
	must(t, err)
	defer ports.Release()
	port := strconv.Itoa(free)
	dir, markers := t.TempDir(), markerDir(t)
	first := startDev(t, 3, dir, markers, port)
	expect(t, plain, first.addrs[0], "SET k v", "OK")
	if out, err := regrid(t, nil, "dev", "--dir", t.TempDir(), "--port", port); err == nil || !strings.Contains(out, "another --port") {
		t.Errorf("a second cluster on the same ports: %v, %q", err, out)
	}

	must(t, syscall.Kill(first.pids[0], syscall.SIGKILL))
	if !first.lines.Scan() || !strings.HasPrefix(first.lines.Text(), "n1 ended") {
		t.Errorf("after a kill, dev said %q", first.lines.Text())
	}
	eventually(t, "the others serve", func() bool { return say(t, plain, first.addrs[1], "GET k") == "v" })

	first.interrupt(t)
	if !first.gone() {
		t.Error("nodes outlived Ctrl-C")
	}

	second := startDev(t, 3, dir, markers, port)
	expect(t, plain, second.addrs[0], "GET k", "v")
	must(t, second.Process.Kill())
	eventually(t, "the nodes die with their parent", second.gone)
}
