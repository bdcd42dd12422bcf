package status

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
)

// maxLines is the most nodes that are listed unless all are asked for.
const maxLines = 30

// Render writes the status for people. A large cluster gets a line only for
// nodes that need attention, unless all is set.
func (s *Status) Render(w io.Writer, all bool) error {
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	if s.Cluster != "" {
		fmt.Fprintf(out, "Cluster %s: %s, retry window %s, map revision %d\n", s.Cluster, count(s.Replicas, "replica", "replicas"), s.RetryWindow, s.MapRevision)
		fmt.Fprintf(out, "Nodes: %s\nSlots: %s\n", s.nodeCounts(), s.Slots)
		s.renderReverts(out, all)
		fmt.Fprintln(out)
		s.renderNodes(out, all)
	}
	if len(s.HotKeys) > 0 {
		fmt.Fprintln(out, "HOT KEY\tSLOT\tOWNER\tOPS/S")
		for _, h := range s.HotKeys {
			fmt.Fprintf(out, "%.60q\t%d\t%s\t%.0f\n", h.Key, h.Slot, h.Owner, h.PerSecond)
		}
		fmt.Fprintln(out)
	}
	s.renderPeaks(out)
	s.renderUsers(out)
	s.renderPrefixes(out, all)
	if len(s.Channels) > 0 {
		fmt.Fprintf(out, "Names that start with one of %q are channels.\n", s.Channels)
	}
	for _, p := range s.Problems {
		fmt.Fprintf(out, "Problem: %s\n  To do: %s\n", p.What, p.Action)
	}
	for _, p := range s.Notes {
		fmt.Fprintf(out, "Note: %s %s\n", p.What, p.Action)
	}
	if verdict := s.Verdict(); verdict != "" {
		fmt.Fprintln(out, verdict)
	}
	return out.Flush()
}

// Verdict sums up a status that has no problems.
func (s *Status) Verdict() string {
	switch {
	case !s.Healthy:
		return ""
	case s.ShortOfCopies():
		return fmt.Sprintf("Short of copies: every slot serves, but with %s of %d, and survives the loss of %s.",
			count(s.Copies, "copy", "copies"), s.Replicas, []string{"no node", "one node"}[min((s.Copies-1)/2, 1)])
	}
	return "Healthy: every slot has an owner and all its members, and nothing is moving."
}

// ShortOfCopies reports whether there are fewer nodes than replicas.
func (s *Status) ShortOfCopies() bool { return 0 < s.Copies && s.Copies < s.Replicas }

func (s Slots) String() string {
	text := fmt.Sprintf("%d of %d serving, %d degraded, %d moving", s.Serving, s.Total, s.Degraded, s.Moving)
	if s.Held > 0 {
		text += fmt.Sprintf(", %d held back", s.Held)
	}
	if s.Stalled > 0 {
		text += fmt.Sprintf(", %d too slow for writes", s.Stalled)
	}
	if s.Unreported > 0 {
		text += fmt.Sprintf(", %d not reported", s.Unreported)
	}
	return text
}

func (s *Status) nodeCounts() string {
	states, counts := []string{Up}, map[string]int{}
	for _, n := range s.Nodes {
		counts[n.State]++
		if !slices.Contains(states, n.State) {
			states = append(states, n.State)
		}
	}
	for i, state := range states {
		states[i] = fmt.Sprintf("%d %s", counts[state], state)
	}
	return strings.Join(states, ", ")
}

func (s *Status) renderNodes(out io.Writer, all bool) {
	shown := s.Nodes
	if !all && len(shown) > maxLines {
		shown = slices.DeleteFunc(slices.Clone(shown), func(n Node) bool { return n.State == Up && n.trouble() == "" })
		shown = shown[:min(len(shown), maxLines)]
	}
	if len(shown) > 0 {
		fmt.Fprintln(out, "NAME\tSTATE\tADDRESS\tHOST\tZONE\tMEMORY\tOWNS\tHOLDS"+s.releaseCell("RELEASE"))
	}
	for _, n := range shown {
		fmt.Fprintf(out, "%s\t%s\t%s\t%s\t%s\t%v\t%d\t%d%s%s\n", n.Name, n.State, n.Addr, cmp.Or(n.Host, "-"), cmp.Or(n.Zone, "-"),
			n.Memory, n.Owns, n.Holds, s.releaseCell(n.release()), n.trouble())
	}
	if hidden := len(s.Nodes) - len(shown); hidden > 0 {
		fmt.Fprintf(out, "(%d nodes are not listed; --all lists them.)\n", hidden)
	}
	fmt.Fprintln(out)
}

func (n Node) trouble() string {
	var faults []string
	for i, slots := range []int{n.Unreachable, n.Untrusted, n.Behind} {
		if slots > 0 && n.Answers {
			faults = append(faults, fmt.Sprintf("%s in %d", []string{"unreachable", "untrusted", "behind"}[i], slots))
		}
	}
	if n.Memory.Full() {
		faults = append(faults, "memory full")
	}
	if n.Disk.Full {
		faults = append(faults, "disk full")
	} else if n.slowDisk() {
		faults = append(faults, fmt.Sprintf("a commit takes %.2f s", n.Disk.CommitSeconds))
	}
	if n.skewed() {
		faults = append(faults, fmt.Sprintf("clock off by %+.1f s", n.SkewSeconds))
	}
	if len(faults) == 0 {
		return ""
	}
	return " (" + strings.Join(faults, ", ") + ")"
}
