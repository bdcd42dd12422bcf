"""Puts a courier in the place of each stream of an asyncio client."""

import asyncio
from collections.abc import Iterable, Mapping
from typing import Any, TypeVar

import redis.asyncio

from ._courier import Courier
from ._nodes import Address, Nodes

_Client = TypeVar("_Client", bound=redis.asyncio.Redis | redis.asyncio.RedisCluster)


def exactly_once(client: _Client, *, timeout: float = 5.0, nodes: Iterable[str] = ()) -> _Client:
    """Change a client that has not connected yet so that every write runs once, and return it.

    The arguments are those of regrid_redis.exactly_once.
    """
    known = Nodes(timeout, nodes)
    if isinstance(client, redis.asyncio.Redis):
        pool: Any = client.connection_pool
        _require_unused(pool._available_connections or pool._in_use_connections)
        pool.connection_class = _diverted(pool.connection_class, known)
    elif isinstance(client, redis.asyncio.RedisCluster):
        _require_unused(client.nodes_manager.nodes_cache)
        diverted = _diverted(client.connection_kwargs["connection_class"], known)
        client.connection_kwargs["connection_class"] = diverted
        for node in client.nodes_manager.startup_nodes.values():
            known.seeds.add((node.host, int(node.port)))
            node.connection_class = diverted
    else:
        raise TypeError(f"expected redis.asyncio.Redis or redis.asyncio.RedisCluster, not {type(client)}")
    return client


def _require_unused(connections: object) -> None:
    if connections:
        raise ValueError("call exactly_once before the client's first command")


def _diverted(own: type, nodes: Nodes) -> type:
    return own if issubclass(own, _Diverted) else type("RegridConnection", (_Diverted, own), {"nodes": nodes})


class _Diverted(redis.asyncio.Connection):
    nodes: Nodes

    def __init__(self, **options: Any) -> None:
        super().__init__(**options)
        self.socket_timeout = None  # at which redis-py would drop the stream, and send the command again

    async def _connect(self) -> None:
        wire = _Wire(self._connection_arguments())
        courier = Courier((self.host, self.port), self.nodes, wire)
        await courier.connect()
        stream: Any = _GridStream(courier, wire)
        self._reader = self._writer = stream


class _Wire:
    def __init__(self, options: Mapping[str, Any]) -> None:
        self._options = options
        self._writer: asyncio.StreamWriter | None = None

    async def open(self, address: Address, patience: float) -> None:
        options: dict[str, Any] = {**self._options, "host": address[0], "port": address[1]}
        async with asyncio.timeout(patience):
            self._reader, self._writer = await asyncio.open_connection(**options)

    async def write(self, data: bytes, patience: float | None) -> None:
        if self._writer is None:
            raise ConnectionError("the connection was closed")
        self._writer.write(data)
        async with asyncio.timeout(patience):
            await self._writer.drain()

    async def read(self, patience: float | None) -> bytes:
        async with asyncio.timeout(patience):
            return await self._reader.read(1 << 16)

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    def close(self) -> None:
        if self._writer is not None:
            self._writer.transport.abort()
        self._writer = None


class _GridStream(asyncio.StreamReader):
    """What redis-py takes for its reader and its writer. It behaves as the socket of a blocking client does."""

    def __init__(self, courier: Courier, wire: _Wire) -> None:
        super().__init__()
        self._courier, self._wire = courier, wire
        self._written = bytearray()
        self._worker: asyncio.Task[None] | None = None
        self._subscribed = self._ended = False

    def writelines(self, chunks: Iterable[bytes]) -> None:
        self._written += b"".join(chunks)

    async def drain(self) -> None:
        data, self._written = bytes(self._written), bytearray()
        if self._ended:
            raise ConnectionError("the connection was closed")
        if self._subscribed:
            return await self._wire.write(data, None)
        self._courier.accept(data)
        if subscription := self._courier.session.take_subscription():
            await self._courier.connect()
            await self._wire.write(subscription, None)
            self._subscribed = True
        if self._worker is None or self._worker.done():
            self._worker = asyncio.create_task(self._work())

    async def _work(self) -> None:
        try:
            while data := await (self._wire.read(None) if self._subscribed else self._courier.next_replies()):
                self.feed_data(data)
        except Exception as error:  # noqa: BLE001 - the reader of the stream gets it
            self.set_exception(error)
        if self._subscribed or self._courier.session.over:
            self.close()

    def close(self) -> None:
        if self._worker is not None:
            self._worker.cancel()
        self._ended = True
        self._courier.close()
        self.feed_eof()

    async def wait_closed(self) -> None:
        await asyncio.sleep(0)  # an aborted transport closes its socket in the next turn of the loop
