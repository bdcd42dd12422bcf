"""Lets a client's connections share one context of TLS. redis-py builds one for each, which takes ten handshakes' time."""

import contextlib
import os
import ssl
from collections.abc import Iterator, Mapping
from typing import Any

_FILES = ("ssl_ca_certs", "ssl_ca_path", "ssl_certfile", "ssl_keyfile")


def _version_of(path: str) -> object:
    try:
        status = os.stat(path)
    except (FileNotFoundError, PermissionError):  # which redis-py reports
        return None
    return status.st_ino, status.st_ctime_ns, status.st_size


def recipe_of(options: Mapping[str, Any]) -> object:
    """Return all that a connection's context is built from, so that a changed file or setting gives a new one."""
    files = [_version_of(options[name]) for name in _FILES if options.get(name)]
    return {name: value for name, value in options.items() if name.startswith("ssl_")}, files


class SharedContext:
    """Threads share it without a lock. A race costs one more context."""

    def __init__(self) -> None:
        self._last: tuple[object, ssl.SSLContext | None] = None, None

    def get(self, recipe: object) -> ssl.SSLContext | None:
        known, context = self._last
        return context if known == recipe else None

    def keep(self, recipe: object, context: ssl.SSLContext) -> None:
        self._last = recipe, context

    @contextlib.contextmanager
    def on_trial(self) -> Iterator[None]:
        """Forget it if it refuses a node, since the system's own certificates may have changed."""
        try:
            yield
        except ssl.SSLCertVerificationError:
            self._last = None, None
            raise
