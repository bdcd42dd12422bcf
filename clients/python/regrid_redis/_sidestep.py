"""Serves a user who may only read a call's first key, where its id would leave a receipt.

The call becomes a transaction with one more step in front. These make its reply what it would have been without that.
"""

import re

from ._resp import Command, Splitter


def _split(reply: bytes) -> tuple[bytes, bytes]:
    """Return the first element of an array, and the array without it. Any other reply stays whole."""
    if not (header := re.match(rb"\*(\d+)\r\n", reply)):
        return b"", reply
    elements = Splitter()
    elements.held += reply[header.end() :]
    first = elements.next()
    return first, b"*%d\r\n%b" % (int(header[1]) - 1, bytes(elements.held))


def of_steps(reply: bytes) -> bytes:
    return _split(reply)[1]


def of_command(reply: bytes) -> bytes:
    return of_steps(reply).removeprefix(b"*1\r\n")


def of_guarded_reads(stamps: Command, aborted: bytes, reply: bytes) -> bytes:
    present, rest = _split(reply)
    return aborted if present and re.findall(rb":(\d+)", present) != stamps else rest
