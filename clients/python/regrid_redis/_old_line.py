"""Until "regrid upgrade finish" no owner keeps a line.

Waiters then race, and share one ticket in the line that clients of release 5 keep, so that neither kind starves. See clients/SPEC.md.
"""

import contextlib
import random

from ._leases import CLIENT_ERRORS, Send, Text

_SHARED_TICKET = b".shared."
_COURTESY = 0.04
_LINE_SECONDS = 86400


def _bytes(text: Text | None) -> bytes:
    return text.encode() if isinstance(text, str) else text or b""


class OldLine:
    """It ignores errors, which cost only fairness."""

    def __init__(self, send: Send, lease: Text) -> None:
        self._send, name = send, _bytes(lease)
        self._key = b"regrid-line=" + name if b"{" in name or b"}" in name else b"regrid-line:{%b}" % name

    async def courtesy(self) -> float:
        """Return the pause before a request, which is 0 if nobody waits."""
        with contextlib.suppress(*CLIENT_ERRORS):
            if line := _bytes((await self._send("REG.GET", self._key))[1]):
                return _COURTESY * (random.random() + (not line.startswith(_SHARED_TICKET)))
        return 0

    async def move_ticket(self, won: bool) -> None:
        with contextlib.suppress(*CLIENT_ERRORS):
            version, text = await self._send("REG.GET", self._key)
            place = (line := _bytes(text)).find(_SHARED_TICKET)
            if won or place < 0:
                line = line[max(place, 0) + len(_SHARED_TICKET) :] if won else line + _SHARED_TICKET
                write = ("REG.SET", self._key, line, "EX", _LINE_SECONDS) if line else ("REG.DEL", self._key)
                await self._send(*write, "IFVER", version)
