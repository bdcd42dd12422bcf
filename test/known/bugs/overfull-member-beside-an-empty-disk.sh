#!/bin/bash
# Expected to fail.
# One disk of three has 40 MB, and 45 MB of values are written. Another node then comes back with an empty disk.
# All three are up, and one has every key, so all must be readable. CONTROL=1 writes 13 MB.
. "$(dirname "$0")/../lib.sh"

inside --mount; export GOMAXPROCS=2; trap 'umount -l "$W/n3" 2>/dev/null; cleanup' EXIT
mkdir "$W/n3"; mount -t tmpfs -o size=40M,mode=700 tmpfs "$W/n3" || broken mount
cluster 3; v=$(head -c 7500 /dev/urandom | base64 -w0); N=$([ -n "${CONTROL:-}" ] && echo 13 || echo 45)
for ((b = 0; b < N; b++)); do for try in {1..20}; do
	for ((k = 0; k < 100; k++)); do echo "SET k$((b * 100 + k)) $v"; done | pipe 1 | grep '^-' | cut -c1-40 | sort | uniq -c | grep . || break; sleep 0.3
done; sleep 0.1; done
sleep 4; "$BIN" status --addr $ALL 2>/dev/null | grep -E '^(Slots|n3)'
stop n1
rm -rf "$W/n1" "${M:?}/n1"; start n1 1; sleep 15
sleep 4
down=0; for ((k = N * 100 - 1; k >= 0; k -= N * 4)); do [ "$(ask 2 STRLEN k$k)" = :10000 ] || down=$((down + 1)); done
echo "with n1 emptied, $down of 25 sampled keys cannot be read"; "$BIN" status --addr $ALL 2>/dev/null | grep -E '^Slots'
((down == 0))
