"""Keeps a fork from copying a lock that one of the package's threads holds, since the program does not know of those.

A child would hang on such a lock, as in OpenSSL, the resolver or a credential provider. So these threads call such code through a
gate, and a fork shuts the gates and waits until nobody is inside. All of it polls, since a signal's handler could leave a lock held.
"""

import _thread
import contextlib
import errno
import functools
import os
import time
from collections.abc import Coroutine, Iterator
from typing import Any

from ._link import run_blocking
from ._trouble import is_from_a_handler

_Work = Coroutine[Any, Any, None]

_FORK_SECONDS = 30.0  # longer than a dial takes, unless a credential provider or a name server hangs
_POLL_SECONDS = 0.002

_unseen: set[int] = set()  # the package's threads


class _Gate:
    """Each side marks before it looks, so one of the two sees the other."""

    def __init__(self) -> None:
        self.inside: set[int] = set()
        self.forking: set[int] = set()

    @contextlib.contextmanager
    def passing(self) -> Iterator[None]:
        """It does nothing in the program's own threads."""
        me, deadline = _thread.get_ident(), time.monotonic() + 2 * _FORK_SECONDS  # which outlasts a fork
        if me not in _unseen or me in self.inside:
            yield
            return
        try:
            self.inside.add(me)
            while self.forking and time.monotonic() < deadline:
                self.inside.discard(me)
                time.sleep(_POLL_SECONDS)
                self.inside.add(me)
            yield
        finally:
            self.inside.discard(me)

    def shut(self, deadline: float) -> bool:
        """Tell whether all have left in time."""
        self.forking.add(me := _thread.get_ident())
        while (occupied := bool(self.inside - {me})) and time.monotonic() < deadline:
            time.sleep(_POLL_SECONDS)
        return not occupied


# They are shut in this order, so that leases are renewed while a fork waits for a dial.
_GATES = dials, traffic = _Gate(), _Gate()


def is_unseen() -> bool:
    return _thread.get_ident() in _unseen


def run_unseen(work: _Work) -> None:
    """Be the whole life of a thread of the package's."""
    try:
        _unseen.add(_thread.get_ident())
        run_blocking(work)
    finally:
        _unseen.discard(_thread.get_ident())


def start_thread(work: _Work) -> None:
    try:
        _thread.start_new_thread(run_unseen, (work,))  # in one step, which no handler can tear
    except RuntimeError as error:
        if is_from_a_handler(error):
            raise
        work.close()  # the process is ending, or may have no more threads


def _shut_gates() -> None:
    deadline = time.monotonic() + _FORK_SECONDS
    for gate in _GATES:
        if not gate.shut(deadline):
            raise BlockingIOError(
                errno.EAGAIN, "a child could hang: regrid_redis still waits for a dial or a credential provider"
            )


def _open_gates() -> None:
    for gate in _GATES:
        gate.forking.discard(_thread.get_ident())


def guard_forks() -> None:
    """CPython only prints an error that a signal's handler raises in a hook. So os.fork waits before its hooks, which are for other forks."""
    if not hasattr(os, "fork"):
        return
    plain_fork = os.fork

    @functools.wraps(plain_fork)
    def fork() -> int:
        try:
            _shut_gates()
            return plain_fork()
        finally:
            _open_gates()

    os.fork = fork
    os.register_at_fork(before=_shut_gates, after_in_parent=_open_gates)
    for threads in (_unseen, *(gate.inside for gate in _GATES), *(gate.forking for gate in _GATES)):
        os.register_at_fork(after_in_child=threads.clear)
