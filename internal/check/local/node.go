// Package local runs node processes on this machine, for `regrid dev`,
// benchmarks, fault runs and tests. On Linux they die with their parent.
package local

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	pollInterval = 10 * time.Millisecond
	// stopGrace is that of deploy/regrid.service. A node may hand over for 5 s, and then wait 20 s for a pipeline's end.
	stopGrace = 30 * time.Second
)

// Node is one `regrid serve` process. Its fields may be changed before any
// Start, and its methods are safe for concurrent use.
type Node struct {
	Binary string
	Name   string
	// Dir is the data directory. LogFile lies outside it, so that it survives a wipe.
	Dir, LogFile             string
	Addr, PeerAddr, HTTPAddr string
	// PeerAdvertise, if set, is where others dial this node: a proxy, say.
	PeerAdvertise string
	Join          []string
	// Zone, if set, is the node's failure domain.
	Zone string
	// CPUs, if set, pins the process. It is a list as taskset takes it: "0-3".
	CPUs string
	// share is how many cores the process should count on if it is not pinned.
	share int
	// Flags and Env are added to the command line and the environment.
	Flags, Env []string
	// Command, if set, makes it a process of another subcommand, with these arguments alone.
	Command []string

	ports Reservation

	mu      sync.Mutex
	process *process
}

type process struct {
	*os.Process
	exited chan struct{}
	err    error // set before exited is closed
}

// Start starts or restarts the process, without waiting for it to listen.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process.running() {
		return fmt.Errorf("%s is already running", n.Name)
	}
	if err := os.MkdirAll(filepath.Dir(n.LogFile), 0o700); err != nil {
		return err
	}
	log, err := os.OpenFile(n.LogFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	line := n.CommandLine()
	cmd := exec.Command(line[0], line[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.Env = log, log, slices.Concat(n.shareSetting(), environment(), n.Env)
	n.process, err = spawn(cmd)
	return err
}

// CommandLine is what Start runs.
func (n *Node) CommandLine() []string {
	if n.Command != nil {
		return append([]string{n.Binary}, n.Command...)
	}
	var line []string
	if n.CPUs != "" {
		line = append(line, "taskset", "-c", n.CPUs)
	}
	line = append(line, n.Binary, "serve", "--dir", n.Dir, "--name", n.Name,
		"--listen", n.Addr, "--peer-listen", n.PeerAddr, "--join", strings.Join(n.Join, ","))
	if n.HTTPAddr != "" {
		line = append(line, "--http", n.HTTPAddr)
	}
	if n.Zone != "" {
		line = append(line, "--zone", n.Zone)
	}
	if n.PeerAdvertise != "" {
		line = append(line, "--peer-advertise", n.PeerAdvertise)
	}
	return append(line, n.Flags...)
}

// Share is how many of a machine's cores fall to each node, if clients get a third.
func Share(cores, nodes int) int { return cores * 2 / 3 / nodes }

// shareSetting keeps each node from starting threads as if it had the whole machine.
// It comes first in the environment, so that a user's own setting overrides it.
func (n *Node) shareSetting() []string {
	if n.CPUs != "" || n.share == 0 {
		return nil
	}
	return []string{fmt.Sprint("GOMAXPROCS=", n.share)}
}

// environment leaves out REGRID_ variables: they were meant for the parent, and
// one such as REGRID_ADVERTISE would give all its nodes the same address.
func environment() []string {
	return slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "REGRID_") })
}

// spawn keeps the starting thread for as long as the child lives, because Linux
// sends Pdeathsig when that thread ends, not when the process does.
func spawn(cmd *exec.Cmd) (*process, error) {
	cmd.SysProcAttr = childAttributes()
	p, started := &process{exited: make(chan struct{})}, make(chan error)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(p.exited)
		p.err = cmd.Start()
		p.Process = cmd.Process
		started <- p.err
		if p.err == nil {
			p.err = cmd.Wait()
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

func (p *process) running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (n *Node) current() *process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process
}

// Running reports whether the process exists. A paused one does.
func (n *Node) Running() bool { return n.current().running() }

// Pid is zero unless the process is running.
func (n *Node) Pid() int {
	if p := n.current(); p.running() {
		return p.Pid
	}
	return 0
}

// Wait waits for the process to end, and returns nil if it exited with 0.
func (n *Node) Wait() error {
	p := n.current()
	if p == nil {
		return nil
	}
	<-p.exited
	return p.err
}

// signal does nothing to a process that has ended.
func (n *Node) signal(sig syscall.Signal) {
	if p := n.current(); p != nil {
		_ = p.Signal(sig)
	}
}

// Pause freezes the process.
func (n *Node) Pause() { n.signal(syscall.SIGSTOP) }

// Resume wakes a paused process.
func (n *Node) Resume() { n.signal(syscall.SIGCONT) }

// Kill is kill -9. It returns once the process is gone.
func (n *Node) Kill() {
	n.signal(syscall.SIGKILL)
	_ = n.Wait()
}

// Stop asks for a clean shutdown, and kills a process that takes too long.
func (n *Node) Stop() error {
	if !n.Running() {
		return nil
	}
	n.signal(syscall.SIGTERM)
	n.Resume()
	defer time.AfterFunc(stopGrace, n.Kill).Stop()
	if err := n.Wait(); err != nil {
		return fmt.Errorf("%s: %w", n.Name, err)
	}
	return nil
}

// WaitListening returns once the client port takes connections, or with the end
// of the log if the process exits first.
func (n *Node) WaitListening(ctx context.Context) error {
	for n.Running() {
		if conn, err := new(net.Dialer).DialContext(ctx, "tcp", n.Addr); err == nil {
			return conn.Close()
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s is not listening on %s: %w", n.Name, n.Addr, ctx.Err())
		case <-time.After(pollInterval):
		}
	}
	return errors.Join(fmt.Errorf("%s exited: %s", n.Name, n.LogTail(3)), n.Wait())
}

// LogTail returns the last lines of the log.
func (n *Node) LogTail(lines int) string {
	text, _ := os.ReadFile(n.LogFile)
	all := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}
