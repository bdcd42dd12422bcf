"""As much of RESP as it takes to find where values end, and to rewrite commands."""

from collections.abc import Iterable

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


class Splitter:
    """Collects bytes, and hands them out as whole values."""

    def __init__(self) -> None:
        self.held = bytearray()

    def next(self) -> bytes:
        """Return b"" if the first value is not whole yet."""
        held, at, left = self.held, 0, 1
        while left > 0:
            line_end = held.find(b"\n", at)
            if line_end < 0:
                return b""
            kind = held[at : at + 1]
            count = int(held[at + 1 : line_end]) if kind in b"$=*~%>" else -1
            at, left = line_end + 1, left - 1
            if count >= 0 and kind in b"$=":
                at += count + 2
            elif count >= 0:
                left += 2 * count if kind == b"%" else count
        if at > len(held):
            return b""
        value = bytes(held[:at])
        del held[:at]
        return value
