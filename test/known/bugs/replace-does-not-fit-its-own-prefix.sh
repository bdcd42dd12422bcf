#!/bin/bash
# Expected to fail: a race.
# A prefix of small keys is at 98% of its limit. It is exported, and some values change, but not their lengths. `import --replace` must put it back,
# and leave room for a new key. Each key that an import writes gets a longer version. CONTROL=1 has the prefix at 70%.
. "$(dirname "$0")/../lib.sh"
KEYS=100000; share=98; [ -z "${CONTROL:-}" ] || share=70
ALL=$(list $P 1); JOIN=$(list $((P + 20)) 1); start n1 1; found $ALL --retry-window 3s; healthy $ALL || broken "$(tail -1 "$W/status")"
settle() { for _ in {1..30}; do sleep 1; [ "$(prefix_has receiptBytes)" = 0 ] && (($(prefix_has keys) >= KEYS)) && return; done; broken "receipts stay"; }
put() { seq 1 "$1" $KEYS | sed "s/.*/SET promo:rider& $2/" | pipe 1 | grep -c '^+OK'; }
limit promo: none; (($(put 1 old-value) > KEYS)) || broken "writing the keys"
settle; bytes=$(($(prefix_has fullestBytes) * 100 / share)); limit promo: $((bytes / 1024))KiB; sleep 1
"$BIN" export --addr $ALL --prefix promo: "$W/promo.jsonl" 2>"$W/export" || broken "$(tail -1 "$W/export")"
(($(put 100 new-value) > KEYS / 100)) && [ "$(ask 1 SET promo:probe 1)" = +OK ] || broken "the prefix is full already"
timeout 100 "$BIN" import --addr $ALL --replace "$W/promo.jsonl" >"$W/import" 2>&1; code=$?
tail -1 "$W/import"; settle; probe=$(ask 1 SET promo:another 1)
echo "status $code; the prefix is at $(($(prefix_has fullestBytes) * 100 / bytes))% of its limit, and a new key gets $probe"
((code == 0)) && [ "$probe" = +OK ]
