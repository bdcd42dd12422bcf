#!/bin/bash
# A race.
# One node of five is dead behind a port forwarder, such as docker-proxy or a sidecar, which accepts and then closes. The clients' own node then freezes.
# Three serve, so no write should fail at a timeout of 2 s. CONTROL=1 leaves the forwarder out.
. "$(dirname "$0")/../lib.sh"
cluster 5; export LAST=${PID[n5]}
redis_py <<'PY'
import os, signal, socket, sys, threading, time, redis
from concurrent.futures import ThreadPoolExecutor
from regrid_redis import exactly_once
E = os.environ; P = int(E["P"])
clients = [exactly_once(redis.Redis("127.0.0.1", P + 1), timeout=2) for _ in range(60)]
for client in clients: client.incr("k")
os.kill(int(E["LAST"]), signal.SIGKILL); time.sleep(1)
def forward(listener):
    while True: listener.accept()[0].close()
if not E.get("CONTROL"): threading.Thread(target=forward, args=[socket.create_server(("127.0.0.1", P + 5))], daemon=True).start()
time.sleep(3); os.kill(int(E["PIDS"].split()[0]), signal.SIGSTOP)
with ThreadPoolExecutor(len(clients)) as threads: writes = [threads.submit(client.incr, "k") for client in clients]
failed = sum(write.exception() is not None for write in writes)
print(failed, "of", len(writes), "writes failed")
sys.exit(10 if failed else 0)
PY
verdict $?
