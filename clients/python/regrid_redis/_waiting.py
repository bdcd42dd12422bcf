"""Waits for a lease and keeps it, for each kind of client. That needs a connection apart: the client's may all be in use, or have no lock."""

import asyncio
import contextlib
import os
import threading
import time
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar

import redis
import redis.asyncio

from ._leases import CLIENT_ERRORS, Hold, Text
from ._line import Waiter
from ._link import run_blocking
from ._threads import run_unseen

_TIDY_PATIENCE = 1.0  # how long a waiter that fails, or a block that is cancelled, keeps its caller while it cleans up

# The event loop keeps only weak references.
_tasks: set[asyncio.Task[Any]] = set()

# The blocks' keepers that have a connection apart.
_connected: set[object] = set()

_Result = TypeVar("_Result")


def _may_connect(keeper: object, client: Any) -> bool:
    """Blocks keep half of the process's files at most. Any more renew through their client, if that has a pool."""
    has_room = not hasattr(os, "sysconf") or not 0 <= os.sysconf("SC_OPEN_MAX") // 2 <= len(_connected)
    if has_room or getattr(client, "connection", None):
        _connected.add(keeper)
    return keeper in _connected


def _keeps_to_a_node(client: Any, connection: Any) -> bool:
    """A stock cluster client finds another node for a key, but a connection like its own does not."""
    return isinstance(client, redis.RedisCluster | redis.asyncio.RedisCluster) and not hasattr(connection, "_channel")


def _connection_like(source: Any, client: Any) -> Any:
    """A client with a single connection may have logged in by itself."""
    options = dict(source.connection_kwargs)
    channel = getattr(getattr(client, "connection", None), "_channel", None)
    if channel and (login := channel.greeting.own_login):
        options.update(credential_provider=None, username=login[0], password=login[1])
    return source.connection_class(**options)


class BlockingWait:
    def __init__(self, client: redis.Redis | redis.RedisCluster) -> None:
        self._client: Any = client
        self._apart: Any = None

    def take(self, key: Text, holder: Text, ttl: float, wait: float | None) -> Hold:
        waiter = Waiter(self, key, holder, ttl, wait)
        try:
            hold = run_blocking(waiter.take())
            self._hang_up()
        except BaseException:
            self._hang_up()
            self._start(waiter.tidy).join(_TIDY_PATIENCE)
            raise
        return hold

    def keep(self, hold: Hold, ttl: float, done: threading.Event) -> None:
        async def pause(seconds: float) -> bool:
            return done.wait(seconds)

        self._start(lambda: hold.keep(ttl, pause, self._renew))

    async def _renew(self, *words: Any) -> Any:
        if not _may_connect(self, self._client):
            return await self.send(*words)
        try:
            return await self.send_apart(*words)
        except CLIENT_ERRORS:
            if not _keeps_to_a_node(self._client, self._apart):
                raise
            self._hang_up()
            self._apart = None
            return await self.send(*words)

    def _start(self, work: Callable[[], Awaitable[None]]) -> threading.Thread:
        """Leave the connection to a new thread."""

        async def run() -> None:
            try:
                await work()
            finally:
                self._hang_up()

        thread = threading.Thread(target=lambda: run_unseen(run()), daemon=True)
        thread.start()
        return thread

    async def send_once(self, *words: Any) -> Any:
        try:
            return await self.send_apart(*words)
        finally:
            self._hang_up()

    def _hang_up(self) -> None:
        _connected.discard(self)
        if self._apart:
            self._apart.disconnect()

    async def send(self, *words: Any) -> Any:
        return self._client.execute_command(*words)

    async def send_apart(self, *words: Any) -> Any:
        if self._apart is None:
            client = self._client
            if isinstance(client, redis.RedisCluster):
                client = self._client.get_redis_connection(self._client.get_node_from_key(words[1]))
            self._apart = _connection_like(client.connection_pool, self._client)
        self._apart.send_command(*words)
        return self._apart.read_response()

    async def shield(self, write: Coroutine[Any, Any, None]) -> None:
        await write

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)  # noqa: ASYNC251 - this client blocks


class AsyncWait:
    def __init__(self, client: redis.asyncio.Redis | redis.asyncio.RedisCluster) -> None:
        self._client: Any = client
        self._apart: Any = None
        self._write: asyncio.Task[None] | None = None

    async def take(self, key: Text, holder: Text, ttl: float, wait: float | None) -> Hold:
        waiter = Waiter(self, key, holder, ttl, wait)
        try:
            hold = await waiter.take()
            await self._hang_up()
        except BaseException:
            await _linger(start_task(self._tidy(waiter)))
            raise
        return hold

    async def send_once(self, *words: Any) -> Any:
        try:
            return await self.send_apart(*words)
        finally:
            await self._hang_up()

    async def _tidy(self, waiter: Waiter) -> None:
        if self._write:
            with contextlib.suppress(*CLIENT_ERRORS):  # the waiter has noted what became of it
                await self._write
        await self._hang_up()
        try:
            await waiter.tidy()
        finally:
            await self._hang_up()

    async def keep(self, hold: Hold, ttl: float) -> None:
        try:
            await hold.keep(ttl, asyncio.sleep, self._renew)
        finally:
            await self._hang_up()

    async def _renew(self, *words: Any) -> Any:
        if not _may_connect(self, self._client):
            return await self.send(*words)
        try:
            return await self.send_apart(*words)
        except CLIENT_ERRORS:
            if not _keeps_to_a_node(self._client, self._apart):
                raise
            await self._hang_up()
            self._apart = None
            return await self.send(*words)

    async def _hang_up(self) -> None:
        _connected.discard(self)
        if self._apart:
            await self._apart.disconnect(nowait=True)

    async def send(self, *words: Any) -> Any:
        return await self._client.execute_command(*words)

    async def send_apart(self, *words: Any) -> Any:
        if self._apart is None:
            if cluster := isinstance(self._client, redis.asyncio.RedisCluster):
                await self._client.initialize()
            source = self._client.get_node_from_key(words[1]) if cluster else self._client.connection_pool
            self._apart = _connection_like(source, self._client)
        await self._apart.send_command(*words)
        return await self._apart.read_response()

    async def shield(self, write: Coroutine[Any, Any, None]) -> None:
        self._write = start_task(write)
        await asyncio.shield(self._write)

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)


async def despite_cancellation(work: Coroutine[Any, Any, _Result]) -> _Result:
    """Do the work in a task of its own, which no cancellation of the caller stops."""
    task = start_task(work)
    try:
        return await asyncio.shield(task)
    except asyncio.CancelledError:
        await _linger(task)
        raise


async def _linger(task: asyncio.Task[Any]) -> None:
    """Give a task time to end, since the caller may close its client or its loop next. anyio cancels at every wait."""
    until, cancelled = time.monotonic() + _TIDY_PATIENCE, None
    while not task.done() and (left := until - time.monotonic()) > 0:
        try:
            await asyncio.wait([task], timeout=left)
        except asyncio.CancelledError as error:
            cancelled = error
    if cancelled:
        raise cancelled


def start_task(work: Coroutine[Any, Any, _Result]) -> asyncio.Task[_Result]:
    task = asyncio.create_task(work)
    _tasks.add(task)
    task.add_done_callback(_tasks.discard)
    return task
