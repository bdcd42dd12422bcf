# Sourced by .ci/run. It runs stages side by side, each on cores of its own, or one after
# another on a machine that has too few. A failure stops no other stage, so one run shows all.

stages=() stage_cores=()
logs=$(mktemp -d)
trap 'rm -rf "$logs"' EXIT

# stage CORES COMMAND... adds a stage. No word of the command may hold a space.
stage() {
	stage_cores+=("$1")
	stages+=("${*:2}")
}

# in_turn COMMAND... lets commands of one word share a stage.
in_turn() {
	local step status=0
	for step; do "$step" || { status=1 && echo "failed: $step"; }; done
	return $status
}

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

# run_stages runs those that have been added since it last did.
run_stages() {
	local cpus i wanted=0 next=0
	mapfile -t cpus < <(usable_cpus)
	for i in "${stage_cores[@]}"; do wanted=$((wanted + i)); done
	for i in "${!stages[@]}"; do
		if [ ${#cpus[@]} -ge $wanted ]; then
			run_stage "$i" "$(printf '%s\n' "${cpus[@]:next:stage_cores[i]}" | paste -sd,)" &
			next=$((next + stage_cores[i]))
		else
			run_stage "$i" "$(usable_cpus | paste -sd,)"
		fi
	done
	wait
	stages=() stage_cores=()
}

verdict() {
	echo
	! cat "$logs/failed" 2>/dev/null && echo "== passed in $SECONDS s"
}
