# Sourced by .ci/run. It runs stages side by side, each on cores of its own, and the next
# as soon as enough are free. A failure stops no other stage, so one run shows all.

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

# run_stages starts each, in order, as soon as enough CPUs are free.
run_stages() {
	local free i cores ended
	local -A lent=()
	mapfile -t free < <(usable_cpus)
	local all=${#free[@]}
	for i in "${!stages[@]}"; do
		cores=$((stage_cores[i] < all ? stage_cores[i] : all))
		while ((${#free[@]} < cores)); do
			wait -n -p ended "${!lent[@]}"
			mapfile -t -O ${#free[@]} free < <(tr , '\n' <<<"${lent[$ended]}")
			unset "lent[$ended]"
		done
		local cpus
		cpus=$(IFS=, && echo "${free[*]:0:cores}")
		run_stage "$i" "$cpus" &
		lent[$!]=$cpus free=("${free[@]:cores}")
	done
	wait
}

verdict() {
	echo
	! cat "$logs/failed" 2>/dev/null && echo "== passed in $SECONDS s"
}
