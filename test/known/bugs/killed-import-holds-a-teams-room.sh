#!/bin/bash
# Expected to fail.
# An import is killed while it waits for room, and its key is deleted. The empty prefix must take writes again. CONTROL=1 ends the import with SIGTERM.
. "$(dirname "$0")/../lib.sh"
cluster 3
py <<'PY'
import subprocess
from program import *
w = node(1)
for _ in range(120):
    must(w, "RPUSH", "promo:list", *["x" * 1000] * 100)
subprocess.run(regrid("export", "--prefix", "promo:", os.environ["W"] + "/backup"), check=True)
w("DEL", "promo:list"); open(os.environ["W"] + "/prefixes", "w").write("promo: 8MiB\n"); subprocess.run(regrid("configure", "--prefixes", os.environ["W"] + "/prefixes"), check=True); time.sleep(3)
importing = subprocess.Popen(regrid("import", "--overwrite", os.environ["W"] + "/backup"), stderr=subprocess.DEVNULL)
time.sleep(10); importing.send_signal(15 if CONTROL else 9); importing.wait()
w("DEL", "promo:list"); time.sleep(10)
print(reply := w("SET", "promo:new", 1))
verdict(failed(reply))
PY
verdict $?
