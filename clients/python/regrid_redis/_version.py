"""What differs between the versions of redis-py whose inner methods the package changes. It refuses others, as pyproject.toml does."""

import re
import weakref
from collections.abc import Callable
from typing import Any

import redis
import redis.asyncio.cluster
import redis.cluster
from redis._parsers import _HiredisParser

VERSION = tuple(map(int, re.findall(r"\d+", redis.__version__)[:3]))

if not (5, 0, 2) <= VERSION < (9,):
    raise ImportError(f"regrid-redis needs redis-py from 5.0.2 and below 9, but this is {redis.__version__}")

# The names of a connection's methods that dial and greet, that greet, and by which an asyncio pool checks it.
CONNECT, GREET = ("connect_check_health", "on_connect_check_health") if VERSION >= (6,) else ("connect", "on_connect")
CHECK = "can_read" if VERSION >= (8,) else "can_read_destructive"

# The classes of a cluster client's transactions, or None where it has none.
Transaction: Any = getattr(redis.cluster, "TransactionStrategy", None)
AsyncTransaction: Any = getattr(redis.asyncio.cluster, "TransactionStrategy", None)


def split_no_command(cluster_class: Any, settings_of: Callable[[Any], object]) -> None:
    """Keep a cluster client of this package, and its pipelines, from sending a command of several slots as one for each."""
    if hasattr(redis.cluster, "_split_by_slot"):
        split = cluster_class._split_multi_shard_command
        cluster_class._split_multi_shard_command = lambda own, *words: split(own, *words) if settings_of(own) is None else None


def poll_by_reading(parser: Any) -> None:
    """Have a blocking connection's parser read to see whether it can. From redis-py 8 that of hiredis would poll a descriptor."""
    if VERSION >= (8,) and isinstance(parser, _HiredisParser):
        own: Any = weakref.proxy(parser)
        own.can_read = lambda timeout=0: bool(own._reader and own._reader.has_data()) or own.read_from_socket(timeout, False)


def take_connection(pool: Any) -> Any:
    return pool.get_connection() if VERSION >= (5, 3) else pool.get_connection("_")


def queue_of(pipeline: Any) -> list[Any]:
    """Return the commands of a blocking cluster client's pipeline."""
    queue: list[Any] = pipeline._execution_strategy.command_queue if Transaction else pipeline.command_stack
    return queue


def async_queue_of(pipeline: Any) -> list[Any]:
    queue: list[Any] = pipeline._execution_strategy._command_queue if AsyncTransaction else pipeline._command_stack
    return queue


def client_of(pipeline: Any) -> Any:
    """Return the asyncio cluster client that has made it."""
    return pipeline.cluster_client if AsyncTransaction else pipeline._client


async def credentials_of(provider: Any) -> Any:
    """Ask an asyncio client's provider."""
    return await provider.get_credentials_async() if VERSION >= (5, 3) else provider.get_credentials()
