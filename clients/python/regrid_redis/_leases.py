"""Takes and keeps leases. It is written once, as coroutines, for both kinds of client."""

import contextlib
import math
import sys
import time
from collections.abc import Awaitable, Callable
from typing import Any

import redis

from ._endings import Ending

Text = str | bytes
Send = Callable[..., Awaitable[Any]]

# A cluster client that finds no node raises the second, which is no RedisError.
CLIENT_ERRORS = (redis.RedisError, redis.exceptions.RedisClusterException)

# The longest time between looks at a stopwatch, since sleeps stand still while the machine is suspended.
_GLANCE = 0.25

# How long a lease is kept for a release that waits. What it waits behind may never end.
_CLOSING = 10.0


def _uptime() -> float:
    """Read a clock that goes on while the machine is suspended. A jump ahead ends leases early, which is safe."""
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    return time.time()


def countdown(ttl: float) -> Callable[[], float]:
    """Start one, and return what reads it. The cluster's clocks go on through a suspend, and time.monotonic does not."""
    monotonic, up = time.monotonic(), _uptime()
    return lambda: ttl - max(time.monotonic() - monotonic, _uptime() - up)


class LeaseLost(redis.RedisError):
    """The lease ended before the block that it guarded."""


def millis(seconds: float) -> int:
    return math.ceil(seconds * 1000)


class Hold:
    """A granted lease. Its stopwatch starts before each request, so it runs out before the cluster's does."""

    def __init__(self, send: Send, key: Text, token: int, left: Callable[[], float]) -> None:
        self.token = token
        self._send, self.key, self._left = send, key, left
        self._ended = Ending()
        self._closing_until = 0.0  # set while it has ended only in that its block's release is under way

    @property
    def inherited(self) -> bool:
        """Whether this process is a fork of the one that took it."""
        return self._ended.inherited

    def remaining(self) -> float:
        return 0 if self._ended.is_set() else max(self._left(), 0)

    async def renew(self, ttl: float, send: Send | None = None) -> bool:
        left = countdown(ttl)
        applied: bool = (await (send or self._send)("LEASE.RENEW", self.key, self.token, millis(ttl)))[0] == 1
        if applied:
            self._left = max(self._left, left, key=lambda read: read())
        else:
            self._closing_until = 0
            self._ended.set()
        return applied

    async def release(self, send: Send | None = None) -> bool:
        self._ended.set()
        applied: bool = (await (send or self._send)("LEASE.RELEASE", self.key, self.token))[0] == 1
        return applied

    async def freshen(self, ttl: float) -> bool:
        """Renew a grant that was slow to arrive, and tell whether it has time left. The renewal may be as slow."""
        if self.remaining() < ttl * 2 / 3:
            await self.renew(ttl)
        return self.remaining() > ttl / 10

    def _left_to_keep(self) -> float:
        return self._left() if time.monotonic() < self._closing_until else self.remaining()

    async def keep(self, ttl: float, pause: Callable[[float], Awaitable[object]], send: Send) -> None:
        """Renew three times within the ttl, until the lease is lost or released, or pause returns something true."""
        while (left := self._left_to_keep()) > 0 and not await pause(min(max(left - ttl * 2 / 3, 0.01), _GLANCE)):
            if 0 < self._left_to_keep() <= ttl * 2 / 3:
                with contextlib.suppress(*CLIENT_ERRORS):  # the stopwatch says when it is too late
                    await self.renew(ttl, send)

    async def end(self, send_apart: Send) -> bool:
        """Release, and tell whether the lease was held until now. A forked child leaves it to its parent, whose block goes on.

        It is kept for a while, since the release may have to wait for one of the client's connections.
        """
        held = self.remaining() > 0
        if self.inherited:
            return held
        self._closing_until = time.monotonic() + _CLOSING if held else 0
        try:
            with contextlib.suppress(*CLIENT_ERRORS):  # it then expires by itself
                held = await self._release_despite_the_pool(send_apart) and held
        finally:
            self._closing_until = 0
        return held

    async def _release_despite_the_pool(self, send_apart: Send) -> bool:
        try:
            return await self.release()
        except redis.ConnectionError:  # as when the pool is full
            return await self.release(send_apart)


async def try_acquire(send: Send, key: Text, holder: Text, ttl: float) -> Hold | None:
    left = countdown(ttl)
    applied, token, _ = await send("LEASE.ACQUIRE", key, holder, millis(ttl))
    return Hold(send, key, token, left) if applied == 1 else None
