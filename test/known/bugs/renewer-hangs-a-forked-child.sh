#!/bin/bash
# A race.
# One-threaded workers hold leases with blocking redis-py over TLS, and fork children that write. The nodes are restarted in turn.
# The leases' threads then dial. A child that is forked while one holds a lock of OpenSSL hangs for good. It is a race, so each worker holds 18 leases.
# CONTROL=1 takes no lease.
. "$(dirname "$0")/../lib.sh"
"$BIN" creds --out "$W/creds" --hosts 127.0.0.1 >/dev/null 2>&1 || broken creds
FLAGS="--creds $W/creds"; cluster 3 --creds "$W/creds"
cat >"$W/app.py" <<'PY'
import contextlib, faulthandler, os, signal, sys, time, redis
from regrid_redis import exactly_once, Registers
P, W, E = int(os.environ["P"]), os.environ["W"], os.environ
def worker():
    password = open(W + "/creds/writer.password").read().strip()
    r = exactly_once(redis.Redis("127.0.0.1", P + 1, ssl=True, ssl_ca_certs=W + "/creds/ca.pem", password=password)); r.get("done")
    stack, children, jobs = contextlib.ExitStack(), [], 0
    for i in range(0 if E.get("CONTROL") else 18):
        own = exactly_once(redis.Redis("127.0.0.1", P + 1 + i % 3, ssl=True, ssl_ca_certs=W + "/creds/ca.pem", password=password))
        stack.enter_context(Registers(own).lease(f"zone{os.getpid()}.{i}", "me", ttl=4))
    while not os.path.exists(W + "/end"):
        if (child := os.fork()) == 0:
            faulthandler.dump_traceback_later(15)
            try: r.incr("done")
            finally: os._exit(0)
        children.append(child); jobs += 1; time.sleep(0.03)
        children = [child for child in children if not os.waitpid(child, os.WNOHANG)[0]]
    time.sleep(18)
    hung = [child for child in children if not os.waitpid(child, os.WNOHANG)[0]]
    for child in hung: os.kill(child, signal.SIGKILL)
    print(f"{len(hung)} of {jobs} children hung", flush=True); os._exit(10 if hung else 0)
workers = [os.fork() or worker() for _ in range(1)]
print("up", flush=True)
sys.exit(max(os.waitstatus_to_exitcode(os.waitpid(w, 0)[1]) for w in workers))
PY
# It has shown only with the system's Python, whose OpenSSL is 3.0.
ln -s "$(redis_py <<<'import redis; print(redis.__path__[0])')" "$W/redis" || broken redis-py
PYTHONPATH=$KNOWN/../../clients/python:$W timeout 200 python3 -B "$W/app.py" >"$W/app.out" 2>"$W/app.err" & app=$!
until grep -qx up "$W/app.out"; do kill -0 $app || broken "the program"; sleep 0.1; done; sleep 3
for ((end = SECONDS + ${DUR:-100}, i = 1; SECONDS < end; i = i % 3 + 1)); do stop n$i; start n$i $i; healthy $ALL --creds "$W/creds"; sleep 1; done
touch "$W/end"; sleep 16; grep -A1 '^Thread' "$W/app.err" | grep File | sort | uniq -c; wait $app; code=$?; tail -n 2 "$W/app.out"; verdict $code
