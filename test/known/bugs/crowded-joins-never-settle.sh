#!/bin/bash
# Expected to fail: a race.
# Five nodes share one core with 45 that join at once. The cluster must be healthy within a minute. CONTROL=1: 5 join.
. "$(dirname "$0")/../lib.sh"
inside --net; tools taskset ip; ip link set lo up # The newcomers need more ports than a script has.
export GOMAXPROCS=1; UNDER="taskset -c $(awk -F'[^0-9]+' '/^Cpus_allowed_list/ { print $2 }' /proc/self/status)"
cluster 5
for i in $(seq 6 $((${CONTROL:-0} ? 10 : 50))); do
	mkdir -m 700 "$M/n$i"
	$UNDER "$BIN" serve --dir "$W/n$i" --name n$i --host n$i --marker-dir "$M/n$i" --join "$JOIN" \
		--listen 127.0.0.1:$((P + 100 + i)) --peer-listen 127.0.0.1:$((P + 200 + i)) --http 127.0.0.1:$((P + 300 + i)) >"$W/n$i.log" 2>&1 &
	PID[n$i]=$!
done
sleep 8; PATIENCE=2 healthy $ALL || WRONG=1
tail -1 "$W/status"; echo "$(cat "$W"/n*.log | grep -c 'link ended') links ended"
kill -9 "${PID[@]}"
exit $WRONG
