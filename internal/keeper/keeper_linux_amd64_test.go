package keeper

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// marker is memory of the parent, which the test reads through the keeper.
var marker = []byte("before")

// TestMain is the parent if it is asked to be. It opens a named pipe after Start, as a
// stand-in for a socket.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != "parent" {
		os.Exit(m.Run())
	}
	stop, err := Start()
	if err != nil {
		panic(err)
	}
	if _, err := unix.Open(os.Args[2], unix.O_WRONLY, 0); err != nil {
		panic(err)
	}
	copy(marker, "shared")
	fmt.Println(uintptr(unsafe.Pointer(&marker[0])))
	_, _ = io.Copy(io.Discard, os.Stdin)
	stop()
}

type family struct {
	parent *exec.Cmd
	stdin  io.Closer
	keeper int
	// socket is the other end of a file that the parent opened after Start.
	socket *os.File
	marker int64
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func startFamily(t *testing.T) (f family) {
	fifo := filepath.Join(t.TempDir(), "fifo")
	if err := unix.Mkfifo(fifo, 0o600); err != nil {
		t.Fatal(err)
	}
	f.parent = exec.Command(os.Args[0], "parent", fifo)
	f.stdin = must(f.parent.StdinPipe())
	stdout := bufio.NewReader(must(f.parent.StdoutPipe()))
	if err := f.parent.Start(); err != nil {
		t.Fatal(err)
	}
	f.socket = must(os.Open(fifo))
	t.Cleanup(func() {
		_ = f.parent.Process.Kill()
		_ = f.parent.Wait()
		f.socket.Close()
	})
	f.marker = must(strconv.ParseInt(strings.TrimSpace(must(stdout.ReadString('\n'))), 10, 64))
	await(t, "the keeper has its name", func() bool {
		for _, dir := range must(filepath.Glob("/proc/[0-9]*")) {
			pid := must(strconv.Atoi(filepath.Base(dir)))
			if stat := statOf(pid); len(stat) > 3 && stat[1] == "(regrid-keeper)" && stat[3] == strconv.Itoa(f.parent.Process.Pid) {
				f.keeper = pid
			}
		}
		return f.keeper != 0
	})
	return f
}

// statOf returns a process's id, name, state, parent and so on, or nothing if it is gone.
func statOf(pid int) []string {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return strings.Fields(string(stat))
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(10 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("waited in vain until", what)
		}
	}
}

func TestTheMemoryOutlastsTheSocketsOfAKilledProcess(t *testing.T) {
	f := startFamily(t)
	// A stopped keeper stays to be looked at. The other signal must not reach a Go handler.
	for _, signal := range []unix.Signal{unix.SIGTERM, unix.SIGSTOP} {
		if err := unix.Kill(f.keeper, signal); err != nil {
			t.Fatal(err)
		}
	}
	await(t, "the keeper is stopped", func() bool { return statOf(f.keeper)[2] == "T" })
	memory := must(os.Open(fmt.Sprintf("/proc/%d/mem", f.keeper)))
	defer memory.Close()
	_ = f.parent.Process.Kill()
	if _, err := f.socket.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the socket gave %v", err)
	}
	held := make([]byte, len(marker))
	if _, err := memory.ReadAt(held, f.marker); err != nil || string(held) != "shared" {
		t.Errorf("the keeper holds %q (%v)", held, err)
	}
	_ = unix.Kill(f.keeper, unix.SIGCONT)
	await(t, "the keeper has ended", func() bool {
		stat := statOf(f.keeper)
		return len(stat) == 0 || stat[2] == "Z"
	})
}

func TestStopLeavesNoProcess(t *testing.T) {
	f := startFamily(t)
	f.stdin.Close()
	if err := f.parent.Wait(); err != nil {
		t.Fatal(err)
	}
	if stat := statOf(f.keeper); len(stat) > 0 {
		t.Errorf("the keeper is left in state %s", stat[2])
	}
}
