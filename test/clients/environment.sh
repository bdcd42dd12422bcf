# Sourced after .ci/retry.sh. install_tools puts redis-cli, Python and their libraries and linters in $tools.

tools=${XDG_CACHE_HOME:-$HOME/.cache}/regrid-ci/redis-clients-3

install_tools() {
	[ -x "$tools/bin/mypy" ] ||
		retry conda_environment "$tools" redis-server=8.8 redis-py=7.4 limits=5.8 django=5.2 ruff=0.16 mypy=2.3 hatchling pip
}
