"""Dates one connection's ids. A register refuses an id that later ones have overtaken, and names its fence."""

import time

_GRACE = 100_000  # how far a fence stays behind its owner's clock, in microseconds


class Clock:
    def __init__(self) -> None:
        self._last = self._offset = 0

    def next(self, passes: int) -> int:
        """Date the ids of a batch further ahead for each time that a fence has refused it."""
        lead = (_GRACE << min(max(passes - 1, 0), 5)) - _GRACE
        self._last = max(self._last + 1, time.time_ns() // 1000 + self._offset + lead)
        return self._last

    def move_past(self, fence: int) -> None:
        """Move a clock that is behind up to a time that the owner's has reached."""
        self._offset = max(self._offset, fence + _GRACE - time.time_ns() // 1000)
