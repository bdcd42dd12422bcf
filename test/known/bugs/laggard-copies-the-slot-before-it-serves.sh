#!/bin/bash
# Expected to fail: a race.
# n4 and n5 are cut off, and miss 13 MB in each of six slots. Then they are back, n1 and n2 are cut off, and n3 sends 12 Mbit/s. n3 has everything,
# so a small key of each slot must be served within 8 s. A member that is behind campaigns, and copies the whole slot first.
# n3's process is restarted, since without that it shows in only three runs of eight. CONTROL=1 has n4 and n5 miss nothing.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/network.sh"
cut_off() { local i j; for i in $1; do for j in $2; do drop $i $j; drop $j $i; done; done; }
FLAGS="--max-memory 2GiB"; cluster 5
py <<'PY' >"$W/tags" || broken "no tags"
from program import *
print(*[tag for n in range(40) if owner(tag := f"{{t{n}}}") in (1, 2)][:6])
PY
[ -n "${CONTROL:-}" ] || cut_off "4 5" "1 2 3"
read -ra tags <"$W/tags"
py "${tags[@]}" <<'PY' || broken "the fill"
from program import *
wire = node(3)
for tag in sys.argv[1:]:
    must(wire, "SET", tag + "small", 1)
    for n in range(200):
        must(wire, "SET", f"{tag}big{n}", os.urandom(64000))
PY
[ -z "${CONTROL:-}" ] || healthy $ALL
stop n3 KILL; nft flush chain inet harm out; cut_off "1 2" "3 4 5"; narrow 12 3; start n3 3
end=$((SECONDS + 8))
for tag in "${tags[@]}"; do
	got=$(await $((end - SECONDS)) 3 GET "${tag}small")
	[ "$got" = 1 ] || { echo "after 8 s: $got"; exit 1; }
done
