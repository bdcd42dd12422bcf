"""Keeps a batch's calls on each key in order, through retries."""

from collections import Counter
from math import inf

from ._call import Call
from ._catalog import ARGUMENTS_MARK, Kind, tag_of
from ._errors import Ordinary, code_of, withholds
from ._resp import error_of

_OVERTAKEN = "TRYAGAIN a later command on the key went first, so this one did not take effect"
UNREAD = "TRYAGAIN an earlier command that reads the key failed, so this command did not take effect"
# A read is small up to this. A round trip's reads may together exceed that by what its batch has yet to write, which costs as much to store.
_SMALL_REPLY = 1 << 10


def _meet(some: set[bytes], keys: list[bytes]) -> bool:
    return not some.isdisjoint(keys)


class Likeness(dict[bytes, bytes | None]):
    """Has, for each key, the telling that some calls on it share, or else None."""

    def add(self, call: Call, keys: list[bytes]) -> None:
        telling = call.telling if call.kind is Kind.WRITE and call.keys else None
        if telling and call.reply and code_of(error_of(call.reply)) == "NOSCRIPT":
            telling = telling.partition(ARGUMENTS_MARK)[0]  # its other calls must get that too, for their library to load it
        for key in keys:
            self[key] = telling if self.get(key, telling) == telling else None

    def differs(self, call: Call, keys: list[bytes]) -> bool:
        """Tell whether a call is a write that is unlike one of those calls on its keys."""
        return bool(self) and call.kind is Kind.WRITE and any(self._unlike(call, key) for key in keys)

    def _unlike(self, call: Call, key: bytes) -> bool:
        shared = self.get(key, call.telling)
        return shared is None or (shared != call.telling and not call.telling.startswith(shared + ARGUMENTS_MARK))


class Unread:
    """Has what a pipeline has failed to tell, which the rest of it must not destroy."""

    def __init__(self) -> None:
        # By the failed calls' keys, by their hash tags, and by the tags of those that may roam.
        self._keys, self._tags, self._roamed = Likeness(), Likeness(), Likeness()

    def note(self, call: Call) -> None:
        """Add a call that has been given up or refused, if it was to tell what its keys hold."""
        if withholds(call.reply) if call.served else error_of(call.reply):
            tags = list(map(tag_of, keys := call.told))
            self._keys.add(call, keys)
            self._tags.add(call, tags)
            self._roamed.add(call, tags if call.may_roam else [])

    def stops(self, call: Call) -> bool:
        if call.reply or not self._keys:
            return False
        by_tag = self._tags if call.may_roam else self._roamed
        return (
            call.kind is Kind.FLUSH or self._keys.differs(call, call.keys) or by_tag.differs(call, list(map(tag_of, call.keys)))
        )


def _mark_exposed(batch: list[Call]) -> None:
    later = Likeness()
    for call in reversed(batch):
        call.update_keys()
        if call.kind is Kind.WRITE and not call.reply:
            call.exposed = bool(call.telling) and later.differs(call, call.keys)
            later.add(call, call.keys)


def mark_lenient(batch: list[Call]) -> bool:
    """Find the keys whose owner has marked a script's own error, and so can tell that from a refusal. Tell whether any is new."""
    keys, news = set(), False
    for call in batch:
        if isinstance(call.reply, Ordinary) and call.scripts and call.kind is Kind.WRITE:
            keys.add(call.key)
        if call.key in keys and not call.lenient:
            call.lenient = news = True
    return news


def _outside_chains(call: Call, chains: dict[bytes, Call]) -> bool:
    """A call can join only the chains whose receipts are at its first key, which has its id."""
    return bool(chains) and any(key in chains and chains[key].key != call.key for key in call.keys)


def _keeps_its_place(call: Call) -> bool:
    return not call.keys or call.roams


def due(batch: list[Call], links: int) -> list[Call]:
    """Return the open calls that need not wait for an earlier one of their key.

    A call with no known keys, or one that roams, keeps its place against every other. Only repeatable ones in a row go together.

    A keywise write, or a call under the caller's own id, goes alone. If it were in doubt beside another, only resolving
    could keep their order, and that would close an id for which there is no other. So does a movable one,
    which would be overtaken while it changed its form.

    A write waits for the reads before it, which would see it if they were sent again. With chaining, a read that is known
    to be small takes an id instead, which makes the register keep its reply. The calls behind it then have chained ids,
    so that the register runs none of them unless it has that reply.

    An exposed write starts a chain too. Without chaining, the writes that are unlike it wait. Chaining ends after so many links.

    A call in doubt that must wait, as when it was chained and chaining has ended, is due to be resolved.
    It may have run, and no earlier one may pass it.
    """
    _mark_exposed(batch)
    unchained = Likeness()
    calls: list[Call] = []
    excesses: dict[tuple[bytes, bytes], float] = {}  # over _SMALL_REPLY, of the last reply by key and command
    credit: float = sum(call.size for call in batch if call.kind is Kind.WRITE and not call.reply)
    busy: set[bytes] = set()
    reading: set[bytes] = set()
    shut: set[bytes] = set()
    chains: dict[bytes, Call] = {}  # the last link of each key's chain
    for call in batch:
        outside = _outside_chains(call, chains)
        would_pass = unchained.differs(call, call.keys) or (outside and call.kind is Kind.WRITE)
        key, keys, alone = call.key, call.keys, call.given or call.keywise or call.movable
        if call.reply:
            excesses[key, call.name] = max(len(call.reply) - _SMALL_REPLY, 0) if call.served else inf
        elif _keeps_its_place(call) or (calls and _keeps_its_place(calls[0])):
            if calls and not (call.kind is calls[0].kind is Kind.REPEATABLE):
                break
            call.follows = None  # It may have joined a chain before it was known to roam.
            calls.append(call)
        elif _meet(shut, keys) or (alone and _meet(busy, keys)) or would_pass:
            shut.update(keys)
            if call.doubt and not (call.given or call.keywise):
                call.stranded, call.follows = True, None
                calls.append(call)
        else:
            chaining, call.stranded = links > 0, False
            excess = excesses.get((key, call.name), inf)
            call.save_reply(chaining and key not in reading and not outside and excess <= credit)
            if call.saves_read:
                credit = max(credit - excess, 0)
            call.follows = chains.get(key) if call.ordered else None
            link = call.follows  # it falls with that one, so its other keys must not go on without it
            if call.saves_read or (call.exposed and chaining):
                link, links = call, links - 1
            elif call.exposed or not call.ordered:
                unchained.add(call, call.keys)
            if link:
                chains.update(dict.fromkeys(keys, link))
            calls.append(call)
            busy.update(keys)
            if alone:
                shut.update(keys)
            if not call.ordered:
                reading.update(keys)
    return calls


def plan(calls: list[Call]) -> list[tuple[Call, bool]]:
    """Return which of those to send now, and whether each is only to be resolved.

    A call in doubt may have run, or may yet run from a connection that was given up. So none of its key's
    other calls is sent until it is resolved. The last goes first, which leaves the earlier ones their chance.
    """
    if not any(call.doubt for call in calls):
        return [(call, False) for call in calls]
    ordered = Counter(key for call in calls if call.ordered for key in set(call.keys))
    doubted = [
        call
        for call in reversed(calls)
        if call.doubt and (call.stopped or call.stranded or any(ordered[key] > 1 for key in call.keys))
    ]
    held = {key for call in doubted for key in call.keys}
    planned = [(call, True) for call in doubted]
    for call in calls:
        if _meet(held, call.keys):
            held.update(call.keys)
        elif not (call.doubt and call.stopped):  # which a call with no key may be
            planned.append((call, False))
    return planned


def keep_order(batch: list[Call]) -> None:
    """Ask a read again behind an open call of its key, and stop a call that must be sent again from running after a later one.

    Stop the writes that could destroy what a call that has been given up was to tell.
    """
    fixed: set[bytes] = set()
    unread = Unread()
    unsettled: set[bytes] = set()
    held_up = False
    for call in batch:
        if call.served and not call.ordered and (_meet(unsettled, call.keys) if call.keys else held_up):
            call.reopen()
        if not call.reply:
            held_up = True
            unsettled.update(call.keys)
    for call in reversed([call for call in batch if call.kind is not Kind.REPEATABLE]):
        if not call.reply and call.kind is Kind.FLUSH and call.doubt:
            call.give_up(call.trouble)
        elif not call.reply and _meet(fixed, call.keys):
            call.stop(_OVERTAKEN)
        elif call.reply and call.ordered and (call.served or call.doubt):
            fixed.update(call.keys)
    for call in batch:
        if unread.stops(call):
            call.stop(UNREAD)
        unread.note(call)
