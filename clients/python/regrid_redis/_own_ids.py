"""Leaves a write under the caller's own id in doubt when redis-py fails by itself, as when it finds no connection.

No channel sees such a command. The classes are changed, and not the client, since others may be made on its pool.
"""

import functools
import inspect
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import redis
from redis.exceptions import NoPermissionError, RedisClusterException

from ._errors import REFUSED, code_of, unknown

# Gives the settings of a client's connections, or None if it is not one of this package's.
SettingsOf = Callable[[Any], Mapping[str, Any] | None]

_ID_POSITIONS = {b"once": 1, b"reg.resolve": 2}
_ERRORS = redis.RedisError, RedisClusterException


def _is_the_librarys(error: Exception) -> bool:
    """A channel gives no refusal for the caller's id, so one that names no command of a pipeline was a greeting's."""
    if not isinstance(error, redis.ResponseError):
        return not isinstance(error, redis.WatchError | redis.DataError)
    return code_of(str(error)) in REFUSED or (isinstance(error, NoPermissionError) and not str(error).startswith("Command #"))


def error_for(args: Sequence[Any], error: Exception, settings: Mapping[str, Any] | None) -> Exception:
    """Return what a command is told of an error."""
    if settings is None or not args or not _is_the_librarys(error):
        return error

    def encode(word: Any) -> bytes:
        if isinstance(word, bytes | bytearray | memoryview):
            return bytes(word)
        return str(word).encode(settings.get("encoding", "utf-8"), settings.get("encoding_errors", "strict"))

    words = [*encode(args[0]).split(), *args[1:3]]
    if not 0 < (position := _ID_POSITIONS.get(words[0].lower(), 0)) < len(words):
        return error
    doubt = redis.ResponseError(f"{unknown(encode(words[position]))} (this try got {type(error).__name__}: {error})")
    doubt.__cause__ = error
    return doubt


def on_error(owner: type, name: str, prepare: Callable[..., Callable[[Exception], Any]]) -> None:
    """prepare sees a call's arguments before it runs, and gives what handles its error."""
    method = getattr(owner, name)

    @functools.wraps(method)
    def blocking(*args: Any, **options: Any) -> Any:
        handle = prepare(*args, **options)
        try:
            return method(*args, **options)
        except _ERRORS as error:
            return handle(error)

    @functools.wraps(method)
    async def nonblocking(*args: Any, **options: Any) -> Any:
        handle = prepare(*args, **options)
        try:
            return await method(*args, **options)
        except _ERRORS as error:
            return handle(error)

    setattr(owner, name, nonblocking if inspect.iscoroutinefunction(method) else blocking)


def cover_command(owner: type, name: str, settings_of: SettingsOf) -> None:
    def prepare(client: Any, /, *args: Any, **_: Any) -> Callable[[Exception], Any]:
        def handle(error: Exception) -> None:
            raise error_for(args, error, settings_of(client))

        return handle

    on_error(owner, name, prepare)


def cover_pipeline(owner: type, queue_of: Callable[[Any], list[Any]], settings_of: SettingsOf) -> None:
    """One that fails as a whole raises for its first id, or gives each command its error."""

    def prepare(pipeline: Any, /, raise_on_error: bool = True, *_: Any, **__: Any) -> Callable[[Exception], Any]:
        queue = queue_of(pipeline)  # which the pipeline lets go of as it fails

        def handle(error: Exception) -> list[Exception]:
            commands = [entry[0] if isinstance(entry, tuple) else entry.args for entry in queue]
            errors = [error_for(args, error, settings_of(pipeline)) for args in commands]
            first = next((own for own in errors if own is not error), error)
            if raise_on_error or first is error:
                raise first
            return errors

        return handle

    on_error(owner, "execute", prepare)
