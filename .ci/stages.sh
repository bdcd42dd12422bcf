# Sourced by .ci/run. It runs stages side by side, each on cores of its own, or one after
# another on a machine that has too few. A failure stops no other stage, so one run shows all.

stages=() stage_cores=()

# stage CORES COMMAND... adds a stage. No word of the command may hold a space.
stage() {
	stage_cores+=("$1")
	stages+=("${*:2}")
}

# stage_alone COMMAND... adds a stage that has all cores, once the others have ended.
stage_alone() { stage 0 "$@"; }

usable_cpus() {
	local range
	for range in $(taskset -cp $$ | sed 's/.*: //; s/,/ /g'); do seq "${range%-*}" "${range#*-}"; done
}

# run_stage INDEX CPUS leaves the stage's output in $logs, and prints it when the stage ends.
run_stage() (
	local began=$SECONDS verdict=passed
	taskset -cp "$2" $BASHPID >/dev/null
	${stages[$1]} >"$logs/$1" 2>&1 || { verdict=FAILED && echo "failed: ${stages[$1]}" >>"$logs/failed"; }
	flock 9
	printf '\n== %s: %s in %d s, on CPUs %s\n' "${stages[$1]}" $verdict $((SECONDS - began)) "$2"
	cat "$logs/$1"
) 9>"$logs/printing"

run_stages() {
	local cpus i wanted=0 next=0
	logs=$(mktemp -d)
	trap 'rm -rf "$logs"' EXIT
	mapfile -t cpus < <(usable_cpus)
	for i in "${stage_cores[@]}"; do wanted=$((wanted + i)); done
	for i in "${!stages[@]}"; do
		if [ ${#cpus[@]} -ge $wanted ] && [ "${stage_cores[i]}" -gt 0 ]; then
			run_stage "$i" "$(printf '%s\n' "${cpus[@]:next:stage_cores[i]}" | paste -sd,)" &
			next=$((next + stage_cores[i]))
		else
			wait
			run_stage "$i" "$(usable_cpus | paste -sd,)"
		fi
	done
	wait
	echo
	! cat "$logs/failed" 2>/dev/null && echo "== passed in $SECONDS s"
}
