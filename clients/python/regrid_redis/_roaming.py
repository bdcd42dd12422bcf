"""Finds the scripts that may use other calls' keys without naming them."""

from ._call import Call
from ._catalog import Script, tag_of
from ._link import Link

_ROAMING_RELEASE = 8  # the first in which a script can
_MAX_ROAMERS = 1024


def crossing(batch: list[Call]) -> list[Call]:
    """Return the calls with scripts, if the calls of their hash tag name no key in common."""
    if len(batch) == 1 or not (scripted := [call for call in batch if call.scripts]):
        return []
    common: dict[bytes, set[bytes]] = {}
    for call in batch:
        for tag in set(map(tag_of, call.keys)):
            common[tag] = common.get(tag, set(call.keys)).intersection(call.keys)
    return [call for call in scripted if not all(common[tag_of(key)] for key in call.keys)]


def mark_roaming(calls: list[Call], known: dict[Script, bool]) -> list[Call]:
    """Return the calls of which that cannot be said yet."""
    for call in calls:
        call.roams = any(known.get(script, False) for script in call.scripts)
    return [call for call in calls if not call.roams and not all(script in known for script in call.scripts)]


async def ask_about(calls: list[Call], known: dict[Script, bool], link: Link, patience: float) -> bool:
    """Mark the calls as the node says, and tell whether any roams. One does if the node cannot tell."""
    if link.release < _ROAMING_RELEASE:
        return False
    scripts = list({script for call in calls for script in call.scripts})
    replies = dict(zip(scripts, await link.ask([[b"COMMAND", b"ROAMS", *script] for script in scripts], patience), strict=True))
    if len(known) >= _MAX_ROAMERS:
        known.clear()
    known.update({script: reply == b":1\r\n" for script, reply in replies.items() if reply.startswith(b":")})
    mark_roaming(calls, {script: reply != b":0\r\n" for script, reply in replies.items()})
    return any(call.roams for call in calls)
