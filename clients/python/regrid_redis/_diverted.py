"""What the blocking and the asyncio connections share."""

import contextlib
import functools
from collections.abc import Iterator
from typing import Any

import redis

from ._channel import Channel
from ._nodes import Nodes
from ._retries import SafeRetry
from ._watch import Watch


def refuse_unsafe(pool: Any, plain: type) -> None:
    if not issubclass(pool.connection_class, plain) or hasattr(pool, "sentinel_manager"):
        raise TypeError("regrid_redis supports neither Unix sockets nor Sentinel")


class Guarded:
    nodes: Nodes
    retry: Any = SafeRetry()
    _channel: Channel | None = None
    _guards_before: list[bytes] | None = None  # set while the caller has yet to read the reply to a WATCH

    @functools.cached_property
    def _watch(self) -> Watch:
        return Watch()

    def hand_out(self) -> None:
        """redis-py sends no UNWATCH after a WATCH that was refused, and that must not abort the next caller's transaction."""
        self._watch.refused = False

    @contextlib.contextmanager
    def _sending(self, name: object) -> Iterator[None]:
        if name == "UNWATCH":  # which must work with no connection too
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
        """An OSError while a reply is owed is the program's own, as from an alarm. redis-py takes it for the socket's, and would retry."""
        owes = self._channel and self._channel.owes
        try:
            yield
        except (redis.ConnectionError, redis.TimeoutError) as error:
            if owes and isinstance(error.__context__, OSError) and type(error) in (redis.ConnectionError, redis.TimeoutError):
                raise error.__context__ from None
            raise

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
