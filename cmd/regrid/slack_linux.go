package main

import (
	"os"

	"github.com/regrid/regrid/internal/poll"
)

// Only an init is sure to run on the first thread. A process that starts anew from another loses the signal for its parent's death.
func init() {
	if len(os.Args) > 1 && os.Args[1] == "serve" && poll.Slacken() {
		_ = startAnew() // It is only for speed.
	}
}
