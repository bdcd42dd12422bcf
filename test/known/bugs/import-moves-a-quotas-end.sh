#!/bin/bash
# Expected to fail.
# Needs root. A quota for a shift is booked, and then all clocks step 2 s forward. After an export and an import it must take another booking.
# CONTROL=1 leaves the step out.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/machines.sh"; . "$KNOWN/clocks.sh"
anew() { crash n1 n2 n3; rm -rf "$W"/n[123] "$M"/n[123]; up 1 2 3; found $ALL --retry-window 8s; whole; }
[ -n "${CONTROL:-}" ] || clock -2 1 2 3
anew; end=$(((EPOCHSECONDS + 3600) * 1000))
lua=$(sed -n '/^const changeUntil/,/`$/p' "$KNOWN/../../client/quota.go" | sed 's/^const changeUntil = `//; s/`$//' | paste -sd' ')
book() { await 5 1 EVAL "\"$lua\"" 1 shift $end 10 UBOUND 600; }
[ "$(book)" = ':10 :10' ] || broken booking
clock 0 1 2 3; sleep 4; [ "$(book)" = ':20 :10' ] || broken booking
"$BIN" export --addr $ALL "$W/backup" >"$W/out" 2>&1 || broken "$(tail -1 "$W/out")"
anew; "$BIN" import --addr $ALL "$W/backup" >"$W/out" 2>&1 || broken "$(tail -1 "$W/out")"
got=$(book); echo "after the import: $got; the end is $(ask 1 PEXPIRETIME shift), and was set as $end"; [ "$got" = ':30 :10' ]
