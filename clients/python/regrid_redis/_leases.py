"""Takes and keeps leases. It is written once, as coroutines, for both kinds of client."""

import contextlib
import math
import os
import sys
import time
from collections.abc import Awaitable, Callable
from typing import Any

import redis

Text = str | bytes
Send = Callable[..., Awaitable[Any]]

# A cluster client that finds no node raises the second, which is no RedisError.
CLIENT_ERRORS = (redis.RedisError, redis.exceptions.RedisClusterException)

# The longest time between looks at a stopwatch, since sleeps stand still while the machine is suspended.
_GLANCE = 0.25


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
        self._ended = False
        self._process = os.getpid()

    @property
    def inherited(self) -> bool:
        """Whether this process is a fork of the one that took it."""
        return os.getpid() != self._process

    def remaining(self) -> float:
        return 0 if self._ended else max(self._left(), 0)

    async def renew(self, ttl: float, send: Send | None = None) -> bool:
        left = countdown(ttl)
        applied: bool = (await (send or self._send)("LEASE.RENEW", self.key, self.token, millis(ttl)))[0] == 1
        self._left, self._ended = max(self._left, left, key=lambda read: read()), self._ended or not applied
        return applied

    async def release(self, send: Send | None = None) -> bool:
        self._ended = True
        applied: bool = (await (send or self._send)("LEASE.RELEASE", self.key, self.token))[0] == 1
        return applied

    async def freshen(self, ttl: float) -> bool:
        """Renew a grant that was slow to arrive, and tell whether it has time left. The renewal may be as slow."""
        if self.remaining() < ttl * 2 / 3:
            await self.renew(ttl)
        return self.remaining() > ttl / 10

    async def keep(self, ttl: float, pause: Callable[[float], Awaitable[object]], send: Send) -> None:
        """Renew three times within the ttl, until the lease is lost or pause returns something true."""
        while self.remaining() > 0 and not await pause(min(max(self.remaining() - ttl * 2 / 3, 0.01), _GLANCE)):
            if self.remaining() <= ttl * 2 / 3:
                with contextlib.suppress(*CLIENT_ERRORS):  # the stopwatch says when it is too late
                    await self.renew(ttl, send)

    async def end(self) -> bool:
        """Release, and tell whether the lease was held until now. A forked child leaves it to its parent, whose block goes on."""
        held = self.remaining() > 0
        if self.inherited:
            return held
        with contextlib.suppress(*CLIENT_ERRORS):  # it then expires by itself
            held = await self.release() and held
        return held


async def try_acquire(send: Send, key: Text, holder: Text, ttl: float) -> Hold | None:
    left = countdown(ttl)
    applied, token, _ = await send("LEASE.ACQUIRE", key, holder, millis(ttl))
    return Hold(send, key, token, left) if applied == 1 else None
