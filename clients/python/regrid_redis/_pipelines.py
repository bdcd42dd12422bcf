"""Mends how blocking redis-py's pipelines end, for this package's connections alone."""

import functools
from collections.abc import Callable
from typing import Any

import redis
from redis.cluster import ClusterPipeline
from redis.exceptions import RedisClusterException

from ._diverted import Guarded
from ._own_ids import SettingsOf, on_error


def keep_results(settings_of: SettingsOf) -> None:
    """A cluster's pipeline whose send has failed runs its commands one by one. Any but a RedisError would lose their results."""

    def prepare(pipeline: Any, /, *_: Any, **__: Any) -> Callable[[Exception], Any]:
        def handle(error: Exception) -> None:
            if (
                isinstance(error, RedisClusterException)
                and isinstance(pipeline, ClusterPipeline)
                and settings_of(pipeline) is not None
            ):
                raise redis.ConnectionError(str(error)) from error
            raise error

        return handle

    if hasattr(ClusterPipeline, "_internal_execute_command"):
        on_error(ClusterPipeline, "_internal_execute_command", prepare)
    else:  # An older one calls its parent's.
        on_error(redis.RedisCluster, "execute_command", prepare)


def drop_guards_at_reset(owner: Any, connection_of: Callable[[Any], object]) -> None:
    """redis-py takes an alarm's OSError for a lost socket, and gives the connection back to the pool with no UNWATCH."""
    reset = owner.reset

    @functools.wraps(reset)
    def unguarded(transaction: Any) -> None:
        if isinstance(connection := connection_of(transaction), Guarded):
            connection.drop_guards()
        reset(transaction)

    owner.reset = unguarded
