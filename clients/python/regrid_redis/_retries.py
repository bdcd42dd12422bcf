"""Keeps redis-py from sending a command again once it has had a reply, since that would be another write, with a new id."""

import copy
import functools
from typing import Any

import redis

_Errors = tuple[type[Exception], ...]

# A channel gives these only while no command is under way. An OSError may come at any time, from a signal's handler.
_UNSENT: _Errors = (redis.ConnectionError, redis.TimeoutError)


@functools.cache
def _unsent_among(errors: _Errors) -> _Errors:
    return tuple({own for own in errors if issubclass(own, _UNSENT)} | {safe for safe in _UNSENT if issubclass(safe, errors)})


class SafeRetry:
    """Stands for the attribute retry of a connection or a cluster client, which redis-py changes in place too."""

    def __set__(self, owner: Any, retry: Any) -> None:
        owner.__dict__["retry"] = copy.copy(retry)

    def __get__(self, owner: Any, kind: type) -> Any:
        if owner is None:
            return self
        retry = owner.__dict__["retry"]
        errors = retry._supported_errors
        retry._supported_errors = _unsent_among((errors,) if isinstance(errors, type) else tuple(errors))
        return retry


def restrain(cluster: Any) -> None:
    """A cluster client's transactions go by its own retry, and not by their connection's."""
    retry, own = cluster.retry, type(cluster)
    cluster.__class__ = type(own.__name__, (own,), {"__slots__": (), "retry": SafeRetry()})
    cluster.retry = retry
