"""Puts a channel in the place of each stream of an asyncio client."""

import asyncio
import contextlib
import copy
import functools
import sys
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable
from typing import Any, TypeVar

import redis.asyncio
from redis.asyncio.cluster import ClusterNode, ClusterPipeline, NodesManager

from ._channel import LOOK_SECONDS, Channel
from ._diverted import Guarded, pool_settings, refuse_unsafe
from ._link import pause_after
from ._nodes import Address, Nodes, timeout_of
from ._own_ids import cover_command, cover_pipeline, error_for
from ._retries import restrain
from ._tls import recipe_of
from ._trouble import Silence, Trouble, trouble_from
from ._version import CHECK, CONNECT, AsyncTransaction, async_queue_of, client_of, credentials_of, split_no_command
from ._waiting import start_task

_Client = TypeVar("_Client", bound=redis.asyncio.Redis | redis.asyncio.RedisCluster)
_Streams = tuple[asyncio.StreamReader, asyncio.StreamWriter]

# A subscriber that has this many bytes unread stops listening, so that errors build no queue.
_MAX_UNREAD = 64 << 10
_READ_BYTES = 64 << 10


def exactly_once(client: _Client, *, timeout: float | None = None, nodes: Iterable[str] = (), discover: bool = True) -> _Client:
    """Change a client that has not connected yet so that every write runs once, and return it.

    The arguments are those of regrid_redis.exactly_once.
    """
    _change_classes()
    if isinstance(client, redis.asyncio.Redis):
        pool: Any = client.connection_pool
        _require_unused(pool._available_connections or pool._in_use_connections)
        refuse_unsafe(pool, redis.asyncio.Connection)
        known = Nodes(timeout_of(timeout, pool.connection_kwargs), nodes, discover, pool)
        pool.connection_class = _diverted(pool.connection_class, known)
    elif isinstance(client, redis.asyncio.RedisCluster):
        manager = client.nodes_manager
        _require_unused(manager.nodes_cache)
        known = Nodes(timeout_of(timeout, client.connection_kwargs), nodes, discover)
        known.route(manager)
        _route_by_first_key(client)
        if AsyncTransaction:
            restrain(client)
            _keep_transactions_in_the_loop(client)
        diverted = _diverted(client.connection_kwargs["connection_class"], known)
        client.connection_kwargs["connection_class"] = diverted
        manager.__class__ = _Manager
        for node in manager.startup_nodes.values():
            node.__class__, node.connection_class = _Node, diverted
    else:
        raise TypeError(f"expected redis.asyncio.Redis or redis.asyncio.RedisCluster, not {type(client)}")
    return client


@functools.cache
def _change_classes() -> None:
    def cluster_settings(client: Any) -> Any:
        return client.connection_kwargs if isinstance(client.nodes_manager, _Manager) else None

    pipeline = redis.asyncio.client.Pipeline
    cover_command(redis.asyncio.Redis, "execute_command", pool_settings)
    cover_command(pipeline, "immediate_execute_command", pool_settings)
    cover_pipeline(pipeline, lambda own: own.command_stack, pool_settings)
    cover_command(redis.asyncio.RedisCluster, "execute_command", cluster_settings)
    if AsyncTransaction:
        cover_command(_Transaction, "_execute_now", lambda own: cluster_settings(own._pipe.cluster_client))
    cover_pipeline(ClusterPipeline, async_queue_of, lambda own: cluster_settings(client_of(own)))
    split_no_command(redis.asyncio.RedisCluster, cluster_settings)
    connect = ClusterPipeline.initialize

    async def enter(own: Any) -> Any:
        """Leave connecting to the commands, since only their error can hold the caller's id."""
        if cluster_settings(client_of(own)) is None:
            return await connect(own)
        async_queue_of(own).clear()
        return own

    ClusterPipeline.initialize = enter  # type: ignore[method-assign,assignment]
    for name in {"subscribe", "psubscribe", "ssubscribe"} & vars(redis.asyncio.client.PubSub).keys():
        setattr(redis.asyncio.client.PubSub, name, _then_join(getattr(redis.asyncio.client.PubSub, name)))


def _then_join(method: Callable[..., Awaitable[Any]]) -> Callable[..., Awaitable[Any]]:
    """As for a blocking client."""

    @functools.wraps(method)
    async def joining(own: Any, /, *args: Any, **handlers: Any) -> Any:
        result = await method(own, *args, **handlers)
        if isinstance(stream := getattr(own.connection, "_writer", None), _GridStream):
            await stream.join()
        return result

    return joining


def _require_unused(connections: object) -> None:
    if connections:
        raise ValueError("call exactly_once before the client's first command")


def _route_by_first_key(client: Any) -> None:
    """As for a blocking client."""
    get_keys, split = client.commands_parser.get_keys, client._split_command_across_slots

    async def first_key(name: str, *words: Any) -> Any:
        return (words if name == "WATCH" else await get_keys(name, *words) or ())[:1]

    client.commands_parser.get_keys = first_key
    client._split_command_across_slots = lambda name, *keys: client.execute_command(name, *keys) if keys else split(name)


def _keep_transactions_in_the_loop(client: Any) -> None:
    make = client.pipeline

    def pipeline(*args: Any, **options: Any) -> Any:
        made = make(*args, **options)
        if type(made._execution_strategy) is AsyncTransaction:
            made._execution_strategy.__class__ = _Transaction
        return made

    client.pipeline = pipeline


def _diverted(own: type, nodes: Nodes) -> type:
    return own if issubclass(own, _Diverted) else type("RegridConnection", (_Diverted, own), {"nodes": nodes})


class _Manager(NodesManager):
    __slots__ = ()

    def set_nodes(self, old: dict[str, ClusterNode], new: dict[str, ClusterNode], remove_old: bool = False) -> None:
        for node in new.values():
            node.__class__ = _Node
        super().set_nodes(old, new, remove_old)


class _Node(ClusterNode):
    __slots__ = ()

    def acquire_connection(self) -> Any:
        connection: Any = super().acquire_connection()
        connection.hand_out()
        return connection

    async def execute_pipeline(self, commands: list[Any]) -> bool:
        """Wait for a free connection, and give each command its own error if there is none."""
        diverted: Any = self.connection_class
        deadline, attempt = time.monotonic() + diverted.nodes.timeout, 0
        while True:
            try:
                return await super().execute_pipeline(commands)
            except (redis.ConnectionError, redis.TimeoutError) as error:  # which come only before anything is sent
                if time.monotonic() >= deadline or not isinstance(error, redis.exceptions.MaxConnectionsError):
                    refusal = f"TRYAGAIN the command found no connection: {error!r}"
                    for command in commands:
                        command.result = error_for(command.args, redis.ResponseError(refusal), self.connection_kwargs)
                    return True
            await asyncio.sleep(pause_after(attempt))
            attempt += 1


class _Transaction(AsyncTransaction or object):  # type: ignore[misc]
    """redis-py finds each command's slot in another thread and loop, and blocks this loop meanwhile, which may hold the lock for that."""

    _pipeline_slots: set[int]

    def execute_command(self, *args: Any, **options: Any) -> Any:
        if (self._watching or args[0] in self.IMMEDIATE_EXECUTE_COMMANDS) and not self._explicit_transaction:
            return self._execute_now(*args, **options)
        return redis.asyncio.cluster.AbstractStrategy.execute_command(self, *args, **options)

    async def _execute_now(self, *args: Any, **options: Any) -> Any:
        await self._pipe.cluster_client.initialize()
        return await (await self._execute_command(*args, **options))

    async def execute(self, *args: Any, **options: Any) -> list[Any]:
        await self._pipe.cluster_client.initialize()
        self._pipeline_slots = self._pipeline_slots or {0}  # the client is shown one node
        results: list[Any] = await super().execute(*args, **options)
        return results


class _Diverted(Guarded, redis.asyncio.Connection):
    async def _connect_and_greet(self, *args: Any, **options: Any) -> None:
        """redis-py would keep a connection whose greeting was cancelled, perhaps before its login."""
        if self.is_connected:
            return
        try:
            await getattr(super(), CONNECT)(*args, **options)
        except BaseException:
            await self.disconnect(nowait=True)
            raise

    async def _connect(self) -> None:
        self.socket_timeout = None  # at which redis-py would drop the stream, and send the command again
        provider = functools.partial(credentials_of, self.credential_provider) if self.credential_provider else None
        home = self.host, int(self.port)
        channel = Channel(home, self.nodes, self._watch, self._next_known(), provider, lambda: _Wire(self._dial))
        await channel.connect(self.socket_connect_timeout)
        stream: Any = _GridStream(channel)
        self._channel, self._cut_off, self._reader, self._writer = channel, False, stream, stream
        self._closer = self._close_with_loop(channel)
        await anext(self._closer)

    async def _close_with_loop(self, channel: Channel) -> AsyncIterator[None]:
        """A loop finishes its generators as it ends. The client may go on in another."""
        try:
            yield
        finally:
            if channel is self._channel:
                await self.disconnect(nowait=True)

    async def _dial(self, address: Address) -> _Streams:
        """Connect as the client's own class does, TLS included."""
        twin: Any = copy.copy(self)
        twin.host, twin.port, twin._reader, twin._writer = *address, None, None
        if self._is_just(redis.asyncio.SSLConnection) and not twin.ssl_context.context:  # which the program may have set
            twin.ssl_context = copy.copy(twin.ssl_context)
            twin.ssl_context.context = self.nodes.tls.get(recipe := recipe_of(self._options))
            self.nodes.tls.keep(recipe, twin.ssl_context.get())
        with self.nodes.tls.on_trial():
            await super(_Diverted, twin)._connect()  # type: ignore[no-untyped-call]
        streams, twin._reader, twin._writer = (twin._reader, twin._writer), None, None
        return streams

    async def _check(self) -> Any:
        """The pool calls this for the task that takes the connection."""
        self.hand_out()
        if self._channel:
            self._channel.hand_out()
        return await getattr(super(), CHECK)()

    async def send_command(self, *args: Any, **options: Any) -> None:
        if self._is_abandoned(sys._getframe(1)):
            await self.disconnect(nowait=True)
        with self._sending(args[0]):
            await super().send_command(*args, **options)

    async def send_packed_command(self, *args: Any, **options: Any) -> None:
        if self._is_abandoned(sys._getframe(1)):
            await self.disconnect(nowait=True)
        with self._keeping_guards():
            await super().send_packed_command(*args, **options)

    async def read_response(self, *args: Any, **options: Any) -> Any:
        if channel := self._channel:
            channel.reader = asyncio.current_task()
        try:
            with self._reading(), self._sparing_writes():
                return await super().read_response(*args, **options)
        finally:
            if channel and channel is self._channel and channel.note_read():
                await self.disconnect(nowait=True)

    async def disconnect(self, *args: Any, **options: Any) -> None:
        """While another task is owed replies, leave the closing to it."""
        if self._lets_go(asyncio.current_task()):
            await super().disconnect(*args, **options)


setattr(_Diverted, CONNECT, _Diverted._connect_and_greet)
setattr(_Diverted, CHECK, _Diverted._check)


@contextlib.asynccontextmanager
async def _within(patience: float) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(patience):
            yield
    except OSError as error:
        raise trouble_from(error) from None


class _Wire:
    def __init__(self, dial: Callable[[Address], Awaitable[_Streams]]) -> None:
        self._dial = dial
        self._writer: asyncio.StreamWriter | None = None

    async def open(self, address: Address, patience: float) -> None:
        async with _within(patience):
            self._reader, self._writer = await self._dial(address)

    async def write(self, data: bytes, patience: float) -> None:
        if self._writer is None or self._writer.is_closing():  # at which uvloop would raise RuntimeError
            raise Trouble("the connection was closed")
        async with _within(patience):
            self._writer.write(data)
            await self._writer.drain()

    async def read(self, patience: float) -> bytes:
        with contextlib.suppress(Silence):
            async with _within(patience):
                return await self._reader.read(_READ_BYTES)
        async with _within(0):  # After a stall of the loop, the timer wins against the bytes that have come meanwhile.
            return await self._reader.read(_READ_BYTES)

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    def start(self, work: Coroutine[Any, Any, None]) -> None:
        start_task(work)

    def close(self) -> None:
        if self._writer is not None:
            self._writer.transport.abort()
        self._writer = None


class _GridStream(asyncio.StreamReader):
    """What redis-py takes for its reader and its writer."""

    _buffer: bytearray

    def __init__(self, channel: Channel) -> None:
        super().__init__(limit=sys.maxsize)  # or a write whose reply is one long line would raise, though it ran
        self._channel = channel
        self._written = bytearray()
        self._worker: asyncio.Task[None] | None = None
        self._ended = False
        self._looking = asyncio.Lock()  # so that of many tasks in join only one polls

    def _catch_up(self) -> None:
        """A reader that has read all else gets the newest states at once, or it would take their absence for no change."""
        if not self._buffer and not self._ended:
            self._channel.delivered()
            self.feed_data(self._channel.held_news())

    async def readline(self) -> bytes:
        self._catch_up()
        return await super().readline()

    async def read(self, n: int = -1) -> bytes:
        self._catch_up()
        return await super().read(n)

    @property
    def transport(self) -> "_GridStream":
        return self

    def is_closing(self) -> bool:
        return self._ended

    def writelines(self, chunks: Iterable[bytes]) -> None:
        self._written += b"".join(chunks)

    async def drain(self) -> None:
        data, self._written = bytes(self._written), bytearray()
        if self._ended:
            raise ConnectionError("the connection was closed")
        self._channel.accept(data, asyncio.current_task())
        if self._worker is None or self._worker.done():
            self._worker = asyncio.create_task(self._work())

    async def join(self) -> None:
        """Wait until the subscriptions so far have reached a node."""
        is_joining = self._channel.joining()
        async with self._looking:
            while is_joining() and self._worker and not (self._worker.done() or self._waits_for_reader):
                await asyncio.sleep(LOOK_SECONDS)

    @property
    def _waits_for_reader(self) -> bool:
        unread = len(self._buffer)
        return not self._channel.has_commands and (unread > _MAX_UNREAD or (unread > 0 and self._channel.holds_too_much))

    async def _work(self) -> None:
        channel = self._channel
        try:
            while channel.has_commands or (channel.listens and not channel.over):
                if self._waits_for_reader:
                    await asyncio.sleep(0.05)
                else:
                    self.feed_data(await channel.next_replies(wanted=lambda: not self._buffer))
                    if channel.listens:
                        await asyncio.sleep(0)  # for the reader to take that
        except Exception as error:  # noqa: BLE001 - the reader of the stream gets it
            self.set_exception(error)
        if channel.over:
            self.close()

    def close(self) -> None:
        if self._worker is not None:
            self._worker.cancel()
        self._ended = True
        self._channel.close()
        self.feed_eof()

    async def wait_closed(self) -> None:
        await asyncio.sleep(0)  # an aborted transport closes its socket in the next turn of the loop
