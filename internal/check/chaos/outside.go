//go:build linux

package chaos

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/check/chaos/load"
	"github.com/regrid/regrid/internal/server/cluster/admin"
	"github.com/regrid/regrid/internal/server/cluster/status"
)

const noteInterval = 10 * time.Millisecond

// note is what someone else says of a fault that they have put on the cluster.
type note struct {
	Fault string `json:"fault"`
	// Until is a Unix time, on this machine's clock, at which the fault is still in
	// force. A note that is read late therefore claims less, and never more.
	Until float64 `json:"until"`
	// These are client addresses; see load.Endpoint.
	Victims []string `json:"victims"`
	Frozen  []string `json:"frozen"`
	CutOff  []string `json:"cutOff"`
	// End says that the faults are over.
	End bool `json:"end"`
}

// watch stands in for the nemesis on a cluster that is someone else's.
func (r *run) watch(ctx context.Context) error {
	r.load.Enter("no fault")
	if r.FaultNotes != "" {
		if err := r.followNotes(ctx); err != nil {
			return err
		}
		r.load.Enter("last healing")
	}
	for !r.over(ctx) {
		time.Sleep(statusInterval)
	}
	return r.awaitOutsideHealth(ctx)
}

// followNotes reads the notes as they are appended, up to the last one or a breach.
func (r *run) followNotes(ctx context.Context) error {
	file, err := os.Open(r.FaultNotes)
	if err != nil {
		return err
	}
	defer file.Close()
	var line string
	for lines := bufio.NewReader(file); ctx.Err() == nil && r.load.Totals().Breached == 0; {
		more, err := lines.ReadString('\n')
		line += more
		if errors.Is(err, io.EOF) {
			time.Sleep(noteInterval)
			continue
		}
		var n note
		decoder := json.NewDecoder(strings.NewReader(line))
		decoder.DisallowUnknownFields()
		if err = errors.Join(err, decoder.Decode(&n)); err == nil && !n.End {
			err = r.heed(&n)
		}
		if err != nil {
			return fmt.Errorf("the note %q: %w", line, err)
		}
		line = ""
		if n.End {
			break
		}
	}
	return nil
}

func (r *run) heed(n *note) error {
	until := r.load.Now() + time.Until(time.UnixMicro(int64(n.Until*1e6)))
	if n.Fault == "" || until < 0 {
		return errors.New(`it needs a "fault", and an "until" after the start of the run`)
	}
	r.logf("%s %s until %.3fs", n.Fault, strings.Join(n.Victims, " "), until.Seconds())
	r.count(n.Fault)
	r.load.Enter(n.Fault)
	return errors.Join(
		r.cast(n.Victims, until, func(e *load.Endpoint) *load.Spell { return &e.Faulty }),
		r.cast(n.Frozen, until, func(e *load.Endpoint) *load.Spell { return &e.Frozen }),
		r.cast(n.CutOff, until, func(e *load.Endpoint) *load.Spell { return &e.CutOff }),
	)
}

func (r *run) cast(addrs []string, until time.Duration, spell func(*load.Endpoint) *load.Spell) error {
	for _, addr := range addrs {
		e := r.load.Find(addr)
		if e == nil {
			return fmt.Errorf("%s is not in --addr", addr)
		}
		r.load.Until(spell(e), until)
	}
	return nil
}

// awaitOutsideHealth waits until `regrid status` would be content.
func (r *run) awaitOutsideHealth(ctx context.Context) error {
	if r.load.Totals().Breached > 0 {
		return nil // The faults may not be over.
	}
	ctx, cancel := context.WithTimeout(ctx, 2*healLimit)
	defer cancel()
	operator := admin.Client{Target: r.Load.Target}
	st, err := operator.Await(ctx, func(st *status.Status) bool { return st.Healthy })
	if err != nil && st != nil {
		return fmt.Errorf("the cluster was not healthy at the end: %+v", st.Problems)
	}
	return err
}
