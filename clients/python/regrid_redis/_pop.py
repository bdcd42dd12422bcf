"""Makes a blocking pop of tries that do not block and of waits for a turn, so that no write is under way while it waits."""

import math
import re
import time
from collections.abc import Callable

from ._call import Call, Wait
from ._catalog import Catalog
from ._deliverer import Deliverer
from ._resp import Command, error_of

_AT_ONCE = b"0.001"  # the timeout with which a pop that has an id does not block
_FOREVER = 1e9
_GIVEN_ID_SECONDS = 5.0  # the longest wait under the caller's own id, which may be a repeat whose element is gone
_NOTHING = (b"*-1\r\n", b"$-1\r\n", b"_\r\n")


def pop_of(command: Command, catalog: Catalog, is_unwanted: Callable[[], bool]) -> Call:
    if not re.fullmatch(rb"[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?", command[-1]):
        return Call(command, catalog).refuse("ERR timeout is not a float or out of range")
    if (seconds := float(command[-1])) < 0:
        return Call(command, catalog).refuse("ERR timeout is negative")
    return Pop([*command[:-1], _AT_ONCE], catalog, time.monotonic() + min(seconds or _FOREVER, _FOREVER), is_unwanted)


class Pop(Call):
    """One try."""

    def __init__(self, command: Command, catalog: Catalog, until: float, is_unwanted: Callable[[], bool]) -> None:
        super().__init__(command, catalog)
        self._until, self.is_unwanted = until, is_unwanted

    async def take(self, deliverer: Deliverer, since: float) -> "Pop":
        """Return the last try, which has the reply."""
        if self.given:
            await self._await_turn(deliverer, _GIVEN_ID_SECONDS)  # only the pop can say what became of the id
            since = time.monotonic()
        pop = self
        await deliverer.deliver([pop], since)
        while pop.reply in _NOTHING and not self.given and time.monotonic() < self._until:
            turn = await self._await_turn(deliverer, _FOREVER)
            if error_of(turn):
                pop.reply = turn  # nothing was taken
            elif not turn.startswith(b"*2\r\n:0\r\n"):
                pop = Pop(self._command, self._catalog, self._until, self.is_unwanted)
                pop.identify(0)
                await deliverer.deliver([pop], time.monotonic())
        return pop

    async def _await_turn(self, deliverer: Deliverer, most: float) -> bytes:
        first, *others = self._command[1:2] if self.name in (b"blmove", b"brpoplpush") else self._command[1:-1]
        millis = math.ceil(1000 * min(max(self._until - time.monotonic(), 0), most))
        wait = Wait([b"REG.WAIT", first, b"0", b"%d" % millis, b"TURN", *others], self.is_unwanted)
        await deliverer.deliver([wait], time.monotonic())
        return wait.reply
