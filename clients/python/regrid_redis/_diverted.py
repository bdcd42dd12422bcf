"""What the blocking and the asyncio connections share."""

import contextlib
import functools
from collections.abc import Iterator
from types import FrameType
from typing import Any

import redis

from ._channel import Channel
from ._mirrors import Mirrors
from ._nodes import Nodes
from ._retries import SafeRetry
from ._streams import Streams
from ._watch import Watch

# These classes of redis-py read all of a call's replies before their next call. A PubSub, a greeting or the program may send ahead.
_TAKING_TURNS = ("Redis.", "Pipeline.", "ClusterNode.", "TransactionStrategy.")
_CUT_OFF = "UNKNOWN the connection was closed under the command, which may have taken effect"


def refuse_unsafe(pool: Any, plain: type) -> None:
    if not issubclass(pool.connection_class, plain) or hasattr(pool, "sentinel_manager"):
        raise TypeError("regrid_redis supports neither Unix sockets nor Sentinel")


def pool_settings(client: Any) -> Any:
    """Return the settings of a client's connections, if they are this package's."""
    pool = client.connection_pool
    return pool.connection_kwargs if issubclass(pool.connection_class, Guarded) else None


class Guarded:
    nodes: Nodes
    retry: Any = SafeRetry()
    _channel: Channel | None = None
    _known: tuple[Mirrors, Streams] | None = None
    _cut_off = False  # whether the last channel was closed while it owed replies
    _guards_before: list[bytes] | None = None  # set while the caller has yet to read the reply to a WATCH

    def __init__(self, *args: Any, **options: Any) -> None:
        self._options = options
        super().__init__(*args, **options)

    def _is_just(self, stock: type) -> bool:
        """Tell whether the client's own class of connection is that very one, and so does nothing in a way of its own."""
        return type(self).__bases__[-1] is stock

    @functools.cached_property
    def _watch(self) -> Watch:
        return Watch()

    def _next_known(self) -> tuple[Mirrors, Streams]:
        """A PubSub keeps its connection when that connects anew, and must hear of the deletions and messages that came meanwhile."""
        self._known = (self._known[0].successor(), self._known[1].successor()) if self._known else (Mirrors(), Streams())
        return self._known

    def deregister_connect_callback(self, callback: Any) -> None:
        """A PubSub calls this as it gives the connection up."""
        self._known = None
        super().deregister_connect_callback(callback)  # type: ignore[misc]

    def hand_out(self) -> None:
        """redis-py sends no UNWATCH after a WATCH that was refused, and that must not abort the next caller's transaction."""
        self._watch.refused = False

    def drop_guards(self) -> None:
        """End a transaction. An EXEC that is still owed its reply must then never run."""
        if (channel := self._channel) and channel.owes:
            channel.abandon()
        self._watch.clear()

    def _is_abandoned(self, sender: FrameType) -> bool:
        """Tell whether a new call would get the replies of one that was interrupted. It must then close the connection."""
        if not (channel := self._channel) or not channel.owes:
            return False
        if not (
            sender.f_globals.get("__name__", "").startswith("redis.") and sender.f_code.co_qualname.startswith(_TAKING_TURNS)
        ):
            return False
        channel.abandon()
        return True

    def _lets_go(self, closer: object) -> bool:
        """Give the channel up, unless another than the closer is still to read its replies."""
        if channel := self._channel:
            if not channel.may_close(closer):
                return False
            self._cut_off, self._channel = channel.owes, None
        return True

    @contextlib.contextmanager
    def _sending(self, name: object) -> Iterator[None]:
        # It must work with no connection too, but must not take the guards from an EXEC that is ahead of it.
        if name == "UNWATCH" and not (self._channel and self._channel.owes):
            self._watch.clear()
        guards = list(self._watch.guards)
        yield
        self._guards_before = guards if name == "WATCH" else None

    @contextlib.contextmanager
    def _reading(self) -> Iterator[None]:
        """A WATCH whose caller is cancelled counts as refused, since redis-py will send no UNWATCH for it either."""
        before, self._guards_before = self._guards_before, None
        try:
            yield
        except BaseException:
            if before is not None:
                self._watch.guards, self._watch.refused = before, True
            raise

    @contextlib.contextmanager
    def _sparing_writes(self) -> Iterator[None]:
        """Give no connection error in place of a reply, since redis-py would send the command again.

        An OSError here is the program's own, as from an alarm, though redis-py takes it for the socket's.
        """
        if self._cut_off:
            raise redis.RedisError(_CUT_OFF)
        owes = self._channel and self._channel.owes
        try:
            yield
        except (redis.ConnectionError, redis.TimeoutError) as error:
            if not owes or type(error) not in (redis.ConnectionError, redis.TimeoutError):
                raise
            cause = error.__context__
            while isinstance(cause, redis.RedisError):  # redis-py 8 wraps it twice
                cause = cause.__context__
            if isinstance(cause, OSError):
                raise cause from None
            raise redis.RedisError(_CUT_OFF) from error

    @contextlib.contextmanager
    def _keeping_guards(self) -> Iterator[None]:
        """At any other error, a cluster client would take another connection and run its transaction unguarded."""
        try:
            yield
        except (redis.ConnectionError, redis.TimeoutError) as error:
            if not self._watch.armed:
                raise
            self._watch.guards, self._watch.refused = [], True
            raise redis.WatchError(f"the connection was lost after WATCH: {error}") from error
