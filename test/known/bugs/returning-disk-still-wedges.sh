#!/bin/bash
# A race.
# Two busy hashes of 27 MB share a slot, and each disk has over 4 times the data. n3 is stopped for 3 s, and must catch up.
# MODE=pause has n2 pause for 2 s as n3 returns, and MODE=upgrade an upgrade that is not finished. CONTROL=1 has neither.
. "$(dirname "$0")/../lib.sh"
MODE=${MODE:-pause}; ((${CONTROL:-0})) && MODE=none
inside --mount
for n in n1 n2 n3; do mkdir "$W/$n"; mount -t tmpfs -o mode=700,size=240m tmpfs "$W/$n" || broken mount; done
trap 'umount -l "$W"/n[123]; cleanup' EXIT
FLAGS="--max-memory 1GiB"
if [ $MODE = upgrade ]; then
	previous 6; BIN=$W/release6 cluster 3
	for i in 1 2 3; do stop n$i; start n$i $i; healthy $ALL || broken "$(tail -1 "$W/status")"; done
else cluster 3; fi
py <<'PY' || broken "the hashes were not written"
from program import *
ask = node(1)
for n in range(0, 55000, 100):
    must(ask, "HSET", "{s}%d" % (n % 200), *[w for i in range(n, n + 100) for w in (f"f{i}", os.urandom(1000))])
PY
healthy $ALL || broken "$(tail -1 "$W/status")"
python3 - "${RATE:-5000}" <<'PY' &
from program import *
import random, threading
ask = node(1)
def drain():
    while True:
        ask.read()
threading.Thread(target=drain).start()
while True:
    began = time.time()
    for _ in range(int(sys.argv[1]) // 1000):
        ask.send("HSET", f"{{s}}{(k := random.randrange(55000)) // 100 % 2 * 100}", f"f{k}", os.urandom(1000))
    time.sleep(max(0, began + 0.001 - time.time()))
PY
PID[writer]=$!
stop n3; sleep 3; start n3 3
[ $MODE = pause ] && { kill -STOP ${PID[n2]}; sleep 2; kill -CONT ${PID[n2]}; }
for ((end = SECONDS + 30; SECONDS < end; )); do mebibytes 3 memory_used_bytes; sleep 0.2; done >"$W/used" & PID[meter]=$!
sleep 8; stop writer KILL
healthy $ALL || WRONG=1
echo "n3's data in MiB: $(uniq "$W/used" | paste -sd' ')"
grep -E '^(Slots|n[0-9]|Problem)' "$W/status"
verdict 0
