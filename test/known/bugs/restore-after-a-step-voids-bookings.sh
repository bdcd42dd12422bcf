#!/bin/bash
# Expected to fail.
# A quota with a period has a booking. The clocks step forward, and a backup is restored. The booking must come back. CONTROL=1 leaves the clocks alone.
. "$(dirname "$0")/../lib.sh"
BIN=$W/regrid; "$KNOWN/../../scripts/build-with-clock-faults.sh" "$BIN" || broken build
cat >"$W/main.go" <<'GO'
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/regrid/regrid/client"
)

func main() {
	c, err := client.Dial(context.Background(), client.Config{Addrs: os.Args[1:2]})
	if err != nil {
		log.Fatal(err)
	}
	quota := c.Quota("minutes", 100, time.Hour)
	call := quota.Book
	if os.Args[2] == "give" {
		call = quota.GiveBack
	}
	usage, err := call(context.Background(), "ride", 50)
	if err != nil {
		log.Fatal(err)
	}
	if fmt.Printf("%s: %+v\n", os.Args[2], usage); !usage.Applied {
		os.Exit(10)
	}
}
GO
build quota
export CHAOS_CLOCK_FILE=$W/clock; printf 0 >"$W/clock"
JOIN=$(list $((P + 20)) 1) ALL=$(list $P 1)
anew() { start n1 1; found $ALL --retry-window 4s; }
anew; "$W/quota" $ALL book || broken book
printf $((${CONTROL:-0} ? 0 : 2)) >"$W/clock"; sleep 3
"$BIN" export --addr $ALL "$W/backup" 2>/dev/null || broken export
stop n1; rm -r "$W/n1" "${M:?}/n1"
anew; "$BIN" import --addr $ALL "$W/backup" 2>/dev/null || broken import
"$W/quota" $ALL give; verdict $?
