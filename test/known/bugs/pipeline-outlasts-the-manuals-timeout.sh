#!/bin/bash
# Expected to fail.
# A user with rate=50 sends 1,000 INCRs of one hash tag to the agent in one pipeline. Its timeout is 7 s, above the agent's, as the manual says.
# Some reply must come in that time. CONTROL=1 gives the user no rate.
. "$(dirname "$0")/../lib.sh"
rate=rate=50; [ -z "${CONTROL:-}" ] || rate=
secure_cluster 1 <<<"user promo on >promo-secret $rate ~promo:* +@all"; agent --ca "$W/creds/ca.pem"
py <<'PY'
from program import *
wire = agent(7)
must(wire, "AUTH", "promo", "promo-secret")
must(wire, "SET", "promo:count", 0)
try:
    print(tally(batch(wire, [f"INCR promo:{{final}}:{i}" for i in range(1000)])))
except TimeoutError:
    print("nothing came for 7 s, and the first key holds", must(login("promo"), "GET", "promo:{final}:0"))
    verdict(True)
PY
verdict $?
