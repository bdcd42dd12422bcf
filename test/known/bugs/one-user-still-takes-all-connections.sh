#!/bin/bash
# A race.
# On a small node, one user's TLS connections each send 16 KB, until it is refused. Another user must still get one. CONTROL=1 sends 16 bytes.
. "$(dirname "$0")/../lib.sh"
"$BIN" creds --out "$W/creds" --hosts 127.0.0.1 >/dev/null 2>&1 || broken creds
printf 'user %s on >%s-secret ~%s:* +@all\n' a a a b b b c c c >"$W/creds/users.acl"
FLAGS="--max-memory 256MiB --creds $W/creds"; cluster 1 --creds "$W/creds"
py <<'PY'
from program import *
held, c = [], login("c")
try:
    while len(held) < 19000:
        held.append(wire := login("a"))
        wire("ECHO", "v" * (16 if CONTROL else 16000))
except (OSError, EOFError) as error:
    print("a was stopped by", repr(error))
print("a has", len(held), "connections")
try:
    while len(held) < 19000:
        held.append(login("a"))
except (OSError, EOFError):
    pass
refused = []
for _ in range(3):
    time.sleep(1.5)
    try:
        login("b")
    except (OSError, EOFError) as error:
        refused.append(repr(error))
print("b:", refused or "served")
try:
    print("c, who was there before:", c("SET", "c:k", "v"), c("SET", "c:k", "v" * 16000))
except (OSError, EOFError) as error:
    print("c, who was there before, is cut:", repr(error)); refused.append(error)
verdict(refused)
PY
verdict $?
