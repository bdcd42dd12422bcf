"""A real connection that moves from node to node.

This and what uses it are written once, as coroutines. With a Wire that blocks they never suspend, and need no event loop.
"""

import contextlib
import copy
import functools
import random
import time
from collections.abc import Callable, Coroutine
from typing import Any, Protocol, TypeVar

from ._catalog import Catalog
from ._errors import REFUSED, code_of, unmarked
from ._greeting import Greeting, NoCredentials
from ._nodes import Address, Nodes
from ._resp import Command, Splitter, encode, error_of
from ._trouble import Silence, Trouble

_T = TypeVar("_T")

_BRIEF_HOLD = 0.75  # the longest hold for which a node's silence is simply waited out

# The second is needed by release 7 for commands of several keys, and gives the node's release.
_CHECK: list[Command] = [[b"CLUSTER", b"ID"], [b"CLIENT", b"CAPA", b"keywise", b"release", b"listing", b"numbers", b"ordinary"]]
_LIST: Command = [b"CLUSTER", b"NODES"]


class RefusedGreeting(Trouble):
    """Has a node's error to a command that sets a connection up."""


class Wire(Protocol):
    """A socket. It raises Trouble if it breaks, and Silence if it is silent for its patience."""

    async def open(self, address: Address, patience: float) -> None: ...
    async def write(self, data: bytes, patience: float) -> None: ...
    async def read(self, patience: float) -> bytes: ...
    async def sleep(self, seconds: float) -> None: ...
    def close(self) -> None: ...

    def start(self, work: Coroutine[Any, Any, None]) -> None:
        """Run it beside the caller."""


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
    def __init__(self, home: Address, nodes: Nodes, greeting: Greeting, new_wire: Callable[[], Wire]) -> None:
        self.wire, self._new_wire = new_wire(), new_wire
        # If set, a silent node is heard out until then, unless another answers. That tells a frozen node from a slow network.
        self.deadline = 0.0
        self.hear_until = 0.0  # the same, but it cuts no first patience short
        self._relief: Link | None = None  # a spare link that has answered, and takes over once this has broken
        self.address: Address | None = None  # where the wire leads
        self.key = b""  # the last that it has carried, which a scout reads
        self.openings = 0
        self.release = 0  # that of the node which was checked last
        self.closed = False
        self.login_refused = False
        self._home, self._nodes, self._greeting = home, nodes, greeting
        self._input = Splitter()
        self._checked = False  # whether the node is known to be of the right cluster
        self._owes_list = False  # whether the next reply but for pushes is the list of nodes
        self._proven = False  # whether this socket has done its work before
        self._astray = False  # whether the last address may be out of this client's reach
        nodes.seeds.add(home)

    @property
    def stale(self) -> bool:
        """Whether the list of nodes is due to be read."""
        return self._nodes.stale

    @property
    def _end(self) -> float:
        return self.deadline or self.hear_until

    async def ready(self, patience: float, check: bool = True) -> None:
        """Lead the wire to the best node, and set it up as the client set up its connection."""
        await self._greeting.vet()
        if self.closed:
            raise Trouble("the connection was closed")
        if self._nodes.is_due(self._home):
            self._doubt(self._home)
        for visit in self._nodes.take_visits():
            self.wire.start(visit())
        address = self._home if self._astray and not self.address else self._nodes.choose(self._home, self.address)
        if address != self.address:
            await self._open_any(address, patience, check)
        else:
            await self._greet([], patience, check)

    async def _open_any(self, address: Address, patience: float, check: bool) -> None:
        """A node that refuses, hangs up or fails the check takes no time, so the next gets the same turn."""
        until = time.monotonic() + patience
        while True:
            try:
                return await self._open(address, patience, check)
            except Trouble as error:
                if isinstance(error, Silence | RefusedGreeting | NoCredentials) or self.closed or time.monotonic() >= until:
                    raise
                self._nodes.failed(address)
                if not (another := self._nodes.another(self._home)):
                    raise
                address = another

    async def _open(self, address: Address, patience: float, check: bool = True) -> None:
        await self._connect(address, patience)
        await self._greet(await self._greeting.commands(), patience, check)

    async def _connect(self, address: Address, patience: float) -> None:
        self.drop()
        self.address, self._input, self._astray = address, Splitter(), not self._nodes.is_reachable(address)
        self.openings += 1
        began = time.monotonic()
        await self.wire.open(address, max(patience, min(1.5 * self._nodes.dial_time, self._end - began)))
        self._nodes.dial_time = time.monotonic() - began

    async def _greet(self, greeting: list[Command], patience: float, check: bool) -> None:
        """Take one round trip at most."""
        if check and self._checked:
            return await self.refresh_list(patience)
        questions = [] if not check else [*_CHECK, _LIST] if self.stale else _CHECK
        await self.send(greeting + questions, patience)
        for _ in greeting:
            error = error_of(await self.receive(patience))
            self.login_refused = code_of(error) == "WRONGPASS"
            if error:
                raise RefusedGreeting(error)
        if not questions:
            return
        cluster, release, *listing = [await self.receive(patience) for _ in questions]
        if code_of(error_of(cluster)) == "NOAUTH" and not self._nodes.needs_no_login:
            return  # the node will tell the client so
        if error_of(cluster) or not self._nodes.is_ours(cluster):
            raise Trouble(error_of(cluster) or "the node is of another cluster")
        self._checked = True
        self.release = int(release[1:]) if release.startswith(b":") else 0
        self._nodes.needs_no_login |= not self._greeting.login
        if listing and self.address:
            self._nodes.learn(listing[0], self.address)

    async def refresh_list(self, patience: float) -> None:
        """Ask for the list of nodes if it is due, in no caller's time: receive takes it in. No other reply may be owed."""
        if self.stale and not self._owes_list:
            self._nodes.expect_list()
            self._owes_list = True
            await self.send([_LIST], patience)

    @property
    def catalog(self) -> Catalog:
        return self._nodes.catalog

    async def update_catalog(self, patience: float) -> None:
        """Learn the commands again from a node of a newer release."""
        if self.release > self._nodes.catalog.release:
            (reply,) = await self.ask([[b"COMMAND"]], patience)
            if error_of(reply):
                raise Trouble(error_of(reply))
            self._nodes.catalog.learn(reply, self.release)

    async def send(self, commands: list[Command], patience: float) -> None:
        if commands:
            await self.wire.write(encode(commands), patience)

    async def receive(self, patience: float, hold: float = 0) -> bytes:
        """A healthy node may hold the reply back for hold seconds."""
        while not (reply := self._input.next()):
            if not (data := await (self._hear_out(patience, hold) if self._end else self.wire.read(patience))):
                raise Trouble("the node closed the connection")
            self._input.held += data
            self._astray = False
        if reply.startswith(b"-NOAUTH "):
            if self._greeting.login:
                raise Trouble("the node has withdrawn the login")
            if self._nodes.needs_no_login:
                self._greeting.want_login()
        if reply.startswith(b"-ERR max number of clients"):
            raise Trouble(error_of(reply))
        if self._owes_list and self.address and not reply.startswith(b">"):
            self._owes_list = False
            self._nodes.learn(reply, self.address)
            return await self.receive(patience, hold)
        return unmarked(reply) if reply.startswith(b"-") else reply

    async def _hear_out(self, patience: float, hold: float) -> bytes:
        def within(span: float) -> float:
            return max(min(span, self._end - time.monotonic()), 0.001)

        held, silences = time.monotonic() + hold, 0
        with contextlib.suppress(Silence):
            return await self.wire.read(within(patience + min(hold, _BRIEF_HOLD)) if self.deadline else patience)
        at_balancer = self.address == self._home and self._nodes.may_be_balancer(self._home)
        other, witness, beside = self._new_spare(), self._new_spare(), self._new_spare()
        try:
            while self.address and not self._relief and time.monotonic() + 0.001 < self._end:
                turn_ends = time.monotonic() + patience
                if time.monotonic() >= held or not await witness._vouches(self.address, within(patience)):
                    if silences == 0:  # it gets its turn again, since only this socket may be dead
                        self._nodes.failed(self.address)
                    if (silences or at_balancer) and self._nodes.another(self._home):
                        beside._dismiss()
                        beside, other._astray = self._try_home_beside(within(patience)), False
                    if await other._answers(within(patience)):
                        self._relief = other
                        break
                    silences += 1
                    patience *= 1 if silences % 2 else 2
                with contextlib.suppress(Silence):
                    return await self.wire.read(within(turn_ends - time.monotonic()))
                self._relief = beside if beside._proven else None
            raise Silence("the node was silent")
        finally:
            witness.drop()
            if other is not self._relief:
                other.drop()
            if beside is not self._relief:
                beside._dismiss()

    def _try_home_beside(self, patience: float) -> "Link":
        """Home may be frozen, or a balancer and the only way, so its try takes no other's turn. The link is proven if it answers."""
        spare = Link(self._home, self._nodes, copy.copy(self._greeting), self._new_wire)

        async def try_home() -> None:
            try:
                with contextlib.suppress(Trouble):
                    await spare._open(self._home, patience)
                    spare._proven = True
            finally:
                if spare.closed or not spare._proven:
                    spare.drop()

        self.wire.start(try_home())
        return spare

    def _dismiss(self) -> None:
        """Leave a socket that another thread is using for that to close. Each marks before it looks, so one sees the other."""
        self.closed = True
        if self._proven:
            self.drop()

    def _new_spare(self) -> "Link":
        spare = Link(self._home, self._nodes, self._greeting, self._new_wire)
        spare._astray = self._astray
        return spare

    async def _answers(self, patience: float) -> bool:
        try:
            await self.ready(patience)
        except Trouble:
            self.leave()
            return False
        return True

    async def _vouches(self, address: Address, patience: float) -> bool:
        """Tell whether a node that may hold a reply back for long still speaks on another connection."""
        try:
            await (self.ask([[b"PING"]], patience) if self.address else self._open(address, patience))
        except Trouble as error:
            self.drop()
            return not isinstance(error, Silence)
        return True

    def abandon(self) -> None:
        """Note that the caller has given up waiting, perhaps too soon for silence to show."""
        if self.address:
            self._doubt(self.address)

    def _doubt(self, address: Address) -> None:
        scout = Link(self._home, self._nodes, copy.copy(self._greeting), self._new_wire)
        scout.key = self.key
        self._nodes.doubt(address, functools.partial(scout._visit, address))

    async def _visit(self, address: Address) -> None:
        """Try a node in no caller's time. If it is out of this client's reach, home may be the only way."""
        if not await self._serves(address) and not self._nodes.is_reachable(address):
            await self._serves(self._home)

    async def _serves(self, address: Address) -> bool:
        began, patience = time.monotonic(), patience_for(0)
        try:
            await self._open(address, patience)
            if self.key and self._checked:  # a node that is cut off answers all else
                (reply,) = await self.ask([[b"EXISTS", self.key]], patience)
                if code_of(error_of(reply)) in REFUSED:
                    raise Trouble(error_of(reply))
        except Trouble:
            self.leave()
            return False
        except BaseException:  # its event loop has ended, as it may after every call
            if self._nodes.add_silence(address, time.monotonic() - began) >= patience:
                self.leave()
                if not self._nodes.is_reachable(address):
                    self._doubt(self._home)
            raise
        else:
            self.worked()
            return True
        finally:
            self.drop()

    async def ask(self, commands: list[Command], patience: float) -> list[bytes]:
        await self.send(commands, patience)
        return [await self.receive(patience) for _ in commands]

    def mistrust(self) -> None:
        """Have the next ready ask the node something."""
        self._checked = False

    def worked(self) -> None:
        if self.address:
            self._nodes.answered(self.address)
        self._proven = True

    def broke(self, error: Trouble) -> str:
        """Return the trouble. A socket that merely closes after good work is no sign of a bad address: balancers do that."""
        trouble = f"CLUSTERDOWN no node answered: {error!r}, at {self.address}"
        if self._proven and not isinstance(error, Silence):
            self.drop()
        else:
            self.leave()
        if self._relief:
            self._take_over(self._relief)
        return trouble

    def _take_over(self, spare: "Link") -> None:
        self.wire, self.address, self._input, self._checked = spare.wire, spare.address, spare._input, spare._checked
        self._astray, self.login_refused, self._relief, self.release = False, False, None, spare.release
        self.openings += 1
        if self.address:
            self._nodes.answered(self.address)
        if self.closed:
            self.drop()

    def leave(self) -> None:
        if self.address and not self.closed:
            self._nodes.failed(self.address)
        self.drop()

    def drop(self) -> None:
        self.wire.close()
        self.address, self._checked, self._proven, self._owes_list = None, False, False, False

    def close(self) -> None:
        self.closed = True
        self.wire.close()
