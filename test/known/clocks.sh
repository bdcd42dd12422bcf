# Sourced after lib.sh and machines.sh. Starts three nodes whose wall clocks can be set.
clock_faults
clock() { local seconds=$1 i; shift; for i; do printf -- "$seconds" >"$W/clock$i"; done; }   # the error, and the nodes
up() { local i; for i; do CHAOS_CLOCK_FILE=$W/clock$i start n$i $i; done; }
whole() { healthy $ALL || broken health; sleep 1; }
set_keys() { local i; for i in {1..20}; do [ "$(await 20 2 SET k$i v EX 3600)" = +OK ] || broken SET; done; }
all_served() { seq -f 'EXISTS k%.0f' 20 | pipe 2 >"$W/out"; sort "$W/out" | uniq -c; (($(grep -c '^:1' "$W/out") == 20)); }
clock 0 1 2 3; boot n1 n2 n3; up 1 2 3; ALL=$(list $P 1 2 3); found $ALL; whole
