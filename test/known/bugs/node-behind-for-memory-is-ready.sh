#!/bin/bash
# A race.
# n1 has too little memory for what was written while it was paused. If all nodes are ready, the next must be able to stop. CONTROL=1 writes what fits.
. "$(dirname "$0")/../lib.sh"
tools curl
FLAGS="--max-memory 128MiB"; start n1 1; FLAGS="--max-memory 1GiB"; start n2 2; start n3 3; ALL=$(list $P 2 3 1); found $ALL; healthy $ALL || broken status
ready() { curl -sf --noproxy '*' -m 5 -o /dev/null http://127.0.0.1:$((P + 40 + $1))/readyz; }
for i in 1 2 3; do for _ in {1..50}; do ready $i && break; sleep 0.2; done; done
kill -STOP ${PID[n1]}; sleep 3
py <<'PY' || broken "could not load"
from program import *
wire = node(2)
for n in range(3000):
    assert any(wire("SET", f"k{n}", os.urandom(600 if CONTROL else 60000)) == b"+OK" or time.sleep(0.05) for _ in range(100))
PY
kill -CONT ${PID[n1]}; sleep 15
ready 1 && ready 2 && ready 3 || exit 0
stop n2; sleep 8
failed=$(seq 0 15 2999 | sed 's/.*/STRLEN k&/' | pipe 3 | grep -c '^-')
echo "all were ready; after n2 has gone, $failed of 200 reads fail"; ((failed == 0))
