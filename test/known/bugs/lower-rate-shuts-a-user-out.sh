#!/bin/bash
# A race.
# A user sends reads at its rate of 20,000, which is lowered to 100. Seconds later, some must be served. CONTROL=1 lets it rest before the change.
. "$(dirname "$0")/../lib.sh"
CREDS=$W/creds; "$BIN" creds --out "$CREDS" >/dev/null || broken creds
echo "user pay on >pay-secret ~pay:* +@all rate=20000" >"$CREDS/users.acl"
FLAGS="--creds $CREDS"; cluster 3 --creds "$CREDS"
py <<'PY'
from program import *
pay, CREDS = login("pay"), os.environ["W"] + "/creds"
def served(seconds, size, pause):
    end, replies = time.time() + seconds, []
    while time.time() < end:
        replies += batch(pay, ["GET pay:k"] * size)
        time.sleep(pause)
    count = sum(not failed(r) for r in replies)
    print(f"{count} of {len(replies)} served in {seconds} s; the last got {replies[-1][:70]}")
    return count
assert served(4, 500, 0) > 80_000
time.sleep(2 * CONTROL)
open(f"{CREDS}/next", "w").write("user pay on >pay-secret ~pay:* +@all rate=100\n")
os.rename(f"{CREDS}/next", f"{CREDS}/users.acl")
time.sleep(6) if CONTROL else served(6, 500, 0)
time.sleep(3)
verdict(served(10, 1, 0.1) == 0)
PY
verdict $?
