#!/bin/bash
# Expected to fail.
# 45 are booked, and the count is reset and charged 45 by hand, which voids the booking. After an export and
# an import, giving it back must not erase that charge. CONTROL=1 leaves those two out.
. "$(dirname "$0")/../lib.sh"
JOIN=$(list $((P + 20)) 1); start n1 1; ALL=$(list $P 1); found $ALL --retry-window 4s; healthy $ALL || broken status
python3 - "$BIN" "$ALL" "$KNOWN/../../docs/recipes.md" <<'PY'
import os, subprocess, sys, time
from wire import Wire
regrid, nodes, page = sys.argv[1:]
script = next(s for s in (s.split("```")[0] for s in open(page).read().split("```lua\n")[1:]) if "LBOUND" in s)
c, key, end, backup = Wire(int(os.environ["P"]) + 1), "s:{d}", int(time.time() * 1000) + 3600000, os.environ["W"] + "/backup"
def move(*words): return c("EVAL", script, 3, key, key + ":regrid-bookings", key + ":regrid-moves", end, *words, "ride")[1:]
assert move(45, "UBOUND", 1000) == [b":45", b":45"]
c("SET", key, 0, "KEEPTTL"); c("INCRBY", key, 45)
if not os.environ.get("CONTROL"):
    for words in ("export", "--prefix", "s:"), ("import", "--replace"): subprocess.run([regrid, *words, "--addr", nodes, backup], check=True)
print("giving it back gave", got := move(-45, "LBOUND", 0)); sys.exit(0 if got == [b":45", b":0"] else 10)
PY
verdict $?
