#!/bin/bash
# Expected to fail.
# A program on release 6's Go client books a quota under a stored id. Built with this release's, it repeats the call, and must get the first result.
# Needs the repository's history. CONTROL=1 makes both calls with this release's.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/quota.sh"
mkdir "$W/src"; git -C "$KNOWN/../.." archive f835d525 go.mod go.sum client internal | tar -x -C "$W/src" || exit 3
build new; if ((${CONTROL:-0})); then build old; else build old "$W/src"; fi
cluster 3
t=$(printf %012x "$(millis 0)"); call="127.0.0.1:$((P + 1)) shift:17 $(millis 3600) 100 ${t:0:8}-${t:8}-7abc-8def-0123456789ab"
first=$("$W/old" $call); [[ $first = "{Applied:true"* ]] || broken "$first"
again=$("$W/new" $call); echo "first: $first"; echo "again: $again"; echo "count: $(ask 1 GET shift:17)"
[ "$first" = "$again" ] && verdict 0; verdict 10
