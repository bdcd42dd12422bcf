#!/bin/bash
# A race.
# 30,000 keys are imported into an EMPTY cluster while nodes are killed and restarted, one at a time. The import must not say that the cluster
# already had some. A race. CONTROL=1: no kills.
. "$(dirname "$0")/../lib.sh"
export GOMAXPROCS=2; cluster 3
{ echo '{"format":"regrid-export","format_version":3}'; seq -f '{"key":"k%.0f","version":3,"value":"v"}' 30000; echo '{"registers":30000}'; } >"$W/f"
[ "$(ask 1 DBSIZE)" = :0 ] || broken DBSIZE
"$BIN" import --addr $ALL "$W/f" >"$W/out" 2>"$W/err" & PID[import]=$!
if [ -z "${CONTROL:-}" ]; then
	until [[ $(ask 1 EXISTS k1) = :1 ]]; do running import || broken "$(tail -1 "$W/err")"; sleep 0.01; done
	for i in 1 2 3; do stop n$i KILL; start n$i $i; sleep 0.2; done
fi
wait ${PID[import]} || broken "$(tail -1 "$W/err")"; unset 'PID[import]'
tail -1 "$W/out"; echo "DBSIZE $(ask 1 DBSIZE)"; grep -q 'kept 0 ' "$W/out"
