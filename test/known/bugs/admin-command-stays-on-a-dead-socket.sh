#!/bin/bash
# Expected to fail.
# The Python package reaches a node through a balancer, which forgets the connection. REGRID STATUS could be repeated on a new one, but waits a minute.
# It must be answered within 15 s. CONTROL=1 sends DBSIZE.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/package.sh"
FLAGS="--advertise 127.0.0.1:$((P + 60))"; start n1 1; found "$(list $P 1)"
py <<'PY'
import contextlib, socket, threading, redis
from program import *
from regrid_redis import exactly_once
balancer, remembered = socket.create_server(("127.0.0.1", int(os.environ["P"]) + 60)), set()
def beside(work: Any, *args: object) -> threading.Thread:
    (thread := threading.Thread(target=work, args=args, daemon=True)).start()
    return thread
def relay(source: socket.socket, target: socket.socket) -> None:
    remembered.add(source)
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if source in remembered:
                target.sendall(data)
def balance() -> None:
    while True:
        front, back = balancer.accept()[0], node(1).socket
        beside(relay, front, back), beside(relay, back, front)
beside(balance)
client, replies = exactly_once(redis.Redis(*balancer.getsockname())), []
def call() -> None:
    replies.append(client.execute_command(*(["DBSIZE"] if CONTROL else ["REGRID", "STATUS"])))
call()
remembered.clear()
(second := beside(call)).join(15)
print("still waiting after 15 s" if second.is_alive() else f"{len(replies)} of 2 were answered")
verdict(second.is_alive())
PY
verdict $?
