"""Learns from COMMAND where each command has its keys, and whether it writes."""

import enum
import functools
import math
import time
from typing import Any, NamedTuple

from ._commands import name_of, word
from ._resp import Command, decode, encode

ARGUMENTS_MARK = b"\0\0"  # ends the script in a telling; the arguments follow, since they may say whether it peeks or deletes
_FRESH_SECONDS = 1.0  # for how long a name that the nodes lack is not asked for again

Script = tuple[bytes, bytes]  # eval and a source, or evalsha and a digest


class Kind(enum.Enum):
    REPEATABLE = enum.auto()
    READ = enum.auto()
    WRITE = enum.auto()
    KEYWISE = enum.auto()  # a write that may run for some of its keys and not for others, as DEL does across slots
    FLUSH = enum.auto()  # which can carry no id, and so is sent only once


# These may come before the login or are answered here, or else COMMAND does not tell how to repeat them.
_OWN = dict.fromkeys(
    b"hello auth quit reset ping client cluster command readonly multi exec discard unwatch reg.wait reg.resolve reg.raisefloor".split(),
    Kind.REPEATABLE,
) | dict.fromkeys([b"flushall", b"flushdb"], Kind.FLUSH)


class _Span(NamedTuple):
    """The positions of some keys. last counts from the end if it is negative. If counter is set, the word there gives their number.

    If keyword is set, the one key follows that word, which comes no earlier than first.
    """

    first: int
    last: int
    step: int
    counter: int = 0
    keyword: bytes = b""
    read_only: bool = False

    def keys_of(self, command: Command) -> Command:
        if self.keyword:
            return [command[at + 1] for at in range(self.first, len(command) - 1) if command[at].lower() == self.keyword]
        if not self.counter:
            return command[self.first : self.last + 1 or None : self.step]
        number = word(command, self.counter)[:9]
        return command[self.first : self.first + self.step * int(number) : self.step] if number.isdigit() else []


class _Entry(NamedTuple):
    flags: frozenset[bytes]
    spans: list[_Span]
    uses: frozenset[bytes]  # the flags of all its key specifications

    def telling(self, name: bytes, command: Command, keys: Command) -> bytes:
        if b"access" not in self.uses or (b"variable_flags" in self.uses and b"get" not in map(bytes.lower, command[3:])):
            return b""
        if name.startswith(b"eval"):
            return word(command, 1) + ARGUMENTS_MARK + encode([command[2:]])
        return name + encode([keys]) if len(keys) > 1 else name  # one's source may be another's destination


class Description(NamedTuple):
    """A write without keys is one whose keys are unknown."""

    kind: Kind
    keys: Command
    written: Command  # those of the keys that it may change
    is_step: bool = False  # whether it can surely be part of a transaction
    telling: bytes = b""  # empty unless it gives out or moves what its keys hold; calls with the same text are alike


_ALL_ARGUMENTS = [_Span(1, -1, 1)]


def tag_of(key: bytes) -> bytes:
    """Keys with the same tag share a slot, within which every command is atomic."""
    tag, closed, _ = key.partition(b"{")[2].partition(b"}")
    return tag if tag and closed else key


def _fields(pairs: list[Any]) -> dict[bytes, Any]:
    return dict(zip(pairs[::2], pairs[1::2], strict=True))


def _spans_of(description: list[Any]) -> list[_Span]:
    spans = []
    for spec in map(_fields, description[8]):
        begin, find = (_fields(_fields(spec[part])[b"spec"]) for part in (b"begin_search", b"find_keys"))
        span = functools.partial(_Span, read_only=b"RO" in spec[b"flags"])
        if b"keyword" in begin:
            spans.append(span(begin[b"startfrom"], 0, 1, keyword=begin[b"keyword"].lower()))
        elif (at := begin.get(b"index")) and b"keynumidx" in find:
            spans.append(span(at + find[b"firstkey"], 0, find[b"keystep"], at + find[b"keynumidx"]))
        elif at and b"lastkey" in find:
            spans.append(span(at, find[b"lastkey"] + (at if find[b"lastkey"] >= 0 else 0), find[b"keystep"]))
    return spans


class Catalog:
    def __init__(self) -> None:
        self._entries: dict[bytes, _Entry] = {}
        self._parents: set[bytes] = set()
        self._learned_at = -math.inf
        self.roamers: dict[Script, bool] = {}  # what the nodes have said of scripts
        self.release = 0  # the newest that it has been learned from

    def lacks(self, command: Command) -> bool:
        """Tell whether to ask before the command is sent. The nodes may have been upgraded since the last time."""
        name = name_of(command, 2 if name_of(command) == b"once" else 0)
        return name not in self._entries and name not in _OWN and time.monotonic() > self._learned_at + _FRESH_SECONDS

    def learn(self, reply: bytes, release: int) -> None:
        entries = {}
        for description in (descriptions := decode(reply)):
            uses = frozenset(flag for spec in description[8] for flag in _fields(spec)[b"flags"])
            entries[description[0]] = _Entry(frozenset(description[2]), _spans_of(description), uses)
            if subcommands := description[9]:
                self._parents.add(description[0])
                descriptions += subcommands
        # In one step, since threads share it. A newer release knows of more keys.
        self._entries.update(entries if release >= self.release else {})
        self._learned_at, self.release = time.monotonic(), max(self.release, release)

    def describe(self, command: Command) -> Description:
        """Take a command that has no id."""
        if kind := _OWN.get(name := name_of(command)):
            return Description(kind, [], [])
        if not (entry := self._entries.get(name)):
            return Description(Kind.WRITE, [], [])
        if name in self._parents:
            entry = self._entries.get(name + b"|" + name_of(command, 1), entry)
        keys = [key for span in entry.spans for key in span.keys_of(command)]
        telling = entry.telling(name, command, keys)
        if b"write" not in entry.flags and (not keys or b"readonly" in entry.flags):
            return Description(Kind.READ if keys else Kind.REPEATABLE, keys, [], b"noscript" not in entry.flags, telling)
        if not entry.spans:
            return Description(Kind.FLUSH, [], [])
        kind = Kind.KEYWISE if entry.spans == _ALL_ARGUMENTS and len(set(map(tag_of, keys))) > 1 else Kind.WRITE
        written = [key for span in entry.spans if not span.read_only for key in span.keys_of(command)]
        return Description(kind, keys, written, telling=telling)

    def describe_transaction(self, steps: list[Command], guards: Command) -> Description:
        described = [self.describe(step) for step in steps]
        writes = [step for step in described if step.kind in (Kind.WRITE, Kind.KEYWISE)]
        if not all(step.keys for step in writes):
            return Description(Kind.WRITE, [], [])
        keys = [key for step in described for key in step.keys] + guards[::2]
        written = [key for step in writes for key in step.written]
        telling = b"multi " + encode(steps) if any(step.telling for step in described) else b""
        return Description(Kind.WRITE if writes or guards else Kind.READ, keys, written, is_step=True, telling=telling)
