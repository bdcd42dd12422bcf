"""Takes the numbered messages of channels from node after node, so that each comes once and in order, or the caller is told."""

from collections.abc import Callable

from ._resp import Command, bulk, error_reply

_Topic = tuple[bytes, bytes]  # the prefix of its commands, and its name
_UNKNOWN = -1  # in the place of a number, so that any start counts as a gap


class Streams:
    def __init__(self) -> None:
        self._heard: dict[_Topic, int] = {}  # the number of each channel's last message, and 0 for a key
        self._news: list[tuple[_Topic, bytes]] = []
        self.size = 0  # of the news, in bytes
        self._unread: set[_Topic] = set()  # those whose news has been taken, and may not have reached the caller

    def successor(self) -> "Streams":
        """Return those for the socket with which the library replaces this one's. What is unread is lost with this."""
        heir, lost = Streams(), self._unread | {topic for topic, _ in self._news}
        heir._heard = self._heard | dict.fromkeys(lost, _UNKNOWN)
        return heir

    def delivered(self) -> None:
        """The caller has read all that was taken."""
        self._unread.clear()

    @property
    def have_news(self) -> bool:
        return bool(self._news)

    def note(self, family: bytes, name: bytes, payload: bytes) -> bool:
        """Return False for the state of a key."""
        kind, topic = payload[:1], (family, name)
        if kind not in (b"=", b"p", b"s"):
            if self._heard.get(topic):
                self.miss(*topic)
            self._heard[topic] = 0
            return False
        digits, _, data = payload[1:].partition(b" ")
        if kind == b"=" and self._heard.get(topic, int(digits)) != int(digits):
            self.miss(*topic)
        if kind == b"=" or self._heard.get(topic):
            self._heard[topic] = int(digits)
            if kind == (family or b"p"):
                self._add(topic, b">3\r\n" + bulk(family + b"message") + bulk(name) + bulk(data))
        return True

    def is_channel(self, family: bytes, name: bytes) -> bool:
        return bool(self._heard.get((family, name)))

    def miss(self, family: bytes, name: bytes) -> None:
        self._add((family, name), error_reply(f"ERR messages of the channel were missed: {name!r}"))

    def _add(self, topic: _Topic, reply: bytes) -> None:
        self._news.append((topic, reply))
        self.size += len(reply)

    def resumptions(self) -> list[Command]:
        """Return what a new node must get before the subscriptions."""
        return [
            [b"CLIENT", b"RESUME", family + b"subscribe", name, b"%d" % n] for (family, name), n in self._heard.items() if n > 0
        ]

    def forget(self, family: bytes, name: bytes) -> None:
        self._heard.pop((family, name), None)

    def take(self, is_held: Callable[[bytes, bytes], bool]) -> list[bytes]:
        """Return pushes, and errors in the place of those that are missing."""
        news, self._news, self.size = self._news, [], 0
        self._unread.update(topic for topic, _ in news)
        return [reply for topic, reply in news if is_held(*topic)]
