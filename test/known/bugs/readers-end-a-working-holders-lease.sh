#!/bin/bash
# A race.
# One user holds a lease of 3 s, renews it, and has a key bound to it. Through another connection it writes a second key with IFLEASE in a script, as Assign does, one write at a time.
# Another user, who may only read the bound key, floods it. The holder must keep its lease. CONTROL=1 leaves the IFLEASE writes out.
. "$(dirname "$0")/../lib.sh"
"$BIN" creds --out "$W/creds" --hosts 127.0.0.1 >/dev/null 2>&1 || broken creds
printf 'user holder on >holder-secret ~* +@all\nuser reader on >reader-secret %%R~{d}zone* +@all\n' >"$W/creds/users.acl"
FLAGS="--max-memory 2GiB --creds $W/creds"; cluster 3 --creds "$W/creds"
py <<'PY'
import threading, multiprocessing
from program import *
load, conns, depth = os.environ.get("LOAD", "script"), int(os.environ.get("CONNS", 400)), int(os.environ.get("DEPTH", 8))
holder = login("holder")
read = ["GET", "{d}zone"] if load == "get" else ["EVAL_RO", "for i = 1, 250000 do end return 0", 1, "{d}zone"]
def flood():
    wire = login("reader")
    go.wait()
    for _ in range(depth):
        wire.send(*read)
    while True:
        wire.read(); wire.send(*read)
def crowd():
    for _ in range(conns // 2):
        threading.Thread(target=flood, daemon=True).start()
    time.sleep(60)
fork = multiprocessing.get_context("fork"); go = fork.Event()
for _ in range(2):
    fork.Process(target=crowd, daemon=True).start()
time.sleep(2 + conns / 200)
token = must(holder, "LEASE.ACQUIRE", "{d}lease", "me", 3000)[2][1:]
must(holder, "REG.SET", "{d}zone", "v" * (1 << 20 if load == "get" else 1), "BOUND", "{d}lease", token)
assert not failed(first := login("reader")(*read)), first
writes = []
def work():
    wire = login("holder")
    while True:
        writes.append(wire("EVAL", "return redis.call('REG.SET', KEYS[1], 'v', 'IFLEASE', KEYS[2], ARGV[1])", 2, "{d}work", "{d}lease", token)); time.sleep(float(os.environ.get("PAUSE", 0.01)))
for _ in range(0 if CONTROL else int(os.environ.get("WORKERS", 1))):
    threading.Thread(target=work, daemon=True).start()
go.set()
end, replies, waits, lost = time.monotonic() + 12, [], [], False
while time.monotonic() < end and not lost:
    began = time.monotonic()
    replies.append(reply := holder("LEASE.RENEW", "{d}lease", token, 3000)); waits.append(time.monotonic() - began)
    if not failed(reply):
        lost = (reply[1] if isinstance(reply, list) else reply) == b":0"
    time.sleep(0.02 if failed(reply) else 1)
print("renewals:", tally(replies), f"median {sorted(waits)[len(waits) // 2]:.3f} s, longest {max(waits):.3f} s; last", reply, "LOST" if lost else "kept")
print("fenced writes of the other key:", tally(writes))
verdict(lost or any(map(failed, writes + replies)))
PY
verdict $?
