#!/bin/bash
# A race.
# A one-threaded dispatcher takes a job number with blocking redis-py, and runs each job in a multiprocessing child. Its own node is frozen; two of three serve.
# Each dispatcher gets one SIGINT or SIGTERM (whose handler calls sys.exit) at a random moment, and should end. CONTROL=1 leaves the node alone.
. "$(dirname "$0")/../lib.sh"
cluster 3
cat >"$W/dispatcher.py" <<'PY'
import multiprocessing, os, signal, sys, time, redis
from regrid_redis import exactly_once
signal.signal(signal.SIGTERM, lambda *_: sys.exit(0)); signal.signal(signal.SIGINT, signal.default_int_handler)
r = exactly_once(redis.Redis("127.0.0.1", int(os.environ["P"]) + 1))
r.incr("jobs"); multiprocessing.Process(target=int).start(); print("up")
while True:
    r.incr("jobs")
    job = multiprocessing.Process(target=int); job.start(); job.join(); time.sleep(0.4)
PY
redis_py <<'PY'
import os, random, signal, subprocess, sys, time
E, N = os.environ, 40
ps = [subprocess.Popen([sys.executable, E["W"] + "/dispatcher.py"], stdout=subprocess.PIPE, stderr=open(f"{E['W']}/{i}.err", "w")) for i in range(N)]
for p in ps: p.stdout.readline()
if not E.get("CONTROL"): os.kill(int(E["PIDS"].split()[0]), signal.SIGSTOP)
time.sleep(4)
for i, p in enumerate(ps): p.send_signal([signal.SIGINT, signal.SIGTERM][i % 2]); time.sleep(0.14)
time.sleep(8)
alive = [i for i, p in enumerate(ps) if p.poll() is None]
for p in ps: p.kill(); p.wait()
print(len(alive), "of", N, "dispatchers ran on after their signal")
for i in alive: print("   ", [l.strip()[:90] for l in open(f"{E['W']}/{i}.err") if l[0] != " "])
sys.exit(10 if any("_await_running" in open(f"{E['W']}/{i}.err").read() for i in alive) else 0)
PY
verdict $?
