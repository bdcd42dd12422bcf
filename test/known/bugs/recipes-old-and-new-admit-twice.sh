#!/bin/bash
# Expected to fail.
# The recipes of release 6 and of this one run side by side, on keys without a hash tag. One rider must be admitted once, and a driver's limit kept.
# Needs the repository's history. CONTROL=1 has only callers of release 6.
. "$(dirname "$0")/../lib.sh"
cat >"$W/main.go" <<'GO'
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/examples/recipes"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	ctx := context.Background()
	c := must(client.Dial(ctx, client.Config{Addrs: os.Args[1:2]}))
	defer c.Close()
	switch promo := (recipes.Promo{Client: c, Key: "promo:final", Supply: 10}); os.Args[2] {
	case "open":
		must(0, promo.Open(ctx, time.Hour))
	case "redeem":
		fmt.Println(must(promo.Redeem(ctx, "ana")))
	case "assign":
		lease := must(c.Acquire(ctx, "dispatch:driver-17", "me", time.Minute))
		fmt.Println(must(recipes.Assign(ctx, c, lease, "ride", 600, 600)))
		must(0, lease.Release(ctx))
	}
}
GO
mkdir "$W/src"; git -C "$KNOWN/../.." archive f835d525 go.mod go.sum client internal examples/recipes | tar -x -C "$W/src" || exit 3
build old "$W/src"; build new ${CONTROL:+"$W/src"}
cluster 3
call() { local form step=$1; shift; for form; do echo "$form: $("$W/$form" 127.0.0.1:$((P + 1)) "$step")"; done; }
call open new >/dev/null
echo "One rider redeems:"; call redeem new old | tee "$W/redeemed"
echo "Rides of 600 minutes, with a limit of 600:"; call assign old new old new old | tee "$W/assigned"
admitted=$(grep -c ': admitted' "$W/redeemed"); assigned=$(grep -c ': assigned' "$W/assigned")
((admitted && assigned)) || broken "the recipes failed"
((admitted == 1 && assigned == 1)) || exit 1
