#!/usr/bin/env bash
# Draws the plots of journal/beside-release-5.md, with gnuplot:
#
#   scripts/plot.sh journal/figures.txt
#
# Each line of the file is one from `scripts/figures.sh -s`, after "new" for release 6 or "old" for release 5.
set -euo pipefail
results=$(realpath "${1:?name the file of results}")
cd "$(dirname "$0")/../journal"

# by_rate BUILD prints the rate and p99 of each step of rush-750. A blank line parts the runs.
by_rate() {
	sed -En "s/^$1 rush-750 rate=([0-9]+) .* p99=([0-9.]+) .*/\1 \2/p" "$results" |
		awk '$1 < 0.7 * last { print "" } { print $1 / 1000, $2; last = $1 }'
}

# by_second BUILD ROW does the same for each second after the five of the warm-up.
by_second() {
	sed -En "s/^$1 $2 .* each_p99=([0-9.,]+).*/\1/p" "$results" |
		awk -F, '{ for (i = 6; i <= NF; i++) print i - 5.5, $i; print "" }'
}

# draw FILE SETTINGS OLD NEW
draw() {
	gnuplot <<-EOF
		set terminal svg size 760,340 font "sans-serif,13" background "white"
		set output "$1"
		set logscale y; set yrange [1:20000]; set ylabel "p99, ms"; set grid; set key top left reverse Left
		$2
		plot "$3" with linespoints pt 7 ps 0.3 lc "#b0b0b0" title "Release 5", "$4" with linespoints pt 7 ps 0.3 lc "#0057b8" title "Release 6"
	EOF
}

points=$(mktemp -d)
trap 'rm -rf "$points"' EXIT
for build in old new; do
	by_rate $build >"$points/rate-$build"
	by_second $build silent >"$points/second-$build"
done
draw p99-by-rate.svg 'set xlabel "Thousands of operations answered a second"' "$points"/rate-{old,new}
draw p99-by-second.svg 'set xlabel "Seconds; the zone is silent in the shaded ones"
	set object rectangle from 7, graph 0 to 17, graph 1 behind fc "#f6e8d0" fs solid noborder' "$points"/second-{old,new}
