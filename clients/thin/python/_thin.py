"""Points a plain client, blocking or asyncio, at an agent of its own."""

import functools
import os
import time
import uuid
from collections.abc import Iterable
from typing import Any

import redis
import redis.asyncio
from redis.backoff import NoBackoff

from . import _agent

_KEPT = ("username", "password", "credential_provider", "client_name", "protocol", "decode_responses", "encoding", "encoding_errors")


def exactly_once(client: Any, *, timeout: float | None = None, nodes: Iterable[str] = (), discover: bool = True) -> Any:
    library: Any = redis.asyncio if isinstance(client, redis.asyncio.Redis) else redis
    pool = client.connection_pool
    path = _agent.start(pool.connection_kwargs, timeout, nodes, discover)
    kept = {name: value for name, value in pool.connection_kwargs.items() if name in _KEPT}
    pool.connection_kwargs = kept | {"path": path, "retry": library.retry.Retry(NoBackoff(), 0)}
    pool.connection_class = library.UnixDomainSocketConnection
    if os.environ.get("REGRID_THIN_IDS") == "own":
        pool.connection_class = type("WithIds", (_WithIds, pool.connection_class), {"writes": _writes(path, kept)})
    return client


def _writes(path: str, options: dict[str, Any]) -> Any:
    @functools.cache
    def names() -> set[str]:
        login = {"password": options.get("password"), "credential_provider": options.get("credential_provider")}
        with redis.Redis(unix_socket_path=path, **login) as plain:
            plain.set_response_callback("COMMAND", lambda reply: reply)
            return {name.decode().upper() for name, _, flags, *_ in plain.command() if b"write" in flags} | {"EVAL", "EVALSHA", "EXEC"}

    return staticmethod(names)


def _new_id() -> str:
    return f"{time.time_ns() // 1_000_000:012x}"[:8] + "-" + f"{time.time_ns() // 1_000_000:012x}"[8:] + "-7" + str(uuid.uuid4())[15:]


class _WithIds:
    writes: Any
    _in_multi = False

    def _identified(self, words: Any) -> Any:
        name = str(words[0]).upper()
        self._in_multi = name == "MULTI" or (self._in_multi and name not in ("EXEC", "DISCARD"))
        greets = name in ("AUTH", "HELLO", "CLIENT", "ONCE", "REG.RESOLVE", "FLUSHALL")
        return words if greets or self._in_multi or name not in self.writes() else ("ONCE", _new_id(), *words)

    def send_command(self, *words: Any, **options: Any) -> Any:
        return super().send_command(*self._identified(words), **options)  # type: ignore[misc]

    def pack_commands(self, commands: Any) -> Any:
        return super().pack_commands([self._identified(words) for words in commands])  # type: ignore[misc]
