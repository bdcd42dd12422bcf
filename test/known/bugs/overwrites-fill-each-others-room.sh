#!/bin/bash
# A race.
# A prefix has 12 lists of 1.3 MB, and room for three more. `import --overwrite` of its own export must succeed. CONTROL=1 leaves room for all twelve.
. "$(dirname "$0")/../lib.sh"
for i in 1 2 3; do start n$i $i; done
ALL=$(list $P 1 2 3); found $ALL --retry-window 2s; healthy $ALL || broken status
echo "promo: $((${CONTROL:-0} ? 48 : 20))MiB" >"$W/prefixes"; "$BIN" configure --addr $ALL --prefixes "$W/prefixes" || broken configure
py <<'PY'
import subprocess
from program import *
w = node(1)
for k in range(12):
    for _ in range(13):
        must(w, "RPUSH", "promo:%d" % k, *["x" * 1000] * 100)
subprocess.run(regrid("export", "--prefix", "promo:", os.environ["W"] + "/backup"), check=True)
for _ in range(39):  # The room is there.
    must(w, "RPUSH", "promo:spare", *["x" * 1000] * 100); time.sleep(0.05)
w("DEL", "promo:spare")
for k in range(12):
    w("LSET", "promo:%d" % k, 0, "spoilt")
time.sleep(5)
ran = subprocess.run(regrid("import", "--overwrite", os.environ["W"] + "/backup"), stderr=subprocess.PIPE, text=True)
print("still spoilt:", sum(w("LINDEX", "promo:%d" % k, 0) == b"$spoilt" for k in range(12)))
verdict(ran.returncode and "OOM" in ran.stderr)
PY
verdict $?
