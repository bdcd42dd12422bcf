#!/bin/bash
# Expected to fail.
# A script counts how often an xpcall's handler runs if it fails itself. It must get Valkey's 221, or an error. CONTROL=1 runs it on Valkey.
. "$(dirname "$0")/../lib.sh"
if ((${CONTROL:-0})); then valkey-server --port $((P + 1)) --dir "$W" >/dev/null & PID[valkey]=$!; sleep 1; else cluster 1; fi
py <<'PY'
from program import *
print(reply := node(1)("EVAL", "local n = 0 xpcall(error, function() n = n + 1 error() end) return n", 0))
verdict(reply != b":221" and not failed(reply))
PY
verdict $?
