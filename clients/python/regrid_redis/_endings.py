"""Lets the processes that a fork has given copies of a lease see that any of them has ended it."""

import contextlib
import mmap
import os
import weakref

_unshared: set[weakref.ref["Ending"]] = set()  # those that no fork has met yet


class Ending:
    """A flag that is never cleared. It takes shared memory only at a fork, since a process may have few mappings."""

    def __init__(self) -> None:
        self._set = False
        self._shared: memoryview | None = None
        self._process = os.getpid()
        _unshared.add(weakref.ref(self, _unshared.discard))

    @property
    def inherited(self) -> bool:
        """Whether this process is a fork of the one that made it."""
        return os.getpid() != self._process

    def is_set(self) -> bool:
        """A copy that could not be shared cannot know, and so says yes."""
        return self._set or (self.inherited if self._shared is None else self._shared[0] == 1)

    def set(self) -> None:
        self._set = True  # This and share each mark before they look, so one sees the other.
        if self._shared is not None:
            self._shared[0] = 1

    def share(self, byte: memoryview) -> None:
        self._shared = byte
        if self._set:
            byte[0] = 1


def _share_all() -> None:
    endings = []
    with contextlib.suppress(KeyError):  # one at a time, since other threads change the set
        while True:
            if (ending := _unshared.pop()()) and not ending.inherited:
                endings.append(ending)
    if endings:
        memory = memoryview(mmap.mmap(-1, len(endings)))
        for at, ending in enumerate(endings):
            ending.share(memory[at : at + 1])


if hasattr(os, "fork"):
    os.register_at_fork(before=_share_all)
