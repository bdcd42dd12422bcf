"""Keeps a batch's calls on each key in order, through retries."""

from ._call import Call
from ._commands import Kind

_OVERTAKEN = "TRYAGAIN a later command on the key went first, so this one did not take effect"
_SMALL_REPLY = 1 << 10  # the most that a register is asked to keep of a read


def due(batch: list[Call]) -> list[Call]:
    """Return the open calls that need not wait for an earlier one of their key.

    A call under the caller's own id goes alone. If it were in doubt beside another, only resolving could keep their
    order, and that would close an id for which there is no other.

    A write waits for the reads before it, which would see it if they were sent again. A read that is known to be small
    takes an id instead, which makes the register keep its reply.
    """
    calls, small = [], {}
    busy: set[bytes] = set()
    reading: set[bytes] = set()
    shut: set[bytes] = set()
    for call in batch:
        key = call.key
        if call.reply:
            small[key, call.name] = call.served and len(call.reply) <= _SMALL_REPLY
        elif call.kind in (Kind.REPEATABLE, Kind.FLUSH):
            calls.append(call)
        elif key in shut or (call.given and key in busy) or (call.kind is Kind.WRITE and key in reading):
            shut.add(key)
        else:
            if call.spare_lane is not None and not call.ordered and key not in reading and small.get((key, call.name)):
                call.identify(call.spare_lane)
            calls.append(call)
            busy.add(key)
            if call.given:
                shut.add(key)
            if not call.ordered:
                reading.add(key)
    return calls


def plan(calls: list[Call]) -> list[tuple[Call, bool]]:
    """Return which of those to send now, and whether each is only to be resolved.

    A call in doubt may have run, or may yet run from a connection that was given up. So none of its key's
    other calls is sent until it is resolved. The last goes first, which leaves the earlier ones their chance.
    """
    ordered: dict[bytes, int] = {}
    for call in calls:
        ordered[call.key] = ordered.get(call.key, 0) + call.ordered
    doubted = [call for call in reversed(calls) if call.doubt and (call.stopped or ordered[call.key] > 1)]
    held = {call.key for call in doubted}
    return [(call, True) for call in doubted] + [(call, False) for call in calls if call.key not in held]


def keep_order(batch: list[Call]) -> None:
    """Stop a call that must be sent again from running after a later one of its key, and ask a later read again."""
    keyed = [call for call in batch if call.kind is not Kind.REPEATABLE]
    fixed, unsettled = set(), set()
    for call in reversed(keyed):
        if not call.reply and call.kind is Kind.FLUSH and call.doubt:
            call.give_up(call.trouble)
        elif not call.reply and call.key in fixed:
            call.stop(_OVERTAKEN)
        elif call.reply and call.ordered and (call.served or call.doubt):
            fixed.add(call.key)
    for call in keyed:
        if not call.reply:
            unsettled.add(call.key)
        elif call.served and not call.ordered and call.key in unsettled:
            call.reopen()
