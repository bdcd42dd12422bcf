#!/bin/bash
# A race.
# Needs root. Counters expire in 50 s. The power fails for 25 s, and ALL five return while clients keep sending INCR. No member is away when a slot serves.
# Past the deadline all must be gone. TAG= uses no hash tag. CONTROL=1: the clients begin 3 s after the cluster is healthy.
. "$(dirname "$0")/../lib.sh"; . "$KNOWN/machines.sh"
export P TAG=${TAG-'{t}'} KEYS=${KEYS:-400000}
load() { python3 - "$1" <<'PY'
import socket,os,threading,sys,random,time
P,T,K=int(os.environ['P']),os.environ['TAG'],int(os.environ['KEYS']); end=time.time()+float(sys.argv[1])
def run(w):
    while time.time()<end:
        try:
            s=socket.create_connection(('127.0.0.1',P+1+w%5)); f=s.makefile('rb')
            while time.time()<end:
                s.sendall(''.join(f'INCR {T}k{random.randint(1,K)}\r\n' for i in range(200)).encode())
                for i in range(200): f.readline()
        except OSError: time.sleep(.02)
ts=[threading.Thread(target=run,args=(w,)) for w in range(10)]
[t.start() for t in ts]; [t.join() for t in ts]
PY
}
cluster 5; (($(seq -f "SET ${TAG}k%.0f 1 EX 50" $KEYS | pipe 1 | grep -c OK) > KEYS)) || broken SET; t=$SECONDS; sleep 1
crash n1 n2 n3 n4 n5; sleep 25; boot n1 n2 n3 n4 n5
[ -n "${CONTROL:-}" ] || { load 10 & PID[load]=$!; }
for i in 1 2 3 4 5; do start n$i $i; done; healthy $ALL || broken health
if [ -n "${CONTROL:-}" ]; then sleep 3; load 3; else wait ${PID[load]}; unset 'PID[load]'; fi
while ((SECONDS < t + 55)); do sleep 0.2; done; healthy $ALL || broken health
# A late INCR makes a new key without an expiry (PTTL -1), which is right.
seq -f "PTTL ${TAG}k%.0f" $KEYS | pipe 2 >"$W/out"; refused=$(grep -c 'time of day' "$W/out"); served=$(grep -c '^:[0-9]' "$W/out")
echo "healthy, $((SECONDS - t - 50)) s past the deadline: $(grep -c '^:-2' "$W/out") gone, $(grep -c '^:-1' "$W/out") made anew, $served served late, $refused refused as overdue"
((served + refused == 0))
