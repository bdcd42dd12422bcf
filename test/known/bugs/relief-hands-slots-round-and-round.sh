#!/bin/bash
# Expected to fail: a race.
# Three equal nodes of one core get an even load that keeps all of them nearly full. None has time to spare, so slots must not go back and forth.
# CONTROL=1 has a light load.
. "$(dirname "$0")/../lib.sh"
FLAGS="--max-memory 1GiB"; pinned_cluster
load="--callers 9000"; [ -z "${CONTROL:-}" ] || load="--rate 10000"
taskset -c ${CORES[0]} "$BIN" bench window-spread --addr $ALL --transport tcp --workers 1 --registers 100000 --no-preload --conns 12 --pipeline 4096 \
	$load --duration 40s --warmup 3s >"$W/bench" 2>&1 & PID[load]=$!
shares() { for i in 1 2 3; do metrics $i; done | awk '/^regrid_takeovers_total/ { t += $2 } /^regrid_slots_owned/ { o = o " " $2 } END { print t o }'; }
sleep 3; read -ra first < <(shares)
for _ in {1..15}; do
	sleep 2; running load || broken "$(tail -1 "$W/bench")"
	read -ra now < <(shares); moved=$((now[0] - first[0])); needed=0
	for i in 1 2 3; do ((now[i] > first[i])) && ((needed += now[i] - first[i])); done
	((moved - needed > 2000)) && break
done
echo "$moved hand-overs, where $needed would have given the same shares"
((moved - needed <= 2000))
