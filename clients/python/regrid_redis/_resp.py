"""As much of RESP as it takes to find where values end, and to rewrite commands."""

from collections.abc import Iterable
from typing import Any

Command = list[bytes]


def bulk(word: bytes) -> bytes:
    return b"$%d\r\n%b\r\n" % (len(word), word)


def encode(commands: Iterable[Command]) -> bytes:
    parts = []
    for command in commands:
        parts.append(b"*%d\r\n" % len(command))
        parts.extend(map(bulk, command))
    return b"".join(parts)


def error_reply(text: str) -> bytes:
    return b"-%b\r\n" % " ".join(text.splitlines()).encode()


def error_of(reply: bytes) -> str:
    """Return an error's text, and "" for any other reply."""
    return reply[1:-2].decode(errors="replace") if reply.startswith(b"-") else ""


def words_of(value: bytes) -> Command:
    words = []
    at = value.index(b"\n") + 1
    while at < len(value):
        start = value.index(b"\n", at) + 1
        end = start + int(value[at + 1 : start])
        words.append(value[start:end])
        at = end + 2
    return words


def decode(value: bytes) -> Any:
    """Return a reply that has no line ends within its words. Numbers are ints, and maps are lists."""
    lines = iter(value.split(b"\r\n"))

    def following() -> Any:
        kind, rest = (line := next(lines))[:1], line[1:]
        if kind in b"*~%":
            return [following() for _ in range(int(rest) * (2 if kind == b"%" else 1))]
        return int(rest) if kind == b":" else next(lines) if kind == b"$" and rest != b"-1" else rest

    return following()


class Splitter:
    """Collects bytes, and hands them out as whole values."""

    def __init__(self) -> None:
        self.held = bytearray()
        self._progress = 0, 1  # how far the first value has been read, and how many values it lacks there

    def next(self) -> bytes:
        """Return b"" if the first value is not whole yet."""
        held, (at, left) = self.held, self._progress
        while left > 0:
            line_end = held.find(b"\n", at)
            if line_end < 0:
                break
            kind = held[at : at + 1]
            count = int(held[at + 1 : line_end]) if kind in b"$=*~%>" else -1
            at, left = line_end + 1, left - 1
            if count >= 0 and kind in b"$=":
                at += count + 2
            elif count >= 0:
                left += 2 * count if kind == b"%" else count
        if left > 0 or at > len(held):
            self._progress = at, left
            return b""
        self._progress = 0, 1
        value = bytes(held[:at])
        del held[:at]
        return value
