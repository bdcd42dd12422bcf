"""Waits for a lease. Waiters stand in a line, which all clients share: see clients/SPEC.md. It only decides who asks first."""

import contextlib
import math
import secrets
import time
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, Protocol

import redis

from ._errors import REFUSED, code_of, unknown_id
from ._leases import CLIENT_ERRORS, Hold, Send, Text, millis, try_acquire

_TICKET_SIZE = 8
# A ticket starts with one of these. Its waiter marks it as present just before it passes others.
_UNMARKED, _MARKED = b".", b"!"
_RETURNED = b"#$%&*+"  # one that was passed comes back with the next of these, and is left twice as much time with each
_TURN = 0.1  # how long a free lease is left to the first in line
_MAX_LATE_GRANTS = 3  # that a waiter gives back, during which it keeps the lease from others
_LEAST_TIDYING = 30  # a waiter that fails cleans up through an outage for the lease's time, or for so long
_JOIN = """local line = (redis.call('GET', KEYS[1]) or '') .. ARGV[1]
redis.call('SET', KEYS[1], line:sub(-4096 * #ARGV[1]), 'EX', 86400)"""
_RETURN = """local line = redis.call('GET', KEYS[1]) or ''
if #line >= 4096 * #ARGV[1] or line:find(ARGV[1]:sub(2), 1, true) then return end
local at = line:find('[.!]') or #line + 1
redis.call('SET', KEYS[1], line:sub(1, at - 1) .. ARGV[1] .. line:sub(at), 'EX', 86400)"""
_MARK = """local line = redis.call('GET', KEYS[1]) or ''
local at = line:find(ARGV[1]:sub(2), 1, true)
if at then redis.call('SET', KEYS[1], line:sub(1, at - 2) .. '!' .. line:sub(at), 'KEEPTTL') end"""
_LEAVE = """local line = redis.call('GET', KEYS[1]) or ''
local from, to = line:find(ARGV[1]:sub(2), 1, true)
if not from then return end
local before, behind = line:sub(1, from - 2), line:sub(to + 1)
if ARGV[2] == 'won' then
  before, behind = '', behind:gsub('!', '.')
elseif ARGV[2] ~= '' then
  local _, missed = before:find(ARGV[2], 9, true)
  before = (before:sub(1, 8) .. before:sub((missed or 8) + 1)):gsub('[#$%%&*+]', '.')
end
line = before .. behind
if line == '' then redis.call('DEL', KEYS[1]) else redis.call('SET', KEYS[1], line, 'KEEPTTL') end"""


class Means(Protocol):
    """What differs between the two kinds of client."""

    async def send(self, *words: Any) -> Any: ...

    async def send_apart(self, *words: Any) -> Any:
        """Use a connection outside the client's pool, which renewals need."""

    async def shield(self, write: Coroutine[Any, Any, None]) -> None:
        """Let a write go on if its caller is cancelled, which would leave no id to settle it by."""

    async def sleep(self, seconds: float) -> None: ...


def _bytes(text: Text | None) -> bytes:
    return text.encode() if isinstance(text, str) else text or b""


def _turns_for(tickets: int) -> float:
    return _TURN * tickets.bit_length()


def _may_pass(error: Exception) -> bool:
    """Tell whether an error is that of an outage."""
    return not isinstance(error, redis.ResponseError) or code_of(str(error)) in ("UNKNOWN", *REFUSED)


class _Turn:
    """One waiter's wait for those before it, while the lease is free."""

    def __init__(self, began: float, before: bytes) -> None:
        self._began, self._before = began, before
        self.marked_at = 0.0

    @property
    def due(self) -> float:
        """When to mark the ticket, and after that when to ask. Many waiters' time is up at once, and the marks tell who came first."""
        extra = max((2 * _TURN * 2.0**level for level, sign in enumerate(_RETURNED) if sign in self._before), default=0)
        missed = self._began + _turns_for(len(self._before) // _TICKET_SIZE) + extra
        if not self.marked_at:
            return missed - _TURN / 2
        return max(missed, self.marked_at + _TURN / 2) + _turns_for(self._before.count(_MARKED))

    def follow(self, before: bytes) -> bool:
        """Tell whether the turn goes on. Each winner removes the first ticket, and nobody else's coming or going counts."""
        first, self._before = self._before[1:_TICKET_SIZE], before
        return before[1:_TICKET_SIZE] == first

    def last_missed(self) -> bytes:
        """Return the last ticket that has missed its turn.

        A waiter that gives up takes those along but for the first, and ends any extra time, or waiters with little time would never pass them.
        """
        turns = int((time.monotonic() - self._began) / _TURN)
        place = min(1 << min(turns, 16), len(self._before) // _TICKET_SIZE) - 1
        return b"" if turns < 1 or _MARKED in self._before else self._before[place * _TICKET_SIZE :][:_TICKET_SIZE]


class Waiter:
    """After take has failed in any way, tidy must follow."""

    def __init__(self, means: Means, key: Text, holder: Text, ttl: float, wait: float | None) -> None:
        self._means, self._key, self._holder, self._ttl = means, key, holder, ttl
        self._deadline = time.monotonic() + (math.inf if wait is None else wait)
        name = _bytes(key)
        self._line = b"regrid-line=" + name if b"{" in name or b"}" in name else b"regrid-line:{%b}" % name
        self._version = 0  # the line's
        # What it has started: a ticket, a grant, and the ids of a join and of a grant in doubt.
        self._ticket = b""
        self._hold: Hold | None = None
        self._join_id: Text | None = None
        self._grant_id: Text | None = None
        self._placed = False  # the ticket has been in the line
        self._parting = b""  # the last argument of _LEAVE

    async def take(self) -> Hold:
        """Raise TimeoutError if the lease has not come in time."""
        try:
            for _ in range(_MAX_LATE_GRANTS):
                if await (hold := await self._await_grant()).freshen(self._ttl):
                    return hold
                if time.monotonic() >= self._deadline:
                    break
                await self._means.shield(self._give_back())
        except redis.ResponseError as error:
            if unknown_id(error):  # by which the caller could get the token of a lease that is being released
                raise redis.ResponseError(f"CLUSTERDOWN no node confirmed the lease {self._key!r}") from None
            raise
        raise TimeoutError(f"the lease {self._key!r} came too late to use")

    async def _await_grant(self) -> Hold:
        if not await self._read_line():
            await self._means.shield(self._ask())
        if not self._hold:
            await self._means.shield(self._join())
        while not self._hold:
            await self._await_vacancy()
            if await self._await_turn():
                await self._means.shield(self._ask())
        with contextlib.suppress(*CLIENT_ERRORS):  # the next winner then removes the ticket
            await self._means.shield(self._leave())
        return self._hold

    async def _ask(self) -> None:
        try:
            self._hold = await try_acquire(self._means.send, self._key, self._holder, self._ttl)
        except CLIENT_ERRORS as error:
            self._grant_id = unknown_id(error)
            raise
        if self._hold:
            self._parting = b"won"

    async def _join(self) -> None:
        self._ticket, self._parting, self._placed = _UNMARKED + secrets.token_urlsafe(6)[1:].encode(), b"", False
        await self._enter()

    async def _enter(self) -> None:
        """Join the line, or come back to it. Without a place, the waiter asks whenever it can."""
        if self._placed:
            level = min(_RETURNED.find(self._ticket[0]) + 1, len(_RETURNED) - 1)
            self._ticket = _RETURNED[level : level + 1] + self._ticket[1:]
        try:
            await self._change_line(_RETURN if self._placed else _JOIN)
            self._placed = True
        except CLIENT_ERRORS as error:
            self._join_id = unknown_id(error)

    async def _keep_place(self) -> None:
        """Enter the line again if a winner has removed the ticket, or it never got there."""
        await self._settle_join()
        _, line = await self._means.send("REG.GET", self._line)
        if self._ticket[1:] in _bytes(line):
            self._placed = True
        else:
            await self._means.shield(self._enter())

    async def _settle_join(self) -> None:
        """See to it that the ticket cannot come later."""
        if self._join_id:
            await _settle(self._means.send, self._line, self._join_id)
        self._join_id = None

    async def _await_vacancy(self) -> None:
        version, _ = await self._means.send("REG.GET", self._key)
        while version != 0:
            if (left := self._deadline - time.monotonic()) <= 0:
                raise TimeoutError(f"the lease {self._key!r} is held")
            with contextlib.suppress(redis.ResponseError):
                await self._keep_place()
            version, _ = await self._means.send_apart("REG.WAIT", self._key, version, millis(min(left, 60)))

    async def _await_turn(self) -> bool:
        """Tell whether to ask for the lease. It is false if somebody has had it meanwhile."""
        began = time.monotonic()
        if not (before := await self._read_before()):
            return True
        turn = _Turn(began, before)
        try:
            while turn.follow(await self._read_before(min(turn.due - time.monotonic(), _TURN))):
                if (await self._means.send("REG.GET", self._key))[0] != 0:
                    break
                if time.monotonic() < turn.due:
                    continue
                if turn.marked_at:
                    return True
                turn.marked_at = time.monotonic()
                with contextlib.suppress(*CLIENT_ERRORS):
                    await self._change_line(_MARK)
        except BaseException:
            self._parting = turn.last_missed()
            raise
        return False

    async def _read_line(self, seconds: float = 0) -> bytes:
        """Wait so long for a change. A key near the limit has no room for a line, and a user may have no right to it."""
        try:
            if seconds > 0:
                self._version, line = await self._means.send_apart("REG.WAIT", self._line, self._version, millis(seconds))
            else:
                self._version, line = await self._means.send("REG.GET", self._line)
        except redis.ResponseError:
            return b""
        return _bytes(line)

    async def _read_before(self, seconds: float = 0) -> bytes:
        """Return the tickets before this one. One that was passed over has none, and is owed a turn."""
        line = await self._read_line(seconds)
        return line[: max(line.find(self._ticket[1:]), 0) // _TICKET_SIZE * _TICKET_SIZE]

    async def _change_line(self, script: str, *more: bytes) -> None:
        await self._means.send("EVAL", script, 1, self._line, self._ticket, *more)

    async def tidy(self) -> None:
        until = time.monotonic() + max(self._ttl, _LEAST_TIDYING)
        for step in self._give_back, self._leave:
            while await _fails_for_now(step) and time.monotonic() < until:
                await self._means.sleep(_TURN)

    async def _give_back(self) -> None:
        """Stop a grant that is in doubt, or release it."""
        if self._grant_id and (grant := await _settle(self._means.send, self._key, self._grant_id)) and grant[0] == 1:
            self._hold = Hold(self._means.send, self._key, grant[1], lambda: 0)
        self._grant_id = None
        if self._hold:
            await self._hold.release()
        self._hold = None

    async def _leave(self) -> None:
        await self._settle_join()
        if self._ticket:
            await self._change_line(_LEAVE, self._parting)
        self._ticket = b""


async def _settle(send: Send, key: Text, operation: Text) -> Any:
    """Return a write's reply, if it has one."""
    try:
        return await send("REG.RESOLVE", key, operation)
    except CLIENT_ERRORS as error:
        if _may_pass(error):
            raise
        return None


async def _fails_for_now(step: Callable[[], Awaitable[None]]) -> bool:
    try:
        await step()
    except CLIENT_ERRORS as error:
        return _may_pass(error)
    return False
