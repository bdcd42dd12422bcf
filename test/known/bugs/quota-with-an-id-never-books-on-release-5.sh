#!/bin/bash
# Expected to fail.
# The Go client books a quota under the caller's id, on a cluster of release 5. That must work. CONTROL=1 gives no id.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/quota.sh"
build take; previous 5; BIN=$W/release5; cluster 3
t=$(printf %012x "$(millis 0)"); id=${t:0:8}-${t:8}-7abc-8def-0123456789ab; [ -z "${CONTROL:-}" ] || id=
got=$("$W/take" 127.0.0.1:$((P + 1)) shift:17 "$(millis 3600)" 100 $id); echo "$got"
[[ $got = "{Applied:true"* ]] && verdict 0; [[ $got = *NOTAPPLIED* ]] || broken "$got"; verdict 10
