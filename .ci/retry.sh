# Sourced by the scripts that download tools. Only downloads are ever retried.

retry() {
	local pause
	for pause in 5 20; do
		"$@" && return
		echo "$1 failed; trying again in $pause s" >&2
		sleep "$pause"
	done
	"$@"
}

# conda_environment DIR PACKAGE... also replaces an environment that is half made.
conda_environment() { rm -rf "$1" && micromamba create -q -y -c conda-forge -p "$@"; }
