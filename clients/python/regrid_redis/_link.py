"""A real connection that moves from node to node.

This and what uses it are written once, as coroutines. With a Wire that blocks they never suspend, and need no event loop.
"""

import random
from collections.abc import Coroutine
from typing import Any, Protocol, TypeVar

from ._errors import code_of
from ._greeting import Greeting
from ._nodes import Address, Nodes
from ._resp import Command, Splitter, encode, error_of

_T = TypeVar("_T")


class Wire(Protocol):
    """A socket. It raises OSError if it breaks, and TimeoutError if it is silent for its patience."""

    async def open(self, address: Address, patience: float) -> None: ...
    async def write(self, data: bytes, patience: float) -> None: ...
    async def read(self, patience: float) -> bytes: ...
    async def sleep(self, seconds: float) -> None: ...
    def close(self) -> None: ...


def run_blocking(work: Coroutine[Any, Any, _T]) -> _T:
    try:
        work.send(None)
    except StopIteration as done:
        result: _T = done.value
        return result
    raise AssertionError("blocking work never suspends")


def patience_for(silences: int) -> float:
    """A healthy node answers within a second, and nearly always within half of that. Lasting silence may be a slow network."""
    return 0.5 * (1 << min(silences // 2, 16))


def pause_after(attempt: int) -> float:
    return min(0.005 * (1 << min(attempt, 7)), 0.5) * random.uniform(0.5, 1.5)


class Link:
    def __init__(self, home: Address, nodes: Nodes, greeting: Greeting, wire: Wire) -> None:
        self.wire = wire
        self.address: Address | None = None  # where the wire leads
        self.openings = 0
        self.closed = False
        self.login_refused = False
        self._home, self._nodes, self._greeting = home, nodes, greeting
        self._input = Splitter()
        self._checked = False  # whether the node is known to be of the right cluster
        self._proven = False  # whether this socket has done its work before
        self._astray = False  # whether the last address may be out of this client's reach
        nodes.seeds.add(home)

    async def ready(self, patience: float, check: bool = True) -> None:
        """Lead the wire to the best node, and set it up as the client set up its connection."""
        if self.closed:
            raise ConnectionError("the connection was closed")
        address = self._home if self._astray else self._nodes.choose(self._home, self.address)
        if address != self.address:
            await self._open(address, patience)
        if check and (not self._checked or self._nodes.stale):
            await self._check(patience)

    async def _open(self, address: Address, patience: float) -> None:
        self.drop()
        self.address, self._input, self._astray = address, Splitter(), not self._nodes.is_reachable(address)
        self.openings += 1
        await self.wire.open(address, patience)
        if error := next(filter(None, map(error_of, await self.ask(await self._greeting.commands(), patience))), ""):
            self.login_refused = self.login_refused or code_of(error) == "WRONGPASS"
            raise ConnectionError(f"the login was refused: {error}")

    async def _check(self, patience: float) -> None:
        questions = [[b"CLUSTER", b"ID"], [b"CLUSTER", b"NODES"]]
        cluster, *listing = await self.ask(questions if self._nodes.stale else questions[:1], patience)
        if code_of(error_of(cluster)) == "NOAUTH":
            return  # the node will tell the client so
        if error_of(cluster) or not self._nodes.is_ours(cluster):
            raise ConnectionError(error_of(cluster) or "the node is of another cluster")
        self._checked = True
        if listing:
            self._nodes.learn(listing[0])

    async def send(self, commands: list[Command], patience: float) -> None:
        if commands:
            await self.wire.write(encode(commands), patience)

    async def receive(self, patience: float) -> bytes:
        while not (reply := self._input.next()):
            if not (data := await self.wire.read(patience)):
                raise ConnectionError("the node closed the connection")
            self._input.held += data
            self._astray = False
        if self._greeting.login and reply.startswith(b"-NOAUTH "):
            raise ConnectionError("the node has withdrawn the login")
        return reply

    async def ask(self, commands: list[Command], patience: float) -> list[bytes]:
        await self.send(commands, patience)
        return [await self.receive(patience) for _ in commands]

    def worked(self) -> None:
        if self.address:
            self._nodes.answered(self.address)
        self._proven = True

    def broke(self, error: OSError) -> str:
        """Return the trouble. A socket that merely closes after good work is no sign of a bad address: balancers do that."""
        trouble = f"CLUSTERDOWN no node answered: {error!r}, at {self.address}"
        if self._proven and not isinstance(error, TimeoutError):
            self.drop()
        else:
            self.leave()
        return trouble

    def leave(self) -> None:
        if self.address and not self.closed:
            self._nodes.failed(self.address)
        self.drop()

    def drop(self) -> None:
        self.wire.close()
        self.address, self._checked, self._proven = None, False, False

    def close(self) -> None:
        self.closed = True
        self.wire.close()
