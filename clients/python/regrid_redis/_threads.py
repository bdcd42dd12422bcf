"""Runs scouts in threads that the program does not know of, and so must not fork beside.

A child would inherit any lock that one holds, as in OpenSSL or a credential provider, and hang on it.
"""

import _thread
import os
import time
from collections.abc import Coroutine
from typing import Any

from ._link import run_blocking
from ._trouble import is_from_a_handler

_Work = Coroutine[Any, Any, None]

_FORK_SECONDS = 5.0  # longer than two tries at a node take, unless a credential provider or a name server hangs

_running: set[_Work] = set()


def start_thread(work: _Work) -> None:
    try:
        _running.add(work)
        _thread.start_new_thread(_run, (work,))  # in one step, which no handler can tear
    except BaseException as error:
        _running.discard(work)
        if not isinstance(error, RuntimeError) or is_from_a_handler(error):
            raise
        work.close()  # the process is ending, or may have no more threads


def _run(work: _Work) -> None:
    try:
        run_blocking(work)
    finally:
        _running.discard(work)


def _await_running() -> None:
    """It polls, since a signal's handler could leave a lock held."""
    awaited, deadline = _running.copy(), time.monotonic() + _FORK_SECONDS
    while awaited & _running and time.monotonic() < deadline:
        time.sleep(0.005)


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_await_running, after_in_child=_running.clear)
