"""Keeps a batch's calls on each key in order, through retries."""

from ._call import Call
from ._commands import Kind

_OVERTAKEN = "TRYAGAIN a later command on the key went first, so this one did not take effect"


def plan(calls: list[Call]) -> list[tuple[Call, bool]]:
    """Return which open calls to send now, and whether each is only to be resolved.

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
        if not call.reply and call.key in fixed:
            call.stop(_OVERTAKEN)
        elif call.reply and call.ordered and (call.served or call.doubt):
            fixed.add(call.key)
    for call in keyed:
        if not call.reply:
            unsettled.add(call.key)
        elif call.served and not call.ordered and call.key in unsettled:
            call.reopen()
