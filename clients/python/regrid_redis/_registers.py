"""regrid's own commands. Times are in seconds, and an absent register has version 0."""

import asyncio
import contextlib
import enum
import threading
from collections.abc import AsyncIterator, Iterator
from typing import Any, NamedTuple

import redis
import redis.asyncio

from ._errors import code_of, unknown_id
from ._leases import Hold, LeaseLost, Send, Text, millis, try_acquire
from ._link import run_blocking
from ._waiting import AsyncWait, BlockingWait, despite_cancellation


class Register(NamedTuple):
    version: int
    value: Text | None


class Verdict(NamedTuple):
    applied: bool
    version: int


class Sum(NamedTuple):
    applied: bool
    version: int
    number: int


class Outcome(NamedTuple):
    ran: bool
    reply: Any  # as the node gave it, if the write ran


def _verdict(reply: list[Any]) -> Verdict:
    return Verdict(reply[0] == 1, reply[1])


def _options(ttl: float | None = None, **numbers: int | None) -> list[str | int]:
    numbers["PX"] = None if ttl is None else millis(ttl)
    return [word for name, number in numbers.items() if number is not None for word in (name, number)]


async def _resolve(send: Send, key: Text, unknown: BaseException | Text) -> Outcome:
    operation = unknown if isinstance(unknown, str | bytes) else unknown_id(unknown)
    if operation is None:
        raise ValueError(f"the error names no write with an unknown outcome: {unknown!r}")
    try:
        return Outcome(True, await send("REG.RESOLVE", key, operation))
    except redis.ResponseError as error:
        if code_of(str(error)) == "NOTAPPLIED":
            return Outcome(False, None)
        raise


class _Granted:
    def __init__(self, hold: Hold) -> None:
        self.key = hold.key
        self.token = hold.token  # the fencing token, to pass to whatever the lease protects
        self._hold = hold

    def remaining(self) -> float:
        """Return the seconds for which the lease is surely still held, unless someone deletes its key."""
        return self._hold.remaining()


class Lease(_Granted):
    """A granted lease. Its methods return False if it was already lost."""

    def renew(self, ttl: float) -> bool:
        return run_blocking(self._hold.renew(ttl))

    def release(self) -> bool:
        return run_blocking(self._hold.release())


class AsyncLease(_Granted):
    """A granted lease. Its methods return False if it was already lost."""

    async def renew(self, ttl: float) -> bool:
        return await self._hold.renew(ttl)

    async def release(self) -> bool:
        return await self._hold.release()


class _Untied(enum.Enum):
    """The default is not None, which acquire gives for a lease that is held by another."""

    UNTIED = enum.auto()


Held = _Granted | tuple[Text, int] | _Untied  # a lease in the slot of the key to be written, or its key and token
_UNTIED = _Untied.UNTIED


def _ties(if_lease: Held, bound: Held = _UNTIED) -> Iterator[Text | int]:
    for name, lease in ("IFLEASE", if_lease), ("BOUND", bound):
        if not isinstance(lease, _Untied):
            yield from (name, lease.key, lease.token) if isinstance(lease, _Granted) else (name, *lease)


class Registers:
    """With if_lease, a write applies only while that is held. With bound, the key also vanishes when the lease ends."""

    def __init__(self, client: redis.Redis | redis.RedisCluster) -> None:
        self._client = client
        self._send: Any = client.execute_command

    async def _send_blocking(self, *words: Any) -> Any:
        return self._send(*words)

    def get(self, key: Text) -> Register:
        return Register(*self._send("REG.GET", key))

    def wait(self, key: Text, version: int, timeout: float) -> Register:
        """Read once the version is another or the time is up. It holds no pooled connection."""
        return Register(*run_blocking(BlockingWait(self._client).send_once("REG.WAIT", key, version, millis(timeout))))

    def set(
        self,
        key: Text,
        value: Text,
        *,
        if_version: int | None = None,
        ttl: float | None = None,
        if_lease: Held = _UNTIED,
        bound: Held = _UNTIED,
    ) -> Verdict:
        return _verdict(self._send("REG.SET", key, value, *_options(ttl, IFVER=if_version), *_ties(if_lease, bound)))

    def add(
        self, key: Text, delta: int, *, minimum: int | None = None, maximum: int | None = None, if_lease: Held = _UNTIED
    ) -> Sum:
        """Add, unless the sum would be out of bounds."""
        reply = self._send("REG.ADD", key, delta, *_options(MIN=minimum, MAX=maximum), *_ties(if_lease))
        return Sum(*_verdict(reply), reply[2])

    def patch(self, key: Text, offset: int, data: Text, *, if_version: int | None = None, if_lease: Held = _UNTIED) -> Verdict:
        return _verdict(self._send("REG.PATCH", key, offset, data, *_options(IFVER=if_version), *_ties(if_lease)))

    def delete(self, key: Text, *, if_version: int | None = None, if_lease: Held = _UNTIED) -> Verdict:
        return _verdict(self._send("REG.DEL", key, *_options(IFVER=if_version), *_ties(if_lease)))

    def resolve(self, key: Text, unknown: BaseException | Text) -> Outcome:
        """Settle a write, given its UNKNOWN error or its id. If it has not run, it never will.

        This raises UNKNOWN again while the cluster is out of reach, IDEXPIRED after the retry window,
        and the write's own error if it had one.
        """
        return run_blocking(_resolve(self._send_blocking, key, unknown))

    def acquire(self, key: Text, holder: Text, ttl: float) -> Lease | None:
        """Return the lease, or None if it is held. It is the caller's to renew and release."""
        hold = run_blocking(try_acquire(self._send_blocking, key, holder, ttl))
        return Lease(hold) if hold else None

    @contextlib.contextmanager
    def lease(self, key: Text, holder: Text, ttl: float, *, wait: float | None = None) -> Iterator[Lease]:
        """Wait in line for a lease, renew it from a thread during the block, and release it.

        This raises TimeoutError if the lease is still held after wait seconds, and LeaseLost if it ended before the block.
        """
        hold = BlockingWait(self._client).take(key, holder, ttl, wait)
        done = threading.Event()
        try:
            BlockingWait(self._client).keep(hold, ttl, done)
            yield Lease(hold)
        finally:
            try:
                held = run_blocking(hold.end(BlockingWait(self._client).send_once))
            finally:
                if not hold.inherited:  # a child has no such thread, and may have its lock held
                    done.set()
        if not held:
            raise LeaseLost(f"the lease {key!r} ended before its block")


class AsyncRegisters:
    """The methods of regrid_redis.Registers, as coroutines."""

    def __init__(self, client: redis.asyncio.Redis | redis.asyncio.RedisCluster) -> None:
        self._client = client
        self._send: Any = client.execute_command

    async def get(self, key: Text) -> Register:
        return Register(*await self._send("REG.GET", key))

    async def wait(self, key: Text, version: int, timeout: float) -> Register:
        return Register(*await AsyncWait(self._client).send_once("REG.WAIT", key, version, millis(timeout)))

    async def set(
        self,
        key: Text,
        value: Text,
        *,
        if_version: int | None = None,
        ttl: float | None = None,
        if_lease: Held = _UNTIED,
        bound: Held = _UNTIED,
    ) -> Verdict:
        return _verdict(await self._send("REG.SET", key, value, *_options(ttl, IFVER=if_version), *_ties(if_lease, bound)))

    async def add(
        self, key: Text, delta: int, *, minimum: int | None = None, maximum: int | None = None, if_lease: Held = _UNTIED
    ) -> Sum:
        reply = await self._send("REG.ADD", key, delta, *_options(MIN=minimum, MAX=maximum), *_ties(if_lease))
        return Sum(*_verdict(reply), reply[2])

    async def patch(
        self, key: Text, offset: int, data: Text, *, if_version: int | None = None, if_lease: Held = _UNTIED
    ) -> Verdict:
        return _verdict(await self._send("REG.PATCH", key, offset, data, *_options(IFVER=if_version), *_ties(if_lease)))

    async def delete(self, key: Text, *, if_version: int | None = None, if_lease: Held = _UNTIED) -> Verdict:
        return _verdict(await self._send("REG.DEL", key, *_options(IFVER=if_version), *_ties(if_lease)))

    async def resolve(self, key: Text, unknown: BaseException | Text) -> Outcome:
        return await _resolve(self._send, key, unknown)

    async def acquire(self, key: Text, holder: Text, ttl: float) -> AsyncLease | None:
        hold = await try_acquire(self._send, key, holder, ttl)
        return AsyncLease(hold) if hold else None

    @contextlib.asynccontextmanager
    async def lease(self, key: Text, holder: Text, ttl: float, *, wait: float | None = None) -> AsyncIterator[AsyncLease]:
        hold = await AsyncWait(self._client).take(key, holder, ttl, wait)
        keeper = asyncio.create_task(AsyncWait(self._client).keep(hold, ttl))

        async def end() -> bool:
            try:
                return await hold.end(AsyncWait(self._client).send_once)
            finally:
                keeper.cancel()

        try:
            yield AsyncLease(hold)
        finally:
            held = await despite_cancellation(end())
        if not held:
            raise LeaseLost(f"the lease {key!r} ended before its block")
