"""Puts a courier in the place of each socket of a blocking client."""

import errno
import io
import socket
import time
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, TypeVar

import redis

from ._courier import Courier
from ._nodes import Address, Nodes

_T = TypeVar("_T")
_Client = TypeVar("_Client", bound=redis.Redis | redis.RedisCluster)


def exactly_once(client: _Client, *, timeout: float = 5.0, nodes: Iterable[str] = ()) -> _Client:
    """Change a client so that every write runs once, through any node's failure, and return it.

    After timeout seconds a command gets no further attempt; this takes the place of socket_timeout. nodes are more
    addresses, as host:port, for when the client's own is down from the start. Call it before other threads use the client.
    """
    known = Nodes(timeout, nodes)
    if isinstance(client, redis.Redis):
        _divert(client, known)
    elif isinstance(client, redis.RedisCluster):
        manager: Any = client.nodes_manager
        create = manager.create_redis_node
        manager.create_redis_node = lambda *args, **kwargs: _divert(create(*args, **kwargs), known)
        for node in [*manager.startup_nodes.values(), *manager.nodes_cache.values()]:
            known.seeds.add((node.host, node.port))
            if node.redis_connection is not None:
                _divert(node.redis_connection, known)
    else:
        raise TypeError(f"expected redis.Redis or redis.RedisCluster, not {type(client)}; see also regrid_redis.asyncio")
    return client


def _divert(client: redis.Redis, nodes: Nodes) -> redis.Redis:
    pool: Any = client.connection_pool
    if not issubclass(pool.connection_class, _Diverted):
        pool.connection_class = type("RegridConnection", (_Diverted, pool.connection_class), {"nodes": nodes})
        pool.disconnect()
        pool.reset()
    if client.connection is not None:
        client.connection = pool.get_connection()
    return client


class _Diverted(redis.Connection):
    nodes: Nodes

    def _connect(self) -> "_GridSocket":
        return _GridSocket((self.host, self.port), self.nodes, _Wire(self._dial))

    def _dial(self, address: Address, patience: float) -> socket.socket:
        """Connect as the client's own class does, TLS included."""
        own = self.host, self.port, self.socket_connect_timeout, self.socket_timeout
        self.host, self.port, self.socket_connect_timeout, self.socket_timeout = *address, patience, patience
        try:
            connected: socket.socket = super()._connect()  # type: ignore[no-untyped-call]
            return connected
        finally:
            self.host, self.port, self.socket_connect_timeout, self.socket_timeout = own


class _Wire:
    def __init__(self, dial: Callable[[Address, float], socket.socket]) -> None:
        self._dial = dial
        self._socket: socket.socket | None = None

    def socket(self, patience: float | None) -> socket.socket:
        if self._socket is None:
            raise ConnectionError("the connection was closed")
        self._socket.settimeout(patience)
        return self._socket

    async def open(self, address: Address, patience: float) -> None:
        self._socket = self._dial(address, patience)

    async def write(self, data: bytes, patience: float | None) -> None:
        self.socket(patience).sendall(data)

    async def read(self, patience: float | None) -> bytes:
        return self.socket(patience).recv(1 << 16)

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)  # noqa: ASYNC251 - this wire blocks

    def close(self) -> None:
        if self._socket is not None:
            self._socket.close()
        self._socket = None


def _run(work: Coroutine[Any, Any, _T]) -> _T:
    try:
        work.send(None)
    except StopIteration as done:
        result: _T = done.value
        return result
    raise AssertionError("a blocking wire never suspends")


class _GridSocket:
    """What redis-py takes for its socket.

    It answers every command and does not break while one is under way, so redis-py never has cause to send one again.
    After a SUBSCRIBE it is the node's own socket, and redis-py subscribes again when that breaks.
    """

    def __init__(self, home: Address, nodes: Nodes, wire: _Wire) -> None:
        self._home, self._wire = home, wire
        self._courier = Courier(home, nodes, wire)
        self._replies = io.BytesIO()
        self._timeout: float | None = None
        self._subscription: socket.socket | None = None
        _run(self._courier.connect())

    def settimeout(self, timeout: float | None) -> None:
        self._timeout = timeout

    def sendall(self, data: bytes) -> None:
        if self._subscription is not None:
            return self._subscription.sendall(data)
        self._courier.accept(data)
        if subscription := self._courier.session.take_subscription():
            _run(self._courier.connect())
            self._subscription = self._wire.socket(None)
            self._subscription.sendall(subscription)

    def recv(self, size: int) -> bytes:
        if self._subscription is not None:
            self._subscription.settimeout(self._timeout)
            return self._subscription.recv(size)
        if data := self._replies.read(size):
            return data
        self._replies = io.BytesIO(_run(self._courier.next_replies()))
        if (data := self._replies.read(size)) or self._courier.session.over:
            return data
        raise BlockingIOError(errno.EWOULDBLOCK, "no reply is owed")

    def recv_into(self, buffer: bytearray) -> int:
        data = self.recv(len(buffer))
        buffer[: len(data)] = data
        return len(data)

    def getpeername(self) -> Address:
        return self._home

    getsockname = getpeername

    def shutdown(self, how: int) -> None:
        self._wire.socket(None).shutdown(how)

    def close(self) -> None:
        self._courier.close()
