"""regrid's own commands. Times are in seconds, and an absent register has version 0."""

import math
import time
from typing import Any, NamedTuple

import redis
import redis.asyncio

Text = str | bytes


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


def _verdict(reply: list[Any]) -> Verdict:
    return Verdict(reply[0] == 1, reply[1])


def _millis(seconds: float) -> int:
    return math.ceil(seconds * 1000)


def _options(ttl: float | None = None, **numbers: int | None) -> list[str | int]:
    numbers["PX"] = None if ttl is None else _millis(ttl)
    return [word for name, number in numbers.items() if number is not None for word in (name, number)]


class _Stopwatch:
    """Starts before each request, so it runs out before the cluster's does."""

    def __init__(self, client: Any, key: Text, token: int, until: float) -> None:
        self.token = token  # the fencing token, to pass to whatever the lease protects
        self._client, self._key, self._until = client, key, until
        self._ended = False

    def remaining(self) -> float:
        """Return the seconds for which the lease is surely still held, unless someone deletes its key."""
        return 0 if self._ended else max(self._until - time.monotonic(), 0)

    def _renewed(self, until: float, reply: list[Any]) -> bool:
        applied = _verdict(reply).applied
        self._until, self._ended = max(self._until, until), self._ended or not applied
        return applied


class Lease(_Stopwatch):
    """A granted lease. Its methods return False if it was already lost."""

    def renew(self, ttl: float) -> bool:
        until = time.monotonic() + ttl
        return self._renewed(until, self._client.execute_command("LEASE.RENEW", self._key, self.token, _millis(ttl)))

    def release(self) -> bool:
        self._ended = True
        return _verdict(self._client.execute_command("LEASE.RELEASE", self._key, self.token)).applied


class AsyncLease(_Stopwatch):
    """A granted lease. Its methods return False if it was already lost."""

    async def renew(self, ttl: float) -> bool:
        until = time.monotonic() + ttl
        return self._renewed(until, await self._client.execute_command("LEASE.RENEW", self._key, self.token, _millis(ttl)))

    async def release(self) -> bool:
        self._ended = True
        return _verdict(await self._client.execute_command("LEASE.RELEASE", self._key, self.token)).applied


class Registers:
    def __init__(self, client: redis.Redis | redis.RedisCluster) -> None:
        self._client = client
        self._send: Any = client.execute_command

    def get(self, key: Text) -> Register:
        return Register(*self._send("REG.GET", key))

    def wait(self, key: Text, version: int, timeout: float) -> Register:
        """Read once the version is another or the time is up."""
        return Register(*self._send("REG.WAIT", key, version, _millis(timeout)))

    def set(self, key: Text, value: Text, *, if_version: int | None = None, ttl: float | None = None) -> Verdict:
        return _verdict(self._send("REG.SET", key, value, *_options(ttl, IFVER=if_version)))

    def add(self, key: Text, delta: int, *, minimum: int | None = None, maximum: int | None = None) -> Sum:
        """Add, unless the sum would be out of bounds."""
        reply = self._send("REG.ADD", key, delta, *_options(MIN=minimum, MAX=maximum))
        return Sum(*_verdict(reply), reply[2])

    def patch(self, key: Text, offset: int, data: Text, *, if_version: int | None = None) -> Verdict:
        return _verdict(self._send("REG.PATCH", key, offset, data, *_options(IFVER=if_version)))

    def delete(self, key: Text, *, if_version: int | None = None) -> Verdict:
        return _verdict(self._send("REG.DEL", key, *_options(IFVER=if_version)))

    def acquire(self, key: Text, holder: Text, ttl: float) -> Lease | None:
        """Return the lease, or None if it is held."""
        until = time.monotonic() + ttl
        applied, token = _verdict(self._send("LEASE.ACQUIRE", key, holder, _millis(ttl)))
        return Lease(self._client, key, token, until) if applied else None


class AsyncRegisters:
    """The methods of regrid_redis.Registers, as coroutines."""

    def __init__(self, client: redis.asyncio.Redis | redis.asyncio.RedisCluster) -> None:
        self._client = client
        self._send: Any = client.execute_command

    async def get(self, key: Text) -> Register:
        return Register(*await self._send("REG.GET", key))

    async def wait(self, key: Text, version: int, timeout: float) -> Register:
        return Register(*await self._send("REG.WAIT", key, version, _millis(timeout)))

    async def set(self, key: Text, value: Text, *, if_version: int | None = None, ttl: float | None = None) -> Verdict:
        return _verdict(await self._send("REG.SET", key, value, *_options(ttl, IFVER=if_version)))

    async def add(self, key: Text, delta: int, *, minimum: int | None = None, maximum: int | None = None) -> Sum:
        reply = await self._send("REG.ADD", key, delta, *_options(MIN=minimum, MAX=maximum))
        return Sum(*_verdict(reply), reply[2])

    async def patch(self, key: Text, offset: int, data: Text, *, if_version: int | None = None) -> Verdict:
        return _verdict(await self._send("REG.PATCH", key, offset, data, *_options(IFVER=if_version)))

    async def delete(self, key: Text, *, if_version: int | None = None) -> Verdict:
        return _verdict(await self._send("REG.DEL", key, *_options(IFVER=if_version)))

    async def acquire(self, key: Text, holder: Text, ttl: float) -> AsyncLease | None:
        until = time.monotonic() + ttl
        applied, token = _verdict(await self._send("LEASE.ACQUIRE", key, holder, _millis(ttl)))
        return AsyncLease(self._client, key, token, until) if applied else None
