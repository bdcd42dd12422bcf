#!/bin/bash
# Expected to fail.
# Each import is into a new cluster, which gives out one token. Tokens must rise.
# 1. Two files hold the same version, which the clock's line passed between their dates (written by hand, to save a day's wait). Older, then newer.
# 2. Real exports: one key has a version in Unix microseconds. Import A, export B, import B, import A.
# CONTROL=1: case 1 with version 1000, and case 2 without the import of B.
. "$(dirname "$0")/../lib.sh"
export GOMAXPROCS=2; FLAGS="--max-memory 256MiB"; JOIN=$(list $((P + 20)) 1); ALL=$(list $P 1)
fresh() { [ -z "${PID[n1]:-}" ] || stop n1 KILL; rm -rf "$W/n1" "$M/n1"; start n1 1; found $ALL --retry-window 2s; healthy $ALL || broken status; }
restore() { fresh; timeout 60 "$BIN" import "$W/$1" --addr $ALL >"$W/import" 2>&1 || broken "$(tail -1 "$W/import")"
	T=$(ask 1 LEASE.ACQUIRE "lease$RANDOM" me 60000 | awk '$1 == ":1" { print substr($2, 2) }'); [ -n "$T" ] || broken lease; }
save() { "$BIN" export "$W/$1" --addr $ALL 2>/dev/null || broken export; }
compare() { echo "$1: token $first, then $T ($((T - first)))"; ((T > first)) || WRONG=1; }
now=$(date +%s); v=$(((now - 36 * 3600 - 1798761600) * 4096000)); [ -z "${CONTROL:-}" ] || v=1000
for d in 1 2; do printf '{"format":"regrid-export","format_version":2,"started":"%s"}\n{"registers":0,"highest_version":%d}\n' "$(date -u -d @$((now - d * 86400)) +%FT%TZ)" $v >"$W/day$d"; done
restore day2; first=$T; restore day1; compare "older, then newer"
fresh; ask 1 REG.RESTORE migrated "$(date +%s%6N)" value >/dev/null; save A; restore A; save B
[ -n "${CONTROL:-}" ] || restore B
first=$T; restore A; compare "A, B, A"
exit $WRONG
