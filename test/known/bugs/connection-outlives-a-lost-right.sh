#!/bin/bash
# Expected to fail: a race.
# A connection has written without an id, and is never silent for 0.2 s. It loses a right, and must be closed within 4 s.
# It can use only the rights that are left. CONTROL=1 sends the write under an id.
. "$(dirname "$0")/../lib.sh"
secure_cluster 1 <<<"user a on >a-secret ~a:* ~x:* +@all"
py <<'PY'
import signal
from program import *
a = login("a")
must(a, *(["ONCE", f"lane@{micros()}"] if CONTROL else []), "SET", "a:1", 1)
with open(os.environ["W"] + "/creds/users.acl", "w") as users:
    users.write("user a on >a-secret ~a:* +@all\n")
signal_nodes(signal.SIGHUP, 1)
end = time.monotonic() + 4
try:
    while time.monotonic() < end:
        reply = a("GET", "x:1")
        time.sleep(0.01)
except (EOFError, OSError):
    verdict(False)
print("after 4 s it is open, and gets", reply)
verdict(True)
PY
verdict $?
