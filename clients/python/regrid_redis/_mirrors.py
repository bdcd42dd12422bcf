"""What a subscriber knows of the keys with each prefix.

A node lists them all after each confirmation. Those that it leaves out have been deleted meanwhile, so their messages are made here.
"""

from collections.abc import Container
from dataclasses import dataclass, field

from ._resp import bulk, words_of

_CONFIRMATION = b">3\r\n$10\r\npsubscribe\r\n"
_MESSAGE = b">4\r\n$8\r\npmessage\r\n"


@dataclass
class _Mirror:
    # The versions of the keys that the caller takes to exist. One is negative if it must be told again.
    told: dict[bytes, int] = field(default_factory=dict)
    news: dict[bytes, tuple[int, bytes]] = field(default_factory=dict)  # the newest message with its version, or 0
    listed: set[bytes] | None = None  # while a listing is under way
    gone: dict[bytes, int] = field(default_factory=dict)  # the last versions of those whose deletion may be unread


class Mirrors:
    def __init__(self) -> None:
        self._by_pattern: dict[bytes, _Mirror] = {}
        self._inherited: dict[bytes, _Mirror] = {}  # until the library has subscribed again

    def successor(self) -> "Mirrors":
        """Return those for the socket with which the library replaces this one's."""
        heir = Mirrors()
        for pattern, mirror in (self._inherited | self._by_pattern).items():
            heir._inherited[pattern] = _Mirror({key: -abs(version) for key, version in (mirror.gone | mirror.told).items()})
        return heir

    def delivered(self) -> None:
        """The caller has read all that was taken."""
        for mirror in self._by_pattern.values():
            mirror.gone.clear()

    @property
    def have_news(self) -> bool:
        return any(mirror.news for mirror in self._by_pattern.values())

    def note(self, push: bytes) -> bool:
        """Return whether the push is a message for a pattern."""
        if push.startswith(_CONFIRMATION):
            pattern = words_of(push[: push.rindex(b":")])[1]
            begun = self._by_pattern.setdefault(pattern, self._inherited.get(pattern) or _Mirror())
            begun.news, begun.listed = {}, set()
        if not push.startswith(_MESSAGE):
            return False
        _, pattern, key, state = words_of(push)
        stamp, present, _ = state[:32].partition(b" ")
        if mirror := self._by_pattern.get(pattern):
            if mirror.listed is not None:
                mirror.listed.add(key)
            if present or key in mirror.told:
                mirror.news[key] = int(stamp) if present else 0, push
            else:
                mirror.news.pop(key, None)
        return True

    def end_listings(self) -> list[bytes]:
        """Return the patterns that were being listed. A deletion takes a version, so it has at least the next."""
        patterns = []
        for pattern, mirror in self._by_pattern.items():
            if mirror.listed is not None:
                for key in mirror.told.keys() - mirror.listed:
                    mirror.news[key] = 0, _MESSAGE + bulk(pattern) + bulk(key) + bulk(b"%d" % (abs(mirror.told[key]) + 1))
                mirror.listed = None
                patterns.append(pattern)
        return patterns

    def lose(self) -> None:
        """Drop what came on a connection that has failed."""
        for mirror in self._by_pattern.values():
            mirror.news, mirror.listed = {}, None

    def tell_again(self, pattern: bytes) -> None:
        """Have the next state of each key passed on, even if the caller has it."""
        if mirror := self._by_pattern.get(pattern):
            mirror.told = {key: -abs(version) for key, version in mirror.told.items()}

    def take(self, subscribed: Container[bytes]) -> list[bytes]:
        """Leave out what the caller has already, and forget the patterns that it has not subscribed to."""
        self._by_pattern = {pattern: mirror for pattern, mirror in self._by_pattern.items() if pattern in subscribed}
        pushes = []
        for pattern, mirror in self._by_pattern.items():
            self._inherited.pop(pattern, None)
            for key, (version, push) in mirror.news.items():
                if not version:
                    mirror.gone[key] = max(int(words_of(push)[3]) - 1, 1)
                if mirror.told.pop(key, 0) != version:
                    pushes.append(push)
                if version:
                    mirror.told[key] = version
            mirror.news = {}
        return pushes
