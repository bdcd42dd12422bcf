"""Gets one connection's calls answered, by whichever node can.

It is written once, as coroutines. With a Wire that blocks they never suspend, and need no event loop.
"""

import random
import time
from typing import Protocol

from ._call import Call, keep_order
from ._clock import Clock
from ._nodes import Address, Nodes
from ._resp import Command, Splitter, encode, error_of
from ._session import Session


class Wire(Protocol):
    """A real connection to one node at a time. It raises OSError if it breaks, or is silent for its patience."""

    async def open(self, address: Address, patience: float) -> None: ...
    async def write(self, data: bytes, patience: float | None) -> None: ...
    async def read(self, patience: float | None) -> bytes: ...
    async def sleep(self, seconds: float) -> None: ...
    def close(self) -> None: ...


def _patience_for(attempt: int) -> float:
    """A healthy node answers within a second, and nearly always within half of that."""
    return 0.5 * (1 << min(attempt // 2, 2))


def _pause_after(attempt: int) -> float:
    return min(0.005 * (1 << min(attempt, 7)), 0.5) * random.uniform(0.5, 1.5)


class Courier:
    def __init__(self, home: Address, nodes: Nodes, wire: Wire) -> None:
        self.session = Session(nodes.scripts)
        self._home, self._nodes, self._wire = home, nodes, wire
        self._clock = Clock()
        self._address: Address | None = None  # where the wire leads
        self._checked = False  # whether that node is known to be of the right cluster
        self._input = Splitter()
        self._closed = False
        self._waiting_since = 0.0  # since when commands have waited with no batch being answered in time
        nodes.seeds.add(home)

    async def connect(self) -> None:
        """Give each known node a try, and fail as the last one did."""
        tries = len(self._nodes.all)
        for attempt in range(tries + 1):
            try:
                return await self._ready(_patience_for(attempt))
            except OSError:
                self._leave()
                if attempt == tries:
                    raise

    def close(self) -> None:
        self._closed = True
        self._wire.close()

    def accept(self, data: bytes) -> None:
        self.session.add(data)
        self._waiting_since = time.monotonic()

    async def next_replies(self) -> bytes:
        """Return the replies to the next batch of commands, if there is one."""
        batch = self.session.next_batch()
        if await self._deliver(batch):
            self._waiting_since = time.monotonic()
        return b"".join(call.reply for call in batch)

    async def _deliver(self, batch: list[Call]) -> bool:
        """Settle every call, and tell whether that was in time."""
        deadline = self._waiting_since + self._nodes.timeout + max((call.hold for call in batch), default=0)
        attempt = passes = 0
        while calls := [call for call in batch if not call.reply]:
            if attempt > 0 and (time.monotonic() >= deadline or self._closed):
                for call in calls:
                    call.give_up()
                return False
            if attempt > 0:
                await self._wire.sleep(_pause_after(attempt - 1))
            await self._attempt(calls, _patience_for(attempt), passes)
            attempt += 1
            if fence := max(call.fence for call in calls):
                self._clock.move_past(fence)
                passes += 1
            keep_order(batch)
        return True

    async def _attempt(self, calls: list[Call], patience: float, passes: int) -> None:
        try:
            await self._ready(patience)
            # A client that has sent only its first command may not have logged in yet.
            if self.session.greeting or not calls[0].ends_batch:
                await self._check(patience)
            micros = self._clock.next(passes)
            attempts = [call.attempt(micros) for call in calls]
            await self._wire.write(encode(command for commands in attempts for command in commands), patience)
            for call, commands in zip(calls, attempts, strict=True):
                call.judge(await self._receive(len(commands), patience + call.hold))
        except OSError as error:
            for call in calls:
                call.trouble = f"CLUSTERDOWN no node answered: {error!r}, at {self._address}"
        if any(not call.reply and call.trouble.startswith(("CLUSTERDOWN ", "UNKNOWN ")) for call in calls):
            self._leave()
        elif self._address:
            self._nodes.answered(self._address)

    async def _ready(self, patience: float) -> None:
        """Lead the wire to the best node, and set it up as the client set up its connection."""
        if self._closed:
            raise ConnectionError("the connection was closed")
        address = self._nodes.choose(self._home, self._address)
        if address == self._address:
            return
        self._wire.close()
        self._address, self._checked, self._input = address, False, Splitter()
        await self._wire.open(address, patience)
        for reply in await self._ask(list(self.session.greeting.values()), patience):
            if error_of(reply):
                self.session.over = True  # on a new connection the client may have a newer password
                raise ConnectionError(f"the login was refused: {error_of(reply)}")

    async def _check(self, patience: float) -> None:
        stale = self._nodes.stale
        if self._checked and not stale:
            return
        questions = [[b"CLUSTER", b"ID"], [b"CLUSTER", b"NODES"]]
        cluster, *listing = await self._ask(questions if stale else questions[:1], patience)
        if error_of(cluster).startswith("NOAUTH "):
            return  # the node will tell the client so
        if error_of(cluster) or not self._nodes.is_ours(cluster):
            raise ConnectionError(error_of(cluster) or "the node is of another cluster")
        self._checked = True
        if listing:
            self._nodes.learn(listing[0])

    async def _ask(self, commands: list[Command], patience: float) -> list[bytes]:
        await self._wire.write(encode(commands), patience)
        return await self._receive(len(commands), patience)

    async def _receive(self, count: int, patience: float) -> list[bytes]:
        replies: list[bytes] = []
        while len(replies) < count:
            reply = self._input.next()
            if reply.startswith(b"-ERR max number of clients"):
                raise ConnectionError("the node has too many clients")
            if reply:
                replies.append(reply)
            elif data := await self._wire.read(patience):
                self._input.held += data
            else:
                raise ConnectionError("the node closed the connection")
        return replies

    def _leave(self) -> None:
        if self._address and not self._closed:
            self._nodes.failed(self._address)
        self._wire.close()
        self._address = None
