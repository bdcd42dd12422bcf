#!/bin/bash
# A race.
# One hash tag holds 85% of a node's room, and its values are overwritten. An export must succeed. CONTROL=1 leaves the writes out.
. "$(dirname "$0")/../lib.sh"
FLAGS="--max-memory 512MiB"; cluster 1
py <<'PY'
import subprocess
from program import *
import random, threading
w, n = node(1), 0
while not failed(w("SET", "{z}%d" % n, "x" * 16000)):
    n += 1
keep = n * 85 // 100
for i in range(keep, n):
    w("DEL", "{z}%d" % i)
time.sleep(3); done, began = [0], time.time()
def write():
    while not CONTROL:
        for _ in range(20): w.send("SET", "{z}%d" % random.randrange(keep), random.choice("abcdefgh") * 16000)
        for _ in range(20): done[0] += not failed(w.read())
        time.sleep(0.005)
threading.Thread(target=write, daemon=True).start()
ran = subprocess.run(regrid("export", os.environ["W"] + "/backup"), stderr=subprocess.PIPE, text=True)
print(keep, "keys;", int(done[0] / (time.time() - began)), "writes a second;", int(time.time() - began), "s")
verdict(ran.returncode)
PY
verdict $?
