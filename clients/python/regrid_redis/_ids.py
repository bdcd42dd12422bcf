"""Makes one connection's ids, of the form ack~lane@micros."""

import secrets
import time

_PREFIX = b"ack~"  # declares that a lane never goes back to an earlier id, so that its receipts can go early
_GRACE = 100_000  # how far a register's fence stays behind the cluster's time, in microseconds


def lasting_id(name: bytes, lane: int, micros: int) -> bytes:
    """Make an id that no fence refuses, in a lane of its own, so that it can stay the same for all of a command's keys."""
    return b"%b.%d:%d" % (name.removeprefix(_PREFIX), lane, micros)


def _monotonic() -> int:
    return time.monotonic_ns() // 1000


class Ids:
    """It reads the wall clock once, so a later step of that changes nothing."""

    def __init__(self) -> None:
        self.set_clock(time.time_ns() // 1000)

    def rename(self) -> None:
        """Start new lanes."""
        self.name, self._last = _PREFIX + secrets.token_hex(8).encode(), 0

    def set_clock(self, micros: int) -> None:
        self._offset = micros - _monotonic()
        self.rename()  # since a lane's ids must rise

    def move_past(self, fence: int) -> None:
        """Move a clock that is behind up to a time that the cluster has reached."""
        self._offset = max(self._offset, fence + _GRACE - _monotonic())

    def date(self, passes: int) -> int:
        """Date the ids of a batch further ahead for each time that a fence has refused it."""
        lead = (_GRACE << min(max(passes - 1, 0), 5)) - _GRACE
        self._last = max(self._last + 1, _monotonic() + self._offset + lead)
        return self._last
