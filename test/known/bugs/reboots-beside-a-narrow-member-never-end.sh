#!/bin/bash
# Expected to fail.
# n5 sends 1 Mbit/s to its peers. n1 and n2 reboot, and are back at once, while a client at each of n3, n4 and n5 reads RATE random keys a second.
# Every slot must serve within SECS. CONTROL=1 has no clients. WHO="1 2 3 4 5" is a power cut.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/network.sh"
cluster 5
seq -f 'SET k%.0f 1' 30000 | pipe 1 >/dev/null
narrow "${MBIT:-1}" 5
cat >"$W/load.py" <<'PY'
import os, random, threading, time
from wire import Wire
def run(port):
    c = Wire(port)
    threading.Thread(target=lambda: [None for _ in iter(c.read, None)]).start()
    while True:
        c.socket.sendall(b"".join(b"GET k%d\r\n" % random.randrange(30000) for _ in range(int(os.environ.get("RATE", 500)) // 50))); time.sleep(0.02)
for i in map(int, os.environ.get("AT", "3 4 5").split()): threading.Thread(target=run, args=(int(os.environ["P"]) + i,)).start()
PY
for i in ${WHO:=1 2}; do kill -9 "${PID[n$i]}"; done; for i in $WHO; do stop n$i KILL; rm -r "$M/n$i"; done
for i in $WHO; do start n$i $i; done
((${CONTROL:-0})) || { python3 "$W/load.py" 2>/dev/null & PID[load]=$!; }
for ((began = SECONDS; SECONDS < began + ${SECS:-100}; )); do
	sleep 8; owned=0; each=
	for i in 1 2 3 4 5; do n=$(metrics $i | awk '$1 ~ /^regrid_(owned_slots|slots_owned)/ { print $2 }'); each+=" ${n:--}"; owned=$((owned + ${n:-0})); done
	echo "$((SECONDS - began)) s: $owned slots are owned ($each ); n5 has sent $(tc -s class show dev lo | awk '/Sent/ { print int($2 / 1000) }') kB"
	((owned == 16384)) && exit 0
done
exit 1
