"""Waits for a lease. Its owner keeps the line, and says when to ask again."""

import math
import time
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, Protocol

import redis

from ._errors import REFUSED, code_of, unknown_id
from ._leases import CLIENT_ERRORS, Hold, Text, countdown, millis

_MAX_LATE_GRANTS = 3  # that a waiter gives back, during which it keeps the lease from others
_LEAST_TIDYING = 30  # a waiter that fails cleans up through an outage for the lease's time, or for so long
_TIDY_PAUSE = 0.1


class Means(Protocol):
    """What differs between the two kinds of client."""

    async def send(self, *words: Any) -> Any: ...

    async def send_apart(self, *words: Any) -> Any:
        """Use a connection of its own, outside the client's pool."""

    async def shield(self, write: Coroutine[Any, Any, None]) -> None:
        """Let a write go on if its caller is cancelled, which would leave no id to settle it by."""

    async def sleep(self, seconds: float) -> None: ...


def _may_pass(error: Exception) -> bool:
    """Tell whether an error is that of an outage."""
    return not isinstance(error, redis.ResponseError) or code_of(str(error)) in ("UNKNOWN", *REFUSED)


class Waiter:
    """After take has failed in any way, tidy must follow."""

    def __init__(self, means: Means, key: Text, holder: Text, ttl: float, wait: float | None) -> None:
        self._means, self._key, self._holder, self._ttl = means, key, holder, ttl
        self._deadline = time.monotonic() + (math.inf if wait is None else wait)
        self._send = means.send  # only for the first request, since all waiters wake together
        # What it has: a ticket, a grant, or the id of a request in doubt.
        self._ticket: Text = b""
        self._hold: Hold | None = None
        self._ask_id: Text | None = None
        # It asks again after that pause, once the lease's version is another or 0.
        self._pause, self._version = 0.0, 0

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
        while True:
            ticket = self._ticket
            await self._means.shield(self._ask())
            if self._hold:
                return self._hold
            self._send = self._means.send_apart
            if self._version == 0:  # it is free, but left to another
                await self._means.sleep(self._pause)
            elif self._ticket and self._ticket != ticket:  # the owner is to time the way
                await self._means.sleep(min(self._pause, self._time_left()))
            else:
                await self._await_change()

    async def _await_change(self) -> None:
        await self._means.sleep(min(self._pause, self._time_left()))
        version = self._version
        while version == self._version:
            version, _ = await self._means.send_apart("REG.WAIT", self._key, version, millis(min(self._time_left(), 60)))

    def _time_left(self) -> float:
        if (left := self._deadline - time.monotonic()) <= 0:
            raise TimeoutError(f"the lease {self._key!r} is held")
        return left

    async def _ask(self) -> None:
        """Do without a place where there is none to be had, as when the line's key holds something else."""
        try:
            return await self._request("TICKET", self._ticket)
        except redis.ResponseError as error:
            if _may_pass(error):
                raise
        await self._request()

    async def _request(self, *options: Text) -> None:
        left = countdown(self._ttl)
        try:
            self._note(await self._send("LEASE.ACQUIRE", self._key, self._holder, millis(self._ttl), *options), left)
        except CLIENT_ERRORS as error:
            self._ask_id = unknown_id(error)
            raise

    def _note(self, reply: list[Any], left: Callable[[], float]) -> None:
        applied, self._version, _, *place = reply
        if place:
            self._ticket, self._pause = place[0], place[1] / 1000
        if applied == 1:
            self._hold = Hold(self._means.send, self._key, self._version, left)

    async def tidy(self) -> None:
        until = time.monotonic() + max(self._ttl, _LEAST_TIDYING)
        # A request in doubt may run at any time, and its grant counts from then.
        in_doubt = bool(self._ask_id)
        while await _fails_for_now(self._give_back) and (in_doubt or time.monotonic() < until):
            await self._means.sleep(_TIDY_PAUSE)

    async def _give_back(self) -> None:
        """Settle any request in doubt, and release the grant or the ticket."""
        try:
            if self._ask_id:
                self._note(await self._means.send_apart("REG.RESOLVE", self._key, self._ask_id), lambda: 0)
        except CLIENT_ERRORS as error:
            if _may_pass(error):
                raise
        self._ask_id = None
        if self._hold:
            await self._hold.release(self._means.send_apart)
        elif self._ticket:
            await self._means.send_apart("LEASE.RELEASE", self._key, "TICKET", self._ticket)
        self._hold, self._ticket = None, b""


async def _fails_for_now(step: Callable[[], Awaitable[None]]) -> bool:
    try:
        await step()
    except CLIENT_ERRORS as error:
        return _may_pass(error)
    return False
