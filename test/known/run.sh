#!/usr/bin/env bash
# Runs the tests of docs/known-issues.md, which are expected to fail.
#
#   test/known/run.sh [NAME...]      (default: all of bugs/)
#
# A test exits with 1 if its bug shows, 0 if it does not, 2 if it could not run, and 3 if the kernel lacks what it needs. Its second line says what is expected:
#
#   # Expected to fail.    This run fails unless the bug shows in one of three tries. Then delete the test's row from that page.
#   # A race.              It is run once, and only reported.
#
# CONTROL=1 leaves the trigger out of a test that is run by itself. Needs root, npm, and the tools that .ci/run installs and puts on PATH.
set -euo pipefail
cd "$(dirname "$0")"

judge() {
	local name=$1 try output verdict='could not run' tries=3
	! grep -qx '# A race.' "bugs/$name.sh" || tries=1
	for ((try = 0; try < tries; try++)); do
		# A network of its own gives each test the same ports.
		output=$(timeout -k 20 600 unshare --net bash -c "ip link set lo up && exec bugs/$name.sh" 2>&1) && verdict='did not show' && continue
		case $? in 1) verdict='shows' && break ;; 3) verdict='skipped' && break ;; esac
	done
	printf -- '-- %s: %s\n%s\n' "$name" "$verdict" "$(tail -n 4 <<<"$output" | cut -c1-200)"
	grep -qF "/$name.sh" ../../docs/known-issues.md || { echo "docs/known-issues.md does not list $name" && return 1; }
	[ $tries = 1 ] || [[ $verdict = shows || $verdict = skipped ]]
}
export -f judge

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
export REGRID_BIN=$work/regrid
go build -C ../.. -o "$REGRID_BIN" ./cmd/regrid
[ $# -gt 0 ] || mapfile -t names < <(basename -s .sh bugs/*.sh)
printf '%s\n' "$@" "${names[@]}" | xargs -P $((($(nproc) + 3) / 4)) -I '{}' bash -c 'judge {}'
echo "-- every known issue is as expected"
