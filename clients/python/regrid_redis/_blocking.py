"""Puts a channel in the place of each socket of a blocking client."""

import contextlib
import errno
import functools
import io
import math
import os
import socket
import ssl
import sys
import threading
import time
from collections import deque
from collections.abc import Callable, Coroutine, Iterable, Iterator, Sequence
from typing import Any, TypeVar

import redis
from redis.cluster import ClusterPipeline

from ._channel import LOOK_SECONDS, Channel
from ._diverted import Guarded, pool_settings, refuse_unsafe
from ._link import run_blocking
from ._nodes import Address, Nodes, timeout_of
from ._own_ids import cover_command, cover_pipeline
from ._pipelines import drop_guards_at_reset, keep_results
from ._retries import restrain
from ._threads import dials, guard_forks, is_unseen, start_thread, traffic
from ._tls import recipe_of
from ._trouble import Trouble, is_from_a_handler, is_in_a_handler, trouble_from
from ._version import CONNECT, GREET, Transaction, poll_by_reading, queue_of, split_no_command, take_connection

_Client = TypeVar("_Client", bound=redis.Redis | redis.RedisCluster)

_READ_BYTES = 64 << 10
_MAX_UNREAD = 32 << 20  # bytes of replies. Beyond that a subscription waits for the reader, since messages come with its reply.


def exactly_once(client: _Client, *, timeout: float | None = None, nodes: Iterable[str] = (), discover: bool = True) -> _Client:
    """Change a client so that every write runs once, through any node's failure, and return it.

    After timeout seconds a command gets no further attempt. The default is the client's socket_timeout, or else 5. nodes are
    more addresses, as host:port, for when the client's own is down from the start. Without discover, no address is learned from
    the cluster. Call it before other threads use the client.
    """
    _change_classes()
    if isinstance(client, redis.Redis):
        pool = client.connection_pool
        refuse_unsafe(pool, redis.Connection)
        _divert(client, Nodes(timeout_of(timeout, pool.connection_kwargs), nodes, discover, pool))
    elif isinstance(client, redis.RedisCluster):
        manager: Any = client.nodes_manager
        known = Nodes(timeout_of(timeout, manager.connection_kwargs), nodes, discover)
        known.route(manager)
        manager.is_regrids = True
        if Transaction:
            restrain(client)
        _route_by_first_key(client)
        create = manager.create_redis_node
        manager.create_redis_node = lambda *args, **kwargs: _divert(create(*args, **kwargs), known)
        for node in [*manager.startup_nodes.values(), *manager.nodes_cache.values()]:
            if node.redis_connection is not None:
                _divert(node.redis_connection, known)
        manager.initialize()
    else:
        raise TypeError(f"expected redis.Redis or redis.RedisCluster, not {type(client)}; see also regrid_redis.asyncio")
    return client


@functools.cache
def _change_classes() -> None:
    def cluster_settings(client: Any) -> Any:
        return client.nodes_manager.connection_kwargs if hasattr(client.nodes_manager, "is_regrids") else None

    guard_forks()
    pipeline = redis.client.Pipeline
    cover_command(redis.Redis, "execute_command", pool_settings)
    cover_command(pipeline, "immediate_execute_command", pool_settings)
    cover_pipeline(pipeline, lambda own: own.command_stack, pool_settings)
    cover_command(redis.RedisCluster, "execute_command", cluster_settings)
    cover_command(ClusterPipeline, "execute_command", cluster_settings)
    cover_pipeline(ClusterPipeline, queue_of, cluster_settings)
    keep_results(cluster_settings)
    split_no_command(redis.RedisCluster, cluster_settings)
    drop_guards_at_reset(pipeline, lambda own: (own.transaction or own.watching) and own.connection)
    if Transaction:
        drop_guards_at_reset(Transaction, lambda own: own._transaction_connection)
    for name in "subscribe", "psubscribe", "ssubscribe", "unsubscribe", "punsubscribe", "sunsubscribe":
        setattr(redis.client.PubSub, name, _then_join(getattr(redis.client.PubSub, name)))


def _then_join(method: Callable[..., Any]) -> Callable[..., Any]:
    """The send is too early for that: redis-py has yet to note the handlers, and would drop the connection at an alarm."""

    @functools.wraps(method)
    def joining(own: Any, /, *args: Any, **handlers: Any) -> Any:
        result = method(own, *args, **handlers)
        if isinstance(grid := getattr(own.connection, "_sock", None), _GridSocket):
            with _showing_interruptions():
                grid.join()
        return result

    return joining


def _route_by_first_key(client: Any) -> None:
    """The one node takes any keys together. redis-py would refuse them, or split a DEL and report on only a part of it.

    Nodes of format 4 list WATCH without keys, and redis-py keeps that list.
    """
    get_keys, split = client.commands_parser.get_keys, client._split_command_across_slots
    client.commands_parser.get_keys = lambda node, name, *words: (
        words if name == "WATCH" else get_keys(node, name, *words) or ()
    )[:1]
    client._split_command_across_slots = lambda name, *keys: client.execute_command(name, *keys) if keys else split(name)


def _divert(client: redis.Redis, nodes: Nodes) -> redis.Redis:
    pool: Any = client.connection_pool
    if not issubclass(pool.connection_class, _Diverted):
        pool.connection_class = type("RegridConnection", (_Diverted, pool.connection_class), {"nodes": nodes})
        pool.disconnect()
        pool.reset()
    if client.connection is not None:
        client.connection = take_connection(pool)
    return client


class _Interruption(BaseException):
    """Takes the program's own OSError past redis-py, which would take it for the socket's."""


@contextlib.contextmanager
def _hiding_interruptions() -> Iterator[None]:
    try:
        yield
    except Trouble:
        raise
    except OSError as error:
        raise _Interruption(error) from None


@contextlib.contextmanager
def _showing_interruptions() -> Iterator[None]:
    try:
        yield
    except _Interruption as interruption:
        raise interruption.args[0] from None
    except (redis.ConnectionError, redis.TimeoutError) as error:
        if (cause := error.__context__) and _was_caught_in_redis_py(cause) and is_from_a_handler(cause):
            raise cause from None
        raise


def _was_caught_in_redis_py(error: BaseException) -> bool:
    """One that the program itself is handling has reached it already."""
    return error.__traceback__ is not None and error.__traceback__.tb_frame.f_globals is vars(redis.connection)


class _GatedProvider(redis.CredentialProvider):
    def __init__(self, own: redis.CredentialProvider) -> None:
        self._own = own

    def get_credentials(self) -> tuple[str] | tuple[str, str]:
        with dials.passing():
            return self._own.get_credentials()


class _Diverted(Guarded, redis.Connection):
    _user: int | None = None  # the thread that is connecting or sending
    _close_waits = False  # whether another has asked for a disconnect meanwhile

    @property
    def _lock(self) -> threading.RLock:
        """It is held while disconnecting. A fork gets its own, since that may leave it held."""
        locks: dict[int, threading.RLock] = vars(self).setdefault("_locks", {})
        return locks.get(pid := os.getpid()) or locks.setdefault(pid, threading.RLock())

    @contextlib.contextmanager
    def _in_use(self) -> Iterator[None]:
        """redis-py's disconnect takes many steps. Another thread's must not go on into a socket that this one has opened since."""
        nested = self._user == threading.get_ident()
        try:
            with self._lock:
                self._user = threading.get_ident()
            yield
        finally:
            if not nested:
                self._user = None
        if self._close_waits and not nested:
            self._close_waits = False
            self._close(None)

    @property
    def _is_half_closed(self) -> bool:
        """Whether a disconnect was interrupted."""
        return self._sock is not None and self._channel is None

    def _connect_and_greet(self, *args: Any, **options: Any) -> None:
        """redis-py would keep a connection whose greeting was interrupted, perhaps before its login."""
        if (caught := sys.exception()) and _was_caught_in_redis_py(caught) and is_from_a_handler(caught):
            raise caught  # which the pool has taken for the socket's
        with self._in_use():
            if self._is_half_closed:
                self.disconnect()
            if self._sock:
                return
            try:
                with _showing_interruptions():
                    getattr(super(), CONNECT)(*args, **options)
            except BaseException:
                self.disconnect()
                raise

    def _connect(self) -> "_GridSocket":
        self.socket_timeout = None  # at which redis-py would drop the socket, and send the command again
        provider = self._credentials if self.credential_provider else None
        channel = Channel(
            (self.host, self.port), self.nodes, self._watch, self._next_known(), provider, lambda: _Wire(self._dial)
        )
        with _hiding_interruptions():
            run_blocking(channel.connect(self.socket_connect_timeout))
        self._channel, self._cut_off = channel, False
        poll_by_reading(self._parser)
        return _GridSocket((self.host, self.port), channel)

    async def _credentials(self) -> Sequence[str]:
        provider: Any = self.credential_provider
        return tuple(_GatedProvider(provider).get_credentials())

    def _greet(self, *args: Any, **options: Any) -> None:
        """redis-py asks the provider here by itself."""
        own = self.credential_provider
        try:
            if own and is_unseen():
                self.credential_provider = _GatedProvider(own)
            getattr(super(), GREET)(*args, **options)
        finally:
            self.credential_provider = own

    def _dial(self, address: Address, patience: float) -> socket.socket:
        """Connect as the client's own class does, TLS included."""
        twin = object.__new__(type(self))  # since a scout dials from another thread
        twin.__dict__ = vars(self) | {"disconnect": lambda: None}  # its finalizer must not close what it shares
        twin.host, twin.port, twin.socket_connect_timeout, twin.socket_timeout = *address, patience, patience
        try:
            return twin._open_socket()
        except redis.RedisError as error:  # from a check of the certificate
            raise Trouble(error) from error

    def _open_socket(self) -> socket.socket:
        connect: Any = super()._connect
        checks_more = self._options.get("ssl_validate_ocsp") or self._options.get("ssl_validate_ocsp_stapled")
        if checks_more or not self._is_just(redis.SSLConnection):
            connected: socket.socket = connect()
            return connected
        if context := self.nodes.tls.get(recipe := recipe_of(self._options)):
            with self.nodes.tls.on_trial():
                return context.wrap_socket(redis.Connection._connect(self), server_hostname=self.host)  # type: ignore[no-untyped-call]
        secure: ssl.SSLSocket = connect()
        self.nodes.tls.keep(recipe, secure.context)
        return secure

    def can_read(self, *args: Any, **options: Any) -> Any:
        """The pool calls this for the caller that takes the connection."""
        self.hand_out()
        if (channel := self._channel) and not (args or options):  # a PubSub gives a timeout
            channel.hand_out()
            if not (channel.listens or channel.over):
                return False  # without the parser, which would swallow an alarm
        with _showing_interruptions(), contextlib.nullcontext() if args or options else self._in_use():
            return super().can_read(*args, **options)  # type: ignore[no-untyped-call]

    def send_command(self, *args: Any, **options: Any) -> None:
        if self._is_half_closed or self._is_abandoned(sys._getframe(1)):
            self.disconnect()
        with self._sending(args[0]):
            super().send_command(*args, **options)  # type: ignore[no-untyped-call]

    def send_packed_command(self, *args: Any, **options: Any) -> None:
        with self._in_use():
            if self._is_half_closed or self._is_abandoned(sys._getframe(1)):
                self.disconnect()
            with self._keeping_guards(), _showing_interruptions():
                super().send_packed_command(*args, **options)  # type: ignore[no-untyped-call]

    def read_response(self, *args: Any, **options: Any) -> Any:
        """A signal's handler can raise before the reply is read, so any other error leaves it owed."""
        channel = self._channel
        try:
            with _showing_interruptions(), self._reading(), self._sparing_writes():
                reply = super().read_response(*args, **options)  # type: ignore[no-untyped-call]
        except redis.ResponseError:
            self._note_read(channel)
            raise
        self._note_read(channel)
        return reply

    def _note_read(self, channel: Channel | None) -> None:
        if channel and channel is self._channel and channel.note_read():
            self.disconnect()

    def disconnect(self, *args: Any, **options: Any) -> None:
        """While another thread is owed replies, leave the closing to it. A signal's handler is like one to the call that it interrupts."""
        interrupts = self._channel and self._channel.owes and is_in_a_handler()
        self._close(None if interrupts else threading.get_ident(), *args, **options)

    def _close(self, closer: int | None, *args: Any, **options: Any) -> None:
        with self._lock:
            if self._user not in (None, threading.get_ident()):
                self._close_waits = True
            elif self._lets_go(closer):
                with _showing_interruptions():
                    super().disconnect(*args, **options)  # type: ignore[no-untyped-call]


setattr(_Diverted, CONNECT, _Diverted._connect_and_greet)
setattr(_Diverted, GREET, _Diverted._greet)


class _Wire:
    def __init__(self, dial: Callable[[Address, float], socket.socket]) -> None:
        self._dial = dial
        self._socket: socket.socket | None = None

    def _within(self, patience: float) -> socket.socket:
        if (connected := self._socket) is None:
            raise Trouble("the connection was closed")
        connected.settimeout(patience)
        return connected

    async def open(self, address: Address, patience: float) -> None:
        try:
            with dials.passing():
                self._socket = self._dial(address, patience)
        except OSError as error:
            raise trouble_from(error) from None

    async def write(self, data: bytes, patience: float) -> None:
        try:
            if is_unseen():
                with traffic.passing():
                    return self._within(patience).sendall(data)
            self._within(patience).sendall(data)
        except OSError as error:
            raise trouble_from(error) from None

    async def read(self, patience: float) -> bytes:
        try:
            connected = self._within(patience)
            if is_unseen() and isinstance(connected, ssl.SSLSocket):
                return self._read_unseen(patience)
            return connected.recv(_READ_BYTES)
        except OSError as error:
            raise trouble_from(error) from None

    def _read_unseen(self, patience: float) -> bytes:
        """Wait outside OpenSSL, so that a fork need not."""
        while True:
            with traffic.passing(), contextlib.suppress(ssl.SSLWantReadError):
                return self._within(0).recv(_READ_BYTES)
            socket.socket.recv(self._within(patience), 1, socket.MSG_PEEK)

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)  # noqa: ASYNC251 - this wire blocks

    def start(self, work: Coroutine[Any, Any, None]) -> None:
        start_thread(work)

    def close(self) -> None:
        connected, self._socket = self._socket, None
        if connected is not None:
            connected.close()


class _GridSocket:
    """What redis-py takes for its socket. The work is done in recv, when a reply is wanted, or in join."""

    def __init__(self, home: Address, channel: Channel) -> None:
        self._home, self._channel = home, channel
        self._replies = io.BytesIO()
        self._later: deque[bytes] = deque()  # the replies behind those
        self._bytes_in = self._bytes_out = 0  # of those
        self._turn: list[int] = []  # One thread may subscribe while another listens. The first in here may work.
        self._timeout: float | None = None

    def settimeout(self, timeout: float | None) -> None:
        self._timeout = timeout

    def sendall(self, data: bytes) -> None:
        self._channel.accept(data, threading.get_ident())

    def join(self) -> None:
        """Wait until the commands so far have reached a node. A signal's handler leaves that to the work that it interrupts."""
        is_joining = self._channel.joining()
        while is_joining() and self._bytes_in - self._bytes_out < _MAX_UNREAD and threading.get_ident() not in self._turn:
            self._work(math.inf, is_joining)

    def _work(self, seconds: float, is_needed: Callable[[], bool]) -> None:
        """Nobody waits for the turn, since the thread that has it may do what is needed, and may keep it for long."""
        me = threading.get_ident()
        try:
            self._turn.append(me)
            if self._turn[0] == me:
                with _hiding_interruptions():
                    if is_needed() and (replies := run_blocking(self._channel.next_replies(seconds))):
                        self._later.append(replies)
                        self._bytes_in += len(replies)
                return
        finally:
            self._turn.remove(me)
        with _hiding_interruptions():
            time.sleep(LOOK_SECONDS)

    def _has_run_dry(self) -> bool:
        if self._later:
            return False
        self._channel.delivered()
        return True

    def recv(self, size: int) -> bytes:
        channel = self._channel
        channel.reader = threading.get_ident()
        deadline = time.monotonic() + (math.inf if self._timeout is None else self._timeout)
        while not (data := self._replies.read(size)):
            if self._later:
                self._bytes_out += len(self._later[0])
                self._replies = io.BytesIO(self._later.popleft())
                continue
            if not channel.has_commands and channel.over:
                break
            if not channel.has_commands and not channel.listens:
                raise BlockingIOError(errno.EWOULDBLOCK, "no reply is owed")
            self._work(max(deadline - time.monotonic(), 0.001), self._has_run_dry)
            if not self._later and time.monotonic() >= deadline:
                raise TimeoutError("no message came")
        return data

    def recv_into(self, buffer: bytearray) -> int:
        data = self.recv(len(buffer))
        buffer[: len(data)] = data
        return len(data)

    def getpeername(self) -> Address:
        return self._home

    getsockname = getpeername

    def shutdown(self, how: int) -> None:
        """Do nothing, since close follows."""

    def close(self) -> None:
        with _hiding_interruptions():
            self._channel.close()
