#!/bin/bash
# A race.
# Two large hashes of one slot are overwritten while n3 is stopped for 3 s, on disks of 4.3 times the data. It must catch up. CONTROL=1 has large disks.
. "$(dirname "$0")/../lib.sh"
inside --mount
for n in n1 n2 n3; do mkdir "$W/$n"; mount -t tmpfs -o "mode=700,size=$([ "${CONTROL:-}" = 1 ] && echo 700 || echo "${MB:-256}")m" tmpfs "$W/$n" || broken mount; done
trap 'umount -l "$W"/n[123]; cleanup' EXIT
FLAGS="--max-memory 1GiB"; cluster 3
py <<'PY' || broken "the hash was not written"
from program import *
ask = node(1)
for n in range(0, 55000, 100):
    must(ask, "HSET", "{s}%d" % (n % 200), *[w for i in range(n, n + 100) for w in (f"f{i}", os.urandom(1000))])
PY
healthy $ALL || broken "$(tail -1 "$W/status")"
python3 - "${RATE:-5000}" <<'PY' &
from program import *
import random
ask = node(1)
while True:
    began = time.time()
    batch(ask, [f"HSET {{s}}{(k:=random.randrange(55000))//100%2*100} f{k} {os.urandom(500).hex()}" for _ in range(int(sys.argv[1]) // 50)])
    time.sleep(max(0, began + 0.02 - time.time()))
PY
PID[writer]=$!
stop n3; sleep 3; start n3 3
for ((end = SECONDS + 30; SECONDS < end; )); do mebibytes 3 memory_used_bytes; sleep 0.2; done >"$W/used" & PID[meter]=$!
sleep 8; stop writer KILL
healthy $ALL || WRONG=1
echo "n3's data in MiB: $(uniq "$W/used" | paste -sd' ')"
grep -E '^(Slots|n[0-9]|Problem)' "$W/status"
verdict 0
