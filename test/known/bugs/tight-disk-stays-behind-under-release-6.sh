#!/bin/bash
# Expected to fail.
# Three nodes of release 6 have a hash of 24 MB, and disks of five times that. A third of it is rewritten while a member is stopped for its upgrade.
# That member must catch up, and the hash must then outlast the loss of another. CONTROL=1 has disks of nine times that.
. "$(dirname "$0")/../lib.sh"
inside --mount
for n in n1 n2 n3; do mkdir "$W/$n"; mount -t tmpfs -o mode=700,size=$((${CONTROL:-0} ? 220 : 120))m tmpfs "$W/$n" || broken mount; done
trap 'umount -l "$W"/n[123]; cleanup' EXIT
previous 6; FLAGS="--max-memory 512MiB"; BIN=$W/release6 cluster 3
write() {
	py $1 ${owner:-1} <<'PY' || broken "the hash was not written"
from program import *
ask = node(int(sys.argv[2]))
for n in range(0, int(sys.argv[1]), 100):
    must(ask, "HSET", "{a}", *[w for i in range(n, n + 100) for w in (i, os.urandom(1000))])
PY
}
write 24000; write 24000; owner=$(py <<<'from program import *; print(owner("{a}"))'); first=$((owner % 3 + 1)); other=$((first % 3 + 1))
BIN=$W/release6 healthy $ALL || broken "$(tail -1 "$W/status")"
stop n$first; write 8000
start n$first $first
began=$SECONDS; healthy $ALL || WRONG=1
echo "after $((SECONDS - began)) s: $(grep -E '^(Slots|Problem)' "$W/status")"
stop n$other KILL; got=$(await 10 $owner HSET '{a}' 1 x); echo "HSET without n$other: ${got:0:70}"
[ "$got" = :0 ] || WRONG=1
verdict 0
