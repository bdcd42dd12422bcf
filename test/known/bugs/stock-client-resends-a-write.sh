#!/bin/bash
# Expected to fail.
# A client sends a write without an id to a frozen node, gives up, and sends it to another, as stock clients do. It should count once.
# CONTROL=1 gives the write an id.
. "$(dirname "$0")/../lib.sh"
export GOMAXPROCS=2; cluster 3
write="${CONTROL:+ONCE rider:$(date +%s%6N) }INCR trips"
kill -STOP "${PID[n1]}"; exec 3<>/dev/tcp/127.0.0.1/$((P + 1)) || broken connect
printf '%s\r\n' "$write" >&3; sleep 2
[ "$(ask 2 "$write")" = :1 ] || broken "the second try failed"
kill -CONT "${PID[n1]}"; read -r -t 10 _ <&3
count=$(ask 2 GET trips); echo "one write counted $count times"; [ "$count" = 1 ]
