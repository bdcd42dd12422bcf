//go:build linux

package bench

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/check/bench/drive"
	"github.com/regrid/regrid/internal/check/bench/work"
)

// Result is what a run measured. It is also the JSON that --json prints.
type Result struct {
	System       string       `json:"system"`
	Workload     work.Options `json:"workload"`
	Nodes        int          `json:"nodes"`
	CoresPerNode int          `json:"cores_per_node,omitempty"`
	// Transport is udp or tcp. It is empty if Go clients have chosen their own.
	Transport string  `json:"transport,omitempty"`
	Simulated int     `json:"clients"`
	Conns     int     `json:"conns"`
	Pipeline  int     `json:"pipeline"`
	Route     string  `json:"route"`
	IDs       string  `json:"ids"`
	TLS       bool    `json:"tls"`
	Workers   int     `json:"workers"`
	Parts     int     `json:"parts,omitempty"`
	QuickAcks bool    `json:"quick_acks,omitempty"`
	Clients   int     `json:"go_clients,omitempty"`
	Batch     int     `json:"batch,omitempty"`
	Steps     []*Step `json:"steps"`
	// HighestRate is the best rate of a search whose p99 was within SearchLimit.
	HighestRate float64 `json:"highest_rate,omitempty"`
	SearchLimit Millis  `json:"search_limit_ms,omitempty"`
	// Checked counts the right answers of all stages, and Wrong the others.
	Checked  int64    `json:"checked"`
	Wrong    int64    `json:"wrong"`
	Examples []string `json:"wrong_examples,omitempty"`
	// ReadBack counts the registers found right at the end; Unread got no answer.
	ReadBack int64 `json:"read_back"`
	Unread   int64 `json:"unread"`
	// UnreadAfter has the errors that reading back met, if any register is unread.
	UnreadAfter string `json:"unread_after,omitempty"`
}

// Step is the load at one rate. Its sums leave the warm-up out; Series, Servers
// and Counters take it in.
type Step struct {
	Offered float64 `json:"offered,omitempty"`
	// Burst is the factor by which the rate rose at times.
	Burst   float64 `json:"burst,omitempty"`
	Callers int     `json:"callers,omitempty"`
	Warmup  int     `json:"warmup_s"`
	Seconds int     `json:"seconds"`
	// Rate is the operations a second that were answered during the measured time.
	Rate    float64 `json:"rate"`
	All     Waits   `json:"all"`
	Classes []Waits `json:"classes"`
	Worst   Worst   `json:"worst"`
	// Detours counts the operations that went round a busy owner.
	Detours int64 `json:"detours,omitempty"`
	// By udp, FellBack counts the commands that went by TCP, Resent the packets that were repeated for want
	// of a reply or of room for it, and Restamped those repeated for want of a node's stamp.
	FellBack  int64 `json:"fell_back"`
	Resent    int64 `json:"resent"`
	Restamped int64 `json:"restamped"`
	// Probes counts the packets that asked whether a node was back.
	Probes int64 `json:"probes"`
	// Refreshes counts the times that a client fetched the routes.
	Refreshes int64 `json:"refreshes"`
	// Sides are the slots of --apart, and the rest.
	Sides []Waits `json:"sides,omitempty"`
	// Small is all classes but those of large values, if there are both.
	Small *Waits `json:"small,omitempty"`
	// With impatient clients, these time error replies and results that came too late, from when each command was sent.
	Refusals Waits     `json:"refusals,omitzero"`
	Unwanted Waits     `json:"unwanted,omitzero"`
	Overload *Overload `json:"overload,omitempty"`
	Host     Host      `json:"host"`
	// Lag is the generator's own delay, which the waits include.
	Lag        Waits             `json:"lag"`
	Errors     map[string]int64  `json:"errors,omitempty"`
	ErrorTexts map[string]string `json:"error_texts,omitempty"`
	Series     []Point           `json:"series"`
	Events     []Event           `json:"events,omitempty"`

	Servers        []Usage `json:"servers,omitempty"`
	ServerCPU      float64 `json:"server_cpu_us_per_op,omitempty"`
	GeneratorCores float64 `json:"generator_cores"`
	GeneratorCPU   float64 `json:"generator_cpu_us_per_op"`
	PeakRSS        float64 `json:"peak_rss_mb,omitempty"`
	// DiskBytes and PeerBytes are those of all nodes together, for each write that was answered.
	DiskBytes     float64            `json:"disk_bytes_per_write,omitempty"`
	PeerBytes     float64            `json:"peer_bytes_per_write,omitempty"`
	LoopbackBytes float64            `json:"loopback_bytes_per_op"`
	Counters      map[string]float64 `json:"counters,omitempty"`
	Stretches     []Stretch          `json:"stretches,omitempty"`
	// Shards is how many engines a node had at the end.
	Shards int `json:"shards,omitempty"`
}

// Waits describes how long some operations took, from when each was due.
type Waits struct {
	Class  string `json:"class,omitempty"`
	Ops    int64  `json:"ops"`
	Failed int64  `json:"failed"`
	P50    Millis `json:"p50_ms"`
	P99    Millis `json:"p99_ms"`
	P999   Millis `json:"p999_ms"`
	Max    Millis `json:"max_ms"`
}

func (w Waits) empty() bool { return w.Ops+w.Failed == 0 }

// Point is the operations that were due in one second. Completed counts those
// answered during it instead.
type Point struct {
	Second    int   `json:"second"`
	Completed int64 `json:"completed"`
	Waits
	// ClassP99 has the classes that had operations.
	ClassP99 map[string]Millis `json:"class_p99_ms"`
	Sides    []Waits           `json:"sides,omitempty"`
	LagP99   Millis            `json:"lag_p99_ms"`
	Errors   map[string]int64  `json:"errors,omitempty"`
	Wrong    int64             `json:"wrong,omitempty"`
}

// Event is something done to a node, in seconds from the start of the warm-up.
type Event struct {
	At   float64 `json:"at_s"`
	Node string  `json:"node"`
	// Zone is set if the nodes are all of one.
	Zone string `json:"zone,omitempty"`
	What string `json:"what"`
}

// Usage is a server's use of the machine in each second.
type Usage struct {
	Name  string    `json:"name"`
	Cores []float64 `json:"cores"`
	RSS   []float64 `json:"rss_mb"`
	Disk  []float64 `json:"disk_mb"`
}

// Millis is a wait in milliseconds. An infinite one is "inf" in JSON, since a
// null would compare as fast.
type Millis float64

const infinite = `"inf"`

func millis(d time.Duration) Millis { return Millis(d) / Millis(time.Millisecond) }

func (m Millis) within(limit time.Duration) bool { return m <= millis(limit) }

func (m Millis) String() string {
	if math.IsInf(float64(m), 1) {
		return "inf"
	}
	return strconv.FormatFloat(float64(m), 'f', 2, 64)
}

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 1) {
		return []byte(infinite), nil
	}
	return strconv.AppendFloat(nil, float64(m), 'f', -1, 64), nil
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Millis) UnmarshalJSON(text []byte) error {
	if string(text) == infinite {
		text = []byte("inf")
	}
	value, err := strconv.ParseFloat(string(text), 64)
	*m = Millis(value)
	return err
}

func round(x float64) float64 { return math.Round(x*100) / 100 }

func newWaits(class string, t *drive.Tally) Waits {
	at := func(p float64) Millis {
		if wait, finite := t.Percentile(p); finite {
			return millis(wait)
		}
		return Millis(math.Inf(1))
	}
	return Waits{Class: class, Ops: t.Answered(), Failed: t.Failed, P50: at(50), P99: at(99), P999: at(99.9), Max: at(100)}
}

func newSides(s *drive.Second) []Waits {
	if s.Apart.Answered()+s.Apart.Failed+s.Rest.Answered()+s.Rest.Failed == 0 {
		return nil
	}
	return []Waits{newWaits("apart", &s.Apart), newWaits("the rest", &s.Rest)}
}

func newPoint(s *drive.Second, classes []string) Point {
	p99s := map[string]Millis{}
	for i, name := range classes {
		if w := newWaits(name, &s.Classes[i]); !w.empty() {
			p99s[name] = w.P99
		}
	}
	return Point{
		Second: s.Index, Completed: s.Completed, Waits: newWaits("", s.All()), ClassP99: p99s, Sides: newSides(s),
		LagP99: newWaits("", &s.Lag).P99, Errors: s.Errors, Wrong: s.Wrong,
	}
}

func (s *Step) summarise(classes []string, measured *drive.Second) {
	s.All, s.Sides, s.Lag = newWaits("all", measured.All()), newSides(measured), newWaits("", &measured.Lag)
	s.Rate, s.Errors, s.ErrorTexts = round(float64(measured.Completed)/float64(s.Seconds)), measured.Errors, measured.Texts
	s.Detours, s.Refreshes = measured.Detours, measured.Refreshes
	s.Probes = measured.Probes
	s.FellBack, s.Resent, s.Restamped = measured.FellBack, measured.Resent, measured.Restamped
	s.Refusals, s.Unwanted = newWaits("", &measured.Refusals), newWaits("", &measured.Unwanted)
	var small drive.Tally
	for i, name := range classes {
		if !strings.HasPrefix(name, work.LargeGroup) {
			small.Merge(&measured.Classes[i])
		}
		if w := newWaits(name, &measured.Classes[i]); !w.empty() {
			s.Classes = append(s.Classes, w)
		}
	}
	if small.Answered() < s.All.Ops {
		s.Small = new(newWaits("all but large", &small))
	}
}

func (r *Result) count(total *drive.Second) {
	r.Checked += total.All().Answered()
	r.Wrong += total.Wrong
	for _, rule := range slices.Sorted(maps.Keys(total.Examples)) {
		r.Examples = append(r.Examples, rule+": "+total.Examples[rule])
	}
}

// Err says why the run does not count as passed, or is nil. Slow and failed
// operations are figures, not errors, so long as some were answered.
func (r *Result) Err() error {
	var answered int64
	for _, step := range r.Steps {
		answered += step.All.Ops
	}
	switch {
	case r.Wrong > 0:
		return fmt.Errorf("%d wrong answers", r.Wrong)
	case r.Unread > 0:
		return fmt.Errorf("%d registers could not be read back: %s", r.Unread, r.UnreadAfter)
	case answered == 0:
		return errors.New("no operation was answered")
	}
	return nil
}
