"""Takes and keeps leases. It is written once, as coroutines, for both kinds of client."""

import contextlib
import math
import secrets
import time
from collections.abc import Awaitable, Callable
from typing import Any

import redis

Text = str | bytes
Send = Callable[..., Awaitable[Any]]

# Those who wait stand in a line, which all clients share: see clients/SPEC.md. It only decides who asks first.
_TICKET_SIZE = 8
_TURN = 0.1  # how long a free lease is left to the first in line
_JOIN = """local line = (redis.call('GET', KEYS[1]) or '') .. ARGV[1]
redis.call('SET', KEYS[1], line:sub(-4096 * #ARGV[1]), 'EX', 86400)"""
_LEAVE = """local line = redis.call('GET', KEYS[1]) or ''
local from, to = line:find(ARGV[1], 1, true)
if not from then return end
line = (ARGV[2] and '' or line:sub(1, from - 1)) .. line:sub(to + 1)
if line == '' then redis.call('DEL', KEYS[1]) else redis.call('SET', KEYS[1], line, 'KEEPTTL') end"""


class LeaseLost(redis.RedisError):
    """The lease ended before the block that it guarded."""


def millis(seconds: float) -> int:
    return math.ceil(seconds * 1000)


def _bytes(text: Text | None) -> bytes:
    return text.encode() if isinstance(text, str) else text or b""


class Hold:
    """A granted lease. Its stopwatch starts before each request, so it runs out before the cluster's does."""

    def __init__(self, send: Send, key: Text, token: int, until: float) -> None:
        self.token = token
        self._send, self._key, self._until = send, key, until
        self._ended = False

    def remaining(self) -> float:
        return 0 if self._ended else max(self._until - time.monotonic(), 0)

    async def renew(self, ttl: float) -> bool:
        until = time.monotonic() + ttl
        applied: bool = (await self._send("LEASE.RENEW", self._key, self.token, millis(ttl)))[0] == 1
        self._until, self._ended = max(self._until, until), self._ended or not applied
        return applied

    async def release(self) -> bool:
        self._ended = True
        applied: bool = (await self._send("LEASE.RELEASE", self._key, self.token))[0] == 1
        return applied

    async def freshen(self, ttl: float) -> bool:
        """Renew a grant that was slow to arrive, and tell whether it has time left. The renewal may be as slow."""
        if self.remaining() < ttl * 2 / 3:
            await self.renew(ttl)
        return self.remaining() > ttl / 10

    async def keep(self, ttl: float, pause: Callable[[float], Awaitable[object]]) -> None:
        """Renew three times within the ttl, until the lease is lost or pause returns something true."""
        while self.remaining() > 0 and not await pause(max(self.remaining() - ttl * 2 / 3, 0.01)):
            with contextlib.suppress(redis.RedisError):  # the stopwatch says when it is too late
                await self.renew(ttl)

    async def end(self) -> bool:
        """Release, and tell whether the lease was held until now."""
        held = self.remaining() > 0
        with contextlib.suppress(redis.RedisError):  # it then expires by itself
            held = await self.release() and held
        return held


async def try_acquire(send: Send, key: Text, holder: Text, ttl: float) -> Hold | None:
    until = time.monotonic() + ttl
    applied, token, _ = await send("LEASE.ACQUIRE", key, holder, millis(ttl))
    return Hold(send, key, token, until) if applied == 1 else None


async def take_in_turn(send: Send, key: Text, holder: Text, ttl: float, wait: float | None) -> Hold:
    """Raise TimeoutError if the lease has not come after wait seconds."""
    deadline = time.monotonic() + (math.inf if wait is None else wait)
    while not await (hold := await _await_grant(send, key, holder, ttl, deadline)).freshen(ttl):
        if time.monotonic() >= deadline:
            raise TimeoutError(f"the lease {key!r} came too late to use")
    return hold


async def _await_grant(send: Send, key: Text, holder: Text, ttl: float, deadline: float) -> Hold:
    waiter = _Waiter(send, key, deadline)
    if not await waiter.read_line() and (hold := await try_acquire(send, key, holder, ttl)):
        return hold
    hold = None
    try:
        await waiter.change_line(_JOIN)
        while hold is None:
            await waiter.await_vacancy()
            if await waiter.await_turn():
                hold = await try_acquire(send, key, holder, ttl)
        return hold
    finally:
        await waiter.change_line(_LEAVE, *(["won"] if hold else []))


class _Waiter:
    def __init__(self, send: Send, key: Text, deadline: float) -> None:
        self._send, self._key, self._deadline = send, key, deadline
        name = _bytes(key)
        self._line = b"regrid-line=" + name if b"{" in name or b"}" in name else b"regrid-line:{%b}" % name
        self._ticket = secrets.token_urlsafe(6).encode()
        self._version = 0

    async def read_line(self, seconds: float = 0) -> bytes:
        """Wait so long for a change. A key near the limit has no room for a line, and a user may have no right to it."""
        try:
            self._version, line = await self._send("REG.WAIT", self._line, self._version, millis(seconds))
        except redis.ResponseError:
            return b""
        return _bytes(line)

    async def change_line(self, script: str, *how: str) -> None:
        with contextlib.suppress(redis.RedisError):  # a line that is wrong costs order and nothing else
            await self._send("EVAL", script, 1, self._line, self._ticket, *how)

    async def await_vacancy(self) -> None:
        version, _ = await self._send("REG.GET", self._key)
        while version != 0:
            if (left := self._deadline - time.monotonic()) <= 0:
                raise TimeoutError(f"the lease {self._key!r} is held")
            version, _ = await self._send("REG.WAIT", self._key, version, millis(min(left, 60)))

    async def await_turn(self) -> bool:
        """Tell whether to ask for the lease. A waiter with n before it waits about log2(n) turns, unless the line moves."""
        before = self._place(await self.read_line())
        until = time.monotonic() + _TURN * before.bit_length()
        while (left := until - time.monotonic()) > 0:
            if self._place(await self.read_line(left)) != before:
                return False
        return True

    def _place(self, line: bytes) -> int:
        """Count the tickets before this one. One that was passed over is owed a turn."""
        return max(line.find(self._ticket), 0) // _TICKET_SIZE
