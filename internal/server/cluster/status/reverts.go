package status

import (
	"fmt"
	"io"
	"strings"

	"github.com/regrid/regrid/internal/server/generation"
)

// renderReverts says how the nodes that answer would notice a revert with memory, in a line for each way.
func (s *Status) renderReverts(out io.Writer, all bool) {
	var sources []generation.Source
	names := map[generation.Source][]string{}
	for _, n := range s.Nodes {
		if !n.Answers || n.State == Joining { // One that waits to join has sent no report.
			continue
		}
		if names[n.Generation] == nil {
			sources = append(sources, n.Generation)
		}
		names[n.Generation] = append(names[n.Generation], n.Name)
	}
	for _, source := range sources {
		on := strings.Join(names[source], ", ")
		if many := len(names[source]); many > maxLines && !all {
			on = count(many, "node", "nodes")
		}
		if source.Name == "" {
			source = generation.Source{Name: generation.None, Misses: "every revert (the release is too old)"}
		}
		fmt.Fprintf(out, "Detector of virtual machine snapshots on %s: %s, which misses %s\n", on, source.Name, source.Misses)
	}
}
