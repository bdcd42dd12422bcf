#!/usr/bin/env bash
# Runs the tests of the README's known issues and of docs/known-issues.md, which are all expected to fail.
#
#   test/known/run.sh [NAME...]      (default: all of bugs/)
#
# A test exits with 1 if its bug shows, 0 if it does not, 2 if it could not run, and 3 if the machine lacks what it needs.
# It is tried until it shows, at most three times. Its second line says what is expected:
#
#   # Expected to fail.           This run fails unless the bug shows. If it is mended, delete the test and its line.
#   # Expected to fail: a race.   It depends on luck or the machine's speed, so it never fails this run. No try starts after 40 s.
#
# The last lines name each test that has not shown its bug. CONTROL=1 leaves the trigger out of a test that is run by itself.
# Needs root, npm, and the tools that .ci/run installs and puts on PATH.
set -euo pipefail
cd "$(dirname "$0")"
source ../../.ci/retry.sh

judge() {
	local name=$1 try output verdict='could not run' race=false
	taskset -pc "$(cut -d, -f$((4 * PLACE + 1))-$((4 * PLACE + 4)) <<<"$CPUS")" $$ >/dev/null
	grep -qF "/$name.sh" ../../README.md ../../docs/known-issues.md || { echo "no page lists $name" && return 1; }
	case $(sed -n 2p "bugs/$name.sh") in
	'# Expected to fail.') ;;
	'# Expected to fail: a race.') race=true ;;
	*) echo "$name does not say what is expected" && return 1 ;;
	esac
	for ((try = 0; try < 3; try++)); do
		$race && ((SECONDS > 40)) && break
		# A network of its own gives each test the same ports.
		output=$(timeout -k 20 600 unshare --net bash -c "ip link set lo up && exec bugs/$name.sh" 2>&1) && verdict='did not show' && continue
		case $? in 1) verdict='shows' && break ;; 3) verdict='skipped, since the machine lacks what it needs' && break ;; esac
	done
	printf -- '-- %s: %s (%d s)\n%s\n' "$name" "$verdict" $SECONDS "$(tail -n 4 <<<"$output" | cut -c1-200)"
	[ "$verdict" = shows ] && return
	echo "-- NOT SHOWN: $name $verdict$($race && echo ' (a race)')" >>"$UNSHOWN"
	$race || [[ $verdict = skipped* ]]
}
export -f judge

work=$(mktemp -d)
trap 'cat "$UNSHOWN"; rm -rf "$work"' EXIT
export REGRID_BIN=$work/regrid UNSHOWN=$work/unshown
: >"$UNSHOWN"
CPUS=$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep=",")')
export CPUS
# A test's network reaches no registry.
retry go -C ../clients/go mod download
cp ../clients/node/package{,-lock}.json "$work" && retry npm ci --silent --prefix "$work"
go build -C ../.. -o "$REGRID_BIN" ./cmd/regrid
[ $# -gt 0 ] || mapfile -t names < <(basename -s .sh bugs/*.sh)
# Each test that runs has four cores of its own.
printf '%s\n' "$@" "${names[@]}" | xargs --process-slot-var PLACE -P $(($(nproc) < 8 ? 1 : $(nproc) / 4)) -I '{}' bash -c 'judge {}'
[ -s "$UNSHOWN" ] || echo "-- every known issue shows"
