#!/bin/bash
# A race.
# Outages must not count toward the retry window. Writes with ids run; then, for two windows, the disks of three of
# five nodes take STEP seconds for each commit, which is more than a request may wait. The callers repeat their ids all along.
# With CONTROL=1 the disks stall outright, for as long. Needs root, for loop devices.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/machines.sh"
tools mkfs.ext4 python3
for n in n1 n2 n3; do truncate -s 100M "$W/$n.img"; mkfs.ext4 -q "$W/$n.img" && mkdir "$W/$n" || broken mkfs; attach $n; done
for i in 1 2 3 4 5; do start n$i $i; done
ALL=$(list $P 1 2 3 4 5); found $ALL --retry-window "${WINDOW:-8}s"; healthy $ALL || broken status
py <<'PY'
import collections, os, subprocess, threading, time
from wire import Wire
env = os.environ.get
window, port, over = int(env("WINDOW", 8)), int(env("P")) + 5, threading.Event()
def ask(w, commands):
    for c in commands: w.send(*c)
    return [w.read() for _ in commands]
def freeze(flag):
    for p in [subprocess.Popen(["fsfreeze", flag, f"{env('W')}/n{n}"]) for n in (1, 2, 3)]: p.wait()
def slow_disks():
    freeze("-f")
    while not over.wait(1000 if env("CONTROL") else float(env("STEP", 1.3))): freeze("-u"); time.sleep(0.002); freeze("-f")
    freeze("-u")
def other_traffic():
    w = Wire(port)
    while not over.wait(0.2): others.update(r[:12] if r[:1] == b"-" else "ok" for r in ask(w, [("INCR", f"busy{i}") for i in range(int(env("BUSY", 30)))]))
w, start, others = Wire(port), time.monotonic(), collections.Counter()
writes = [("ONCE", f"lane{i}@{time.time_ns() // 1000}", "INCR", f"k{i}") for i in range(200)]
if set(ask(w, writes)) != {b":1"}: raise SystemExit(2)
threads = [threading.Thread(target=f) for f in (slow_disks, other_traffic)]
began, during, answered = time.monotonic(), collections.Counter(), set()
try:
    [t.start() for t in threads]; time.sleep(2.5)
    while time.monotonic() < began + 2 * window:   # The callers keep trying.
        replies = ask(w, writes); during.update(r[:12] for r in replies); time.sleep(0.3)
        answered |= {i for i, r in enumerate(replies) if r == b":1"}
    start += time.monotonic() - began
finally:
    over.set(); [t.join() for t in threads]
time.sleep(2)
replies, outside = ask(w, writes), time.monotonic() - start
expired = {i for i, r in enumerate(replies) if b"IDEXPIRED" in r}
print(f"during the outage: other writes {dict(others)}; repeats {dict(during)}")
print(f"after {outside:.1f} s outside it, of a window of {window} s: {len(expired)} of 200 IDEXPIRED; {len(expired - answered)} of those had only errors throughout the outage")
raise SystemExit(2 if outside > window - 1 else 10 if expired else 0)
PY
verdict $?
