// Search checks consensus in every state of a small world, within the given bounds.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"time"

	"github.com/alecthomas/kong"

	"github.com/regrid/regrid/internal/check/explore"
)

func main() {
	debug.SetGCPercent(400)
	var bounds explore.Bounds
	command := kong.Parse(&bounds, kong.Description("Searches every behaviour of consensus within bounds, on all cores."))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	began := time.Now()
	totals, err := explore.Search(ctx, bounds)
	stop()
	fmt.Printf("%+v in %v\n", totals, time.Since(began).Round(time.Millisecond))
	command.FatalIfErrorf(err)
}
