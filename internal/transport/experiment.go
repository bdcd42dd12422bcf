package transport

import (
	"os"
	"slices"
	"strings"
)

var experiments = strings.Fields(os.Getenv("LINK_EXPERIMENT"))

// experiment selects one of the designs that journal/peer-links.md compares.
func experiment(name string) bool { return slices.Contains(experiments, name) }
