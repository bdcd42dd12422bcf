#!/bin/bash
# Expected to fail.
# "A team that floods gets errors itself, while others are served." One user pushes another's script out of a node's cache, and takes all its followed
# prefixes, watches and connections. Each time the other user gets the error. CONTROL=1 takes one of each.
. "$(dirname "$0")/../lib.sh"
"$BIN" creds --out "$W/creds" --hosts 127.0.0.1 >/dev/null 2>&1 || broken creds
printf 'user %s on >%s-secret ~%s:* +@all\n' a a a b b b >"$W/creds/users.acl"
FLAGS="--max-clients 100 --max-memory 2GiB --creds $W/creds"; cluster 3 --creds "$W/creds"
py <<'PY'
from program import *
a, b, refused = login("a"), login("b"), []
def upto(n: int) -> range:
    return range(1 if CONTROL else n)
def check(what: str, reply: object) -> None:
    refused.extend([what] * failed(reply))
def connect(user: str) -> Wire | bytes:
    try:
        return login(user)
    except (OSError, EOFError):
        return b"-refused"

sha = b("SCRIPT", "LOAD", "return 'b'")[1:]
for i in upto(4096):
    a("SCRIPT", "LOAD", f"return {i}")
check("EVALSHA", b("EVALSHA", sha, 1, "b:1"))

held = [login("a") for _ in upto(16)]
for i, follower in enumerate(held):
    follower("PSUBSCRIBE", f"a:p{i}:*")
check("PSUBSCRIBE", login("b")("PSUBSCRIBE", "b:*"))

size = len(upto(4096))
for n in upto(60):
    if size:
        held.append(login("a"))
        size //= 1 + failed(held[-1]("SUBSCRIBE", *[f"a:{n}-{i}" for i in range(size)]))
check("SUBSCRIBE", login("b")("SUBSCRIBE", "b:a-longer-name"))

held += [connect("a") for _ in upto(100)]
check("a connection", connect("b"))
print("the other user was refused:", refused)
verdict(refused)
PY
verdict $?
