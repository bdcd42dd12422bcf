"""What the tests' Python programs share. lib.sh sets their environment."""

import collections
import os
import ssl
import sys
import time
from collections.abc import Iterable, Sequence
from typing import Any, NoReturn

from wire import Wire

CONTROL = os.environ.get("CONTROL") == "1"


def node(i: int, timeout: float = 120) -> Wire:
    return Wire(int(os.environ["P"]) + i, timeout)


def agent(timeout: float = 120) -> Wire:
    return node(60, timeout)


def signal_nodes(number: int, *nodes: int) -> None:
    """Sends a signal to some of the first three nodes."""
    for i in nodes:
        os.kill(int(os.environ["PIDS"].split()[i - 1]), number)


def login(user: str) -> Wire:
    """Connects to the first node over TLS. Each user has the password NAME-secret."""
    wire, context = node(1), ssl.create_default_context(cafile=os.environ["W"] + "/creds/ca.pem")
    wire.socket = context.wrap_socket(wire.socket, server_hostname="node.regrid.internal")
    wire.input = wire.socket.makefile("rb")
    if failed(reply := wire("AUTH", user, user + "-secret")):
        raise ConnectionError(reply)
    return wire


def failed(reply: object) -> bool:
    return isinstance(reply, bytes) and reply.startswith(b"-")


def must(wire: Wire, *command: object) -> Any:
    """Repeats a command that a busy machine has refused."""
    for _ in range(50):
        if not failed(reply := wire(*command)):
            return reply
        time.sleep(0.1)
    sys.exit(f"{command[0]}: {reply}")


def batch(wire: Wire, lines: Sequence[str]) -> list[Any]:
    wire.socket.sendall("".join(line + "\r\n" for line in lines).encode())
    return [wire.read() for _ in lines]


def tally(replies: Iterable[Any]) -> dict[str, int]:
    return dict(collections.Counter(r[:60].decode() if failed(r) else "ok" for r in replies))


def verdict(shows: object) -> NoReturn:
    sys.exit(10 if shows else 0)


def owner(key: str) -> int:
    """The number of the node that owns a key, by the first node's word."""
    wire = node(1)
    slot = int(wire("CLUSTER", "KEYSLOT", key)[1:])
    ranges = must(wire, "CLUSTER", "SLOTS")[1:]
    return next((int(r[3][2][1:]) - int(os.environ["P"])) % 1000 for r in ranges if int(r[1][1:]) <= slot <= int(r[2][1:]))


def tag_of(i: int) -> str:
    """A hash tag whose slot this node owns."""
    return next(tag for n in range(1000) if owner(tag := f"{{{n}}}") == i)


def micros() -> int:
    return time.time_ns() // 1000


def regrid(*words: str) -> list[str]:
    """A command line that talks to the first node."""
    return [os.environ["REGRID_BIN"], *words, "--addr", f"127.0.0.1:{int(os.environ['P']) + 1}"]
