//go:build linux

package chaos

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/regrid/regrid/internal/check/chaos/load"
)

// afterwards marks the phase that runs from the end of a fault until the cluster
// is healthy.
const afterwards = ", after"

// Report is the outcome of a run.
type Report struct {
	load.Totals
	Seed    uint64
	Elapsed time.Duration
	// Injected counts the faults by kind.
	Injected map[string]int
	// Faultless is set if no faults were asked for.
	Faultless bool
	// Episodes are keyed by the name of their phase.
	Episodes map[string]*Episodes
	// LateUnstarved counts the late commands during which neither the load nor a node was short of CPU.
	LateUnstarved int64
	// ClientDatagrams is the least that Go clients have sent, without their probes. It is zero for someone else's cluster.
	ClientDatagrams int64
	// Failure says why the run was cut short or the cluster did not recover.
	Failure string `json:",omitempty"`
}

// Episodes sums up the episodes of one kind.
type Episodes struct {
	Count int
	// Takeovers counts slots; Repairs, the registers that they found split; TakenBack, those that held part of a torn transaction.
	Takeovers, Repairs, TakenBack int64
	// SlowestHealing is the longest time from the end of a fault until all members
	// of all slots were trusted and caught up.
	SlowestHealing time.Duration
	// PeakMemory is the most bytes that a node then running had ever had resident.
	PeakMemory int64
}

func (e *Episodes) add(healing time.Duration, risen counts) {
	e.Count++
	e.Takeovers += risen.takeovers
	e.Repairs += risen.repairs
	e.TakenBack += risen.takenBack
	e.PeakMemory = max(e.PeakMemory, risen.peakMemory)
	e.SlowestHealing = max(e.SlowestHealing, healing)
}

func (r *run) report(failure error) *Report {
	report := &Report{Totals: r.load.Totals(), Seed: r.Load.Seed, Elapsed: r.load.Now(), Injected: r.injected, Episodes: r.episodes}
	report.Faultless, report.LateUnstarved = r.faultless(), r.load.LateUnstarved()
	if r.grid != nil {
		report.ClientDatagrams = max(r.grid.shortDatagrams.Load()-report.ShortDatagrams, 0)
	}
	if failure != nil {
		report.Failure = failure.Error()
	}
	return report
}

// Err is nil if every answer was found right under the faults that were asked for,
// and the cluster recovered. Slow answers are left to LateErr.
func (r *Report) Err() error {
	switch {
	case r.Breached > 0:
		return fmt.Errorf("%d breaches with seed %d", r.Breached, r.Seed)
	case r.Failure != "":
		return fmt.Errorf("the run with seed %d did not finish", r.Seed)
	case r.Checked == 0:
		return errors.New("nothing was checked")
	case r.Undecided > 0:
		return fmt.Errorf("the checker reached no verdict on %d commands with seed %d", r.Undecided, r.Seed)
	case len(r.Injected) == 0 && !r.Faultless:
		return errors.New("no fault was injected")
	}
	return nil
}

// LateErr is nil unless a command was late though the machine was not starved. That is
// a measurement, so the project's own tests do not go by it.
func (r *Report) LateErr() error {
	if r.LateUnstarved > 0 {
		return fmt.Errorf("%d commands took over a second with seed %d, with no lack of CPU", r.LateUnstarved, r.Seed)
	}
	return nil
}

// Render writes the report for people.
func (r *Report) Render(w io.Writer) {
	r.renderPhases(w)
	faults, late := 0, int64(0)
	for _, count := range r.Injected {
		faults += count
	}
	for _, p := range r.Phases {
		late += p.Late
	}
	fmt.Fprintf(w, "\nseed %d: %d faults in %v; %d commands checked, %d undecided; %d registers read back, %d unreadable\n",
		r.Seed, faults, r.Elapsed.Round(time.Second), r.Checked, r.Undecided, r.ReadBack, r.Unread)
	fmt.Fprintf(w, "%d scripts, transactions and Redis spellings; %d deletes of many keys; %d commands at cut-off nodes; %d scans and %d exports checked, %d gave up\n",
		r.Spelled, r.Sweeps, r.WhileCutOff, r.Scans, r.Exports, r.Unlisted)
	fmt.Fprintf(w, "%d transfers between keys, %d writes to collections, %d commands on waiting lines and %d reads at a waking owner were checked\n",
		r.Transfers, r.Collected, r.Ushered, r.Ambushed)
	fmt.Fprintf(w, "%d writes beside leases, %d messages to subscribers, %d commands of a limited user, %d at a limit on memory and %d reads of restored keys were checked\n",
		r.Guarded, r.Followed, r.Policed, r.WhileFull, r.Compared)
	fmt.Fprintf(w, "%d messages of channels, %d elements of blocking pops and %d audits of budgets were checked\n", r.Heard, r.Taken, r.Audited)
	fmt.Fprintf(w, "%d attempts were answered by datagram; Go clients sent %d datagrams, had %d results, and called %d writes not applied\n",
		r.Datagrams, r.ClientDatagrams, r.ClientCalls, r.NotApplied)
	fmt.Fprintf(w, "%d writes got their ids from the agent\n", r.AgentWrites)
	fmt.Fprintf(w, "late (over 1 s from a running node): %d, of which %d with no lack of CPU\nbreaches: %d\n", late, r.LateUnstarved, r.Breached)
	for _, breach := range r.Breaches {
		fmt.Fprintf(w, "\n%s\n", breach)
	}
	if r.Failure != "" {
		fmt.Fprintf(w, "\nfailure: %s\n", r.Failure)
	}
}

func (r *Report) renderPhases(w io.Writer) {
	phases := slices.Clone(r.Phases)
	if len(r.Episodes) > 0 {
		slices.SortFunc(phases, func(a, b load.PhaseReport) int { return strings.Compare(a.Name, b.Name) })
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nphase\tcommands\tp50 ms\tp99 ms\tlongest ms\terrors\tunridden (old ids)\tat victims\tlate\tslow refusals (just started)\ttimes\ttakeovers\trepairs\ttaken back\twhole in ms\tpeak MiB")
	for _, p := range phases {
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%.1f\t%.0f\t%d\t%d (%d)\t%d\t%d\t%d (%d)", p.Name, p.Commands,
			millis(p.P50), millis(p.P99), millis(p.Longest), p.Errors, p.Unridden, p.OldIDs, p.VictimErrors, p.Late, p.SlowRefusals, p.JustStarted)
		if e := r.Episodes[p.Name]; e != nil {
			fmt.Fprintf(table, "\t%d\t%d\t%d\t%d\t%.0f\t%d\n", e.Count, e.Takeovers, e.Repairs, e.TakenBack, millis(e.SlowestHealing), e.PeakMemory>>20)
		} else {
			fmt.Fprintln(table, "\t\t\t\t\t\t")
		}
	}
	_ = table.Flush() // Nothing is left to do about a report that cannot be printed.
}

func millis(d time.Duration) float64 { return d.Seconds() * 1000 }
