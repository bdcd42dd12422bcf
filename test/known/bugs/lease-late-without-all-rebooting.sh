#!/bin/bash
# Expected to fail.
# A lease must end within a second of its time. Three of five reboot; the other two were being
# restarted when it was granted. With CONTROL=1 they run throughout. Needs root, for boot ids.
. "$(dirname "$0")/../lib.sh"

unshare -m true || broken "unshare -m"
REAL=$BIN; BIN=$W/boot; echo 00000001-0000-4000-8000-000000000001 >"$W/id1"; echo 00000002-0000-4000-8000-000000000002 >"$W/id2"
printf '#!/bin/sh\nexec unshare -m sh -c '\''mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'\'' %s/id${BOOT:-1} %s "$@"\n' "$W" "$REAL" >"$BIN"; chmod +x "$BIN"
for i in 1 2 3 4 5; do start n$i $i; done; ALL=$(list $P 1 2 3 4 5); found $ALL; healthy $ALL || broken status
[ -n "${CONTROL:-}" ] || { stop n4; stop n5; }
seq -f 'LEASE.ACQUIRE lock%.0f dead 20000' 100 | pipe 1 >/dev/null; SECONDS=0
for i in 1 2 3; do stop n$i KILL; rm -rf "$M/n$i"; done
[ -n "${CONTROL:-}" ] || { start n4 4; start n5 5; }
sleep 10; for i in 1 2 3; do BOOT=2 start n$i $i; done
for ((seen = 0; SECONDS < 70; )); do
	at=$SECONDS; seq -f 'GET lock%.0f' 100 | pipe 1 >"$W/out"; grep -q dead "$W/out" && seen=$at
	(($(grep -c '^\$-1' "$W/out") == 100)) && break; sleep 0.3
done
((SECONDS < 70)) || broken "the leases could not be read"
echo "a 20 s lease was last seen held after $seen s"; ((seen <= 22))
