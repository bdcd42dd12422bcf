#!/bin/bash
# Expected to fail.
# A key is written while n3 is down. The other two disks are then lost, and `regrid recover` goes on from n3. The key's next version must be a new one,
# or a fencing token repeats, and a watcher that holds the lost value sees no change. CONTROL=1 keeps n3 up for the write.
. "$(dirname "$0")/../lib.sh"
version() { py <<<"from program import *; print(must(node($1), 'REG.SET', 'surge', '$2')[2].decode())"; }
cluster 3; version 1 first >/dev/null || broken "the first write"; healthy $ALL
[ -n "${CONTROL:-}" ] || stop n3
lost=$(version 1 lost) || broken "the second write"
sleep 1; stop n1 KILL; stop n2 KILL
[ -n "${CONTROL:-}" ] || start n3 3
ALL=$(list $P 3)
for n in n1 n2; do "$BIN" node remove $n --lost --addr $ALL >"$W/out" 2>&1; done
"$BIN" recover --accept-data-loss --addr $ALL >"$W/out" 2>&1 || broken "$(tail -1 "$W/out")"
next=$(version 3 next) || broken "the third write"
echo "the lost write had version $lost, and the next has $next"
((${next#:} > ${lost#:}))
