package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/dustin/go-humanize"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/quota"
	"github.com/regrid/regrid/internal/server/table/tally"
)

// Prefix is what the keys with a configured prefix take.
type Prefix struct {
	quota.Prefix
	// Use is that of one copy of them all. While slots move or nodes are silent, it is an estimate.
	tally.Use
	// FullestBytes is the most that they take and reserve on one node, which is what the limit bounds.
	FullestBytes int64  `json:"fullestBytes"`
	FullestNode  string `json:"fullestNode,omitempty"`
}

// prefixes returns those nearest to their limits first, and then the largest.
func (s Survey) prefixes() (lines []Prefix) {
	held := 0
	for _, r := range s.Reports {
		held += r.Held.Len()
	}
	oneCopy := func(sum int64) int64 { return int64(float64(sum)*engine.Slots/float64(max(held, 1)) + 0.5) }
	for _, p := range s.Map.Prefixes {
		line, sum := Prefix{Prefix: p}, tally.Use{}
		for _, n := range s.Map.Nodes {
			if r := s.Reports[n.ID]; r != nil {
				use := r.Prefixes[p.Text]
				if sum.Add(use, 1); use.Charged() > line.FullestBytes {
					line.FullestBytes, line.FullestNode = use.Charged(), n.Name
				}
			}
		}
		line.Use = tally.Use{Keys: oneCopy(sum.Keys), Bytes: oneCopy(sum.Bytes), ReceiptBytes: oneCopy(sum.ReceiptBytes), ReservedBytes: oneCopy(sum.ReservedBytes)}
		lines = append(lines, line)
	}
	slices.SortStableFunc(lines, func(a, b Prefix) int {
		return cmp.Or(cmp.Compare(b.percent(), a.percent()), cmp.Compare(b.Bytes, a.Bytes))
	})
	return lines
}

func (p Prefix) percent() int64 {
	if p.Limit == 0 {
		return 0
	}
	return 100 * p.FullestBytes / p.Limit
}

// Full reports whether growth is refused in some slots.
func (p Prefix) Full() bool { return p.ReachedBy(p.FullestBytes) }

// Share says how much of its limit the prefix takes.
func (p Prefix) Share() string {
	if p.Limit == 0 {
		return "none"
	}
	text := fmt.Sprintf("%d%% of %s", p.percent(), Size(p.Limit))
	if p.Full() {
		text += " (full on " + p.FullestNode + ": growth is refused)"
	}
	return text
}

// Size writes bytes for people.
func Size(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }

func (s *Status) renderPrefixes(out io.Writer, all bool) {
	if len(s.Prefixes) == 0 {
		return
	}
	fmt.Fprintln(out, "PREFIX\tKEYS\tMEMORY\tOF IT RECEIPTS\tMOST ON A NODE\tLIMIT")
	for i, p := range s.Prefixes {
		if i == maxLines && !all {
			fmt.Fprintf(out, "(%d prefixes are not listed; --all lists them.)\n", len(s.Prefixes)-i)
			break
		}
		fmt.Fprintf(out, "%s\t%d\t%s\t%s\t%s\t%s\n", strconv.Quote(p.Text), p.Keys, Size(p.Bytes), Size(p.ReceiptBytes), Size(p.FullestBytes), p.Share())
	}
	fmt.Fprintln(out)
}

// prefixNotes names no prefix, since every user sees the notes.
func (s Survey) prefixNotes(st *Status) (p problems) {
	promised := quota.Promised(s.Map.Prefixes)
	p.about(st.Nodes, func(n Node) bool { return 0 < n.Memory.LimitBytes && n.Memory.LimitBytes < promised },
		"The prefixes' limits add up to "+Size(promised)+", so together they can fill the memory of %s.",
		"Lower them with regrid configure --prefixes, or raise --max-memory.")
	return p
}
