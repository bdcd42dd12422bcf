package load

import (
	"encoding/json"
	"fmt"
	"io"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/keyslot"
)

const (
	// answerLimit is the promised time for any reply.
	answerLimit = time.Second
	// A node refuses at once when it has had no majority for half a second. Both
	// figures leave room for a busy machine.
	cutOffNotice, atOnce = 800 * time.Millisecond, 200 * time.Millisecond
	// longWait is more than any failover should take.
	longWait = 300 * time.Millisecond
	// maxBreaches bounds the breaches that are kept; all are counted.
	maxBreaches = 20
)

// trouble is a reason to log a command. Each is sampled apart, or the errors of an
// outage would crowd out its few late replies.
type trouble uint8

const (
	errorOrWait trouble = iota
	unridden
	slowRefusal
	late
)

var troubleNames = [...]string{errorOrWait: "", unridden: "unridden ", slowRefusal: "slow refusal ", late: "late "}

// Tally sums up what the clients saw.
type Tally struct {
	// Spoiled covers the faults that may hold a datagram back.
	Spoiled Spell

	evidenceDir string
	saved       atomic.Int32
	// troubles takes a sample of the errors and long waits of each stretch.
	troubles io.Writer
	sampled  [len(troubleNames)]atomic.Int32
	phase    atomic.Pointer[Phase]

	sent, checked, undecided, unread, registers                     atomic.Int64
	scans, exports, sweeps, unlisted, spelled, whileCutOff          atomic.Int64
	transfers, collected, ushered, ambushed                         atomic.Int64
	heard, taken, audited                                           atomic.Int64
	guarded, followed, policed, whileFull, compared                 atomic.Int64
	datagrams, shortDatagrams, clientCalls, notApplied, agentWrites atomic.Int64

	mu       sync.Mutex
	phases   []*Phase
	breaches []string
	breached int
	lateness
}

// Phase gathers the commands that were answered under one condition, such as a kind
// of fault.
type Phase struct {
	name string

	mu    sync.Mutex
	waits *hdrhistogram.Histogram // in microseconds
	PhaseCounts
}

// PhaseCounts are a phase's commands that went wrong without being wrong.
type PhaseCounts struct {
	// Errors counts CLUSTERDOWN, TRYAGAIN and UNKNOWN from sound nodes, and
	// VictimErrors those from nodes at fault.
	Errors, VictimErrors int64
	// Unridden counts the Errors that a failover should not cause: those of reads
	// and of writes with ids that had their connection to themselves.
	Unridden int64
	// OldIDs counts the Unridden whose id was dated before the retry window, by a
	// slow clock. Without a failover those may get an error too: IDEXPIRED.
	OldIDs int64
	// Late counts commands that a running node took over a second to answer.
	Late int64
	// SlowRefusals counts commands that a node held though it had long been cut off.
	SlowRefusals int64
	// JustStarted counts the SlowRefusals of a process that had not run for that long when it answered.
	JustStarted int64
}

// PhaseReport is a phase's figures. Waits are those through nodes that were not
// themselves at fault.
type PhaseReport struct {
	PhaseCounts
	Name              string
	Commands          int64
	P50, P99, Longest time.Duration
}

// Totals are the figures of a whole run.
type Totals struct {
	// Sent counts commands. Checked counts those whose segment has passed, and
	// Undecided those for which the search timed out.
	Sent, Checked, Undecided int64
	// ReadBack counts registers that were read at the end; Unread, those that
	// could not be.
	ReadBack, Unread int64
	// Spelled counts the scripts, transactions and Redis spellings among Sent, and
	// WhileCutOff the commands that a node had to refuse.
	Spelled, WhileCutOff int64
	// Scans and Exports count those that were checked; Unlisted, those that gave up.
	Scans, Exports, Unlisted int64
	// Sweeps counts the deletes of many keys that were checked.
	Sweeps int64
	// These count the checked transfers between keys, writes to collections, commands on waiting lines, and reads by Ambush.
	Transfers, Collected, Ushered, Ambushed int64
	// These count the checked writes beside leases, messages to subscribers, commands of the limited user, commands by Fill, and reads by Restore.
	Guarded, Followed, Policed, WhileFull, Compared int64
	// Heard counts the messages of channels, Taken the elements of blocking pops, and Audited the comparisons of a budget and its trail.
	Heard, Taken, Audited int64
	// Datagrams counts the attempts of the callers' own that were answered so. ClientCalls counts the Go clients'
	// results, and NotApplied the writes of which they said that.
	Datagrams, ClientCalls, NotApplied int64
	// AgentWrites counts the results of writes that left their ids to the agent.
	AgentWrites int64
	// ShortDatagrams counts the packets of the callers' own for which IsNoProbe.
	ShortDatagrams int64

	Breached int
	Breaches []string
	Phases   []PhaseReport
}

func newTally(config Config) *Tally {
	t := &Tally{evidenceDir: config.EvidenceDir, troubles: config.Troubles}
	t.late = map[stretch]int64{}
	t.Enter("start")
	return t
}

// Enter counts the commands that are answered from now on under that name.
func (t *Tally) Enter(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.IndexFunc(t.phases, func(p *Phase) bool { return p.name == name })
	if i < 0 {
		i = len(t.phases)
		t.phases = append(t.phases, &Phase{name: name, waits: hdrhistogram.New(1, time.Hour.Microseconds(), 2)})
	}
	if t.phase.Swap(t.phases[i]) != t.phases[i] {
		for i := range t.sampled {
			t.sampled[i].Store(0)
		}
	}
}

func (t *Tally) observe(e *Endpoint, c *call, outcome history.Outcome, problem []byte, now time.Duration) {
	t.sent.Add(1)
	if c.spelling != nil {
		t.spelled.Add(1)
	}
	cutOff := e.mustRefuse(c.Call, now)
	if cutOff {
		t.whileCutOff.Add(1)
	}
	if cutOff && (outcome == history.OK || outcome == history.NotApplied) {
		t.Breach(fmt.Sprintf("node %d was cut off from the majority, yet gave a result for a %s of %s from %v to %v", e.number, c.Kind, c.key, c.Call, now))
	}
	p, wait := t.phase.Load(), now-c.Call
	timed := c.watch == 0 && !e.Frozen.touches(c.Call) && (!c.byDatagram || !t.Spoiled.touches(c.Call))
	if timed && wait > answerLimit {
		t.noteLate(c.Call, now)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	failed := (outcome == history.Refused || outcome == history.Unknown) && c.dated < c.Call+fastClock
	victim := e.Faulty.touches(c.Call)
	if failed && victim {
		p.VictimErrors++
	} else if failed {
		p.Errors++
		if c.unpipelined && (c.ID != 0 || c.Kind == history.Get) {
			p.Unridden++
			if c.ID != 0 && c.Call-c.dated > e.load.config.RetryWindow {
				p.OldIDs++
			} else {
				t.sample(unridden, e, c, problem, wait)
			}
		}
	}
	if !victim && (failed || wait > longWait) {
		t.sample(errorOrWait, e, c, problem, wait)
	}
	if !timed {
		return
	}
	if wait > answerLimit {
		p.Late++
		t.sample(late, e, c, problem, wait)
	}
	if wait > atOnce && e.CutOff.covers(c.Call-cutOffNotice, now) {
		p.SlowRefusals++
		if e.wasDown(now-cutOffNotice, c.Call) {
			p.JustStarted++
		} else {
			t.sample(slowRefusal, e, c, problem, wait)
		}
	}
	if !victim {
		_ = p.waits.RecordValue(wait.Microseconds()) // Clients hang up long before the hour.
	}
}

// sample logs the first troubles of a stretch, and ever fewer of the later ones.
func (t *Tally) sample(why trouble, e *Endpoint, c *call, problem []byte, wait time.Duration) {
	if n := t.sampled[why].Add(1); n <= 16 || n%(1<<(bits.Len32(uint32(n))-4)) == 0 {
		t.trouble("%9.3fs %s: %s#%d n%d (at fault: %t) %s %s (slot %d) id %q: after %v %s\n", c.Call.Seconds(), t.phase.Load().name, troubleNames[why], n,
			e.number, e.Faulty.touches(c.Call), c.Kind, c.key, keyslot.Of([]byte(c.key)), c.id, wait.Round(time.Millisecond), problem)
	}
}

func (t *Tally) trouble(format string, args ...any) {
	if t.troubles != nil {
		fmt.Fprintf(t.troubles, format, args...)
	}
}

// Breach records a broken promise.
func (t *Tally) Breach(text string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.breached++
	if len(t.breaches) < maxBreaches {
		t.breaches = append(t.breaches, text)
	}
}

// saveEvidence records a breach with its segment.
func (t *Tally) saveEvidence(segment *history.Segment, breach error) {
	t.Breach(fmt.Sprintf("%s: %v\n\tevidence: %s", segment.Key, breach, t.writeSegment("breach-", segment)))
}

// writeSegment saves a segment as JSON, and says where.
func (t *Tally) writeSegment(prefix string, segment *history.Segment) string {
	if t.saved.Add(1) > maxBreaches {
		return "not saved"
	}
	path := filepath.Join(t.evidenceDir, prefix+segment.Key+".json")
	data, err := json.Marshal(segment)
	if err == nil {
		err = os.WriteFile(path, data, 0o600)
	}
	if err != nil {
		return "not saved: " + err.Error()
	}
	return path
}

// readBack counts a register that passed its last check.
func (l *Load) readBack(r *register) {
	l.registers.Add(1)
	if state := r.carry.State; state.Expiry != 0 {
		l.Breach(fmt.Sprintf("%s should have expired soon after %v, but is there at %v: %+v", r.key, state.Expiry, l.Now(), state))
	}
}

// Totals returns the figures so far.
func (t *Tally) Totals() Totals {
	t.mu.Lock()
	defer t.mu.Unlock()
	totals := Totals{
		Sent: t.sent.Load(), Checked: t.checked.Load(), Undecided: t.undecided.Load(),
		ReadBack: t.registers.Load(), Unread: t.unread.Load(),
		Spelled: t.spelled.Load(), WhileCutOff: t.whileCutOff.Load(),
		Scans: t.scans.Load(), Exports: t.exports.Load(), Unlisted: t.unlisted.Load(), Sweeps: t.sweeps.Load(),
		Transfers: t.transfers.Load(), Collected: t.collected.Load(), Ushered: t.ushered.Load(), Ambushed: t.ambushed.Load(),
		Heard: t.heard.Load(), Taken: t.taken.Load(), Audited: t.audited.Load(),
		Guarded: t.guarded.Load(), Followed: t.followed.Load(), Policed: t.policed.Load(), WhileFull: t.whileFull.Load(), Compared: t.compared.Load(),
		Datagrams: t.datagrams.Load(), ShortDatagrams: t.shortDatagrams.Load(), ClientCalls: t.clientCalls.Load(), NotApplied: t.notApplied.Load(),
		AgentWrites: t.agentWrites.Load(),
		Breached:    t.breached, Breaches: slices.Clone(t.breaches),
	}
	for _, p := range t.phases {
		totals.Phases = append(totals.Phases, p.report())
	}
	return totals
}

func (p *Phase) report() PhaseReport {
	p.mu.Lock()
	defer p.mu.Unlock()
	at := func(percent float64) time.Duration {
		return time.Duration(p.waits.ValueAtQuantile(percent)) * time.Microsecond
	}
	return PhaseReport{p.PhaseCounts, p.name, p.waits.TotalCount(), at(50), at(99), at(100)}
}
