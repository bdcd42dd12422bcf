//go:build linux

package drive

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"github.com/regrid/regrid/internal/check/bench/work"
)

const (
	// sharedFD is where a worker finds the shared memory.
	sharedFD = 3
	// reportQueue is how many reports may wait before the loop does.
	reportQueue = 256
)

type hello struct {
	Config Config
	Worker int
}

// Report is a message from a worker: a finished second, or the end of a phase.
type Report struct {
	Second *Second
	// At the end of a phase, Conns is the number open, and DialError the last
	// reason that one could not be opened.
	Conns     int
	DialError string
}

// Process is a running worker, as the coordinator sees it.
type Process struct {
	cmd     *exec.Cmd
	orders  *gob.Encoder
	reports *gob.Decoder
}

// Start runs worker number index by a command line that leads to Main.
func Start(argv []string, cfg Config, index int, shared *Shared) (*Process, error) {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.ExtraFiles, cmd.Stderr = []*os.File{shared.file}, os.Stderr
	// In a group of its own it does not see Ctrl-C, which the coordinator handles.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, fmt.Errorf("starting a worker: %w", err)
	}
	p := &Process{cmd: cmd, orders: gob.NewEncoder(in), reports: gob.NewDecoder(out)}
	if err := p.orders.Encode(hello{cfg, index}); err != nil {
		p.Stop()
		return nil, fmt.Errorf("starting a worker: %w", err)
	}
	return p, nil
}

// Order starts a phase. The last one must have ended.
func (p *Process) Order(phase Phase) error { return p.orders.Encode(phase) }

// Next waits for the worker's next report.
func (p *Process) Next() (r Report, err error) {
	if err = p.reports.Decode(&r); err != nil {
		err = fmt.Errorf("a worker stopped: %w", err)
	}
	return r, err
}

// PID returns the worker's process id.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Stop ends the worker, which has nothing to save.
func (p *Process) Stop() {
	_ = p.cmd.Process.Kill()
	_ = p.cmd.Wait()
}

// Main is the whole life of a worker process. It returns when standard input ends.
func Main() error {
	orders := gob.NewDecoder(os.Stdin)
	var h hello
	if err := orders.Decode(&h); err != nil {
		return fmt.Errorf("a worker must be started by regrid bench: %w", err)
	}
	plan, err := work.NewPlan(h.Config.Work)
	if err != nil {
		return err
	}
	shared, err := mapShared(os.NewFile(sharedFD, "shared memory"), plan)
	if err != nil {
		return err
	}
	// The loop keeps one thread; dialling and reporting must not wait for it.
	runtime.GOMAXPROCS(max(h.Config.Threads, 2))
	phases, reports, failed := make(chan Phase), make(chan Report, reportQueue), make(chan error, 2)
	l, err := newLoop(h.Config, h.Worker, plan, shared, reports)
	if err != nil {
		return err
	}
	go func() { failed <- readOrders(orders, phases) }()
	go func() { failed <- writeReports(gob.NewEncoder(os.Stdout), reports) }()
	go l.run(phases)
	if err := <-failed; !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func readOrders(orders *gob.Decoder, phases chan<- Phase) error {
	for {
		var p Phase
		if err := orders.Decode(&p); err != nil {
			return err
		}
		phases <- p
	}
}

func writeReports(out *gob.Encoder, reports <-chan Report) error {
	for {
		if err := out.Encode(<-reports); err != nil {
			return err
		}
	}
}
