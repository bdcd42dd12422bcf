"""What an error says about the attempt that got it. Only its code counts: see clients/SPEC.md."""

import re
from urllib.parse import quote_from_bytes, unquote_to_bytes

from ._resp import error_of

# This attempt did not run. At these bare words redis-py would send its pipeline again, and that would get new ids.
REFUSED = ("TRYAGAIN", "CLUSTERDOWN")
# The register's clock does not fit the id.
MISDATED = ("IDEXPIRED", "IDAHEAD")
# This attempt did not run, and nothing is said of earlier ones.
BARRED = (*MISDATED, "IDREUSED", "NOSCRIPT", "NOAUTH", "NOPERM", "OOM", "DAMAGED")
# The command's own failure, which changed nothing.
FAILED = ("ERR", "WRONGTYPE", "CROSSSLOT", "EXECABORT")
# With WRONGTYPE, these are the errors that Valkey gives for the data itself.
_OF_THE_DATA = (
    "ERR no such key",
    "ERR index out of range",
    "ERR value is not an integer or out of range",
    "ERR value is not a valid float",
    "ERR hash value is not an integer",
    "ERR hash value is not a float",
    "ERR increment or decrement would overflow",
    "ERR increment would produce NaN or Infinity",
    "ERR resulting score is not a number (NaN)",
)
# A node ends other errors so that Valkey would give too, such as a script's own.
_MARK = b" (ORDINARY)\r\n"

# It quotes no other error unless the id is the caller's, since libraries act on words such as NOSCRIPT wherever they stand.
_UNKNOWN = "UNKNOWN the write may or may not have taken effect; resolve id="
UNKNOWN_FLUSH = "UNKNOWN the flush may have deleted keys, or may yet"


def code_of(error: str) -> str:
    if error.endswith(" (IDAHEAD)"):
        return "IDAHEAD"
    first, second, *_ = *error.split(" ", 2), ""
    return second if first == "ERR" and second in REFUSED else first


class Ordinary(bytes):
    """An error reply of which the node has said that Valkey would give it too."""


def unmarked(reply: bytes) -> bytes:
    """Return an error reply as the program is to get it. Its type tells whether it had the node's mark."""
    return Ordinary(reply.removesuffix(_MARK) + b"\r\n") if reply.endswith(_MARK) else reply


def withholds(reply: bytes) -> bool:
    """Tell whether it is an error that may stand in place of what a key holds."""
    error = error_of(reply)
    return bool(error) and not isinstance(reply, Ordinary) and code_of(error) != "WRONGTYPE" and error not in _OF_THE_DATA


def fence_of(error: str) -> int:
    """Return the time that ends a NOTAPPLIED, or 0."""
    last = error.rpartition(" ")[2]
    return int(last) if last.isdecimal() else 0


def masked(error: str) -> str:
    return "ERR " + error if error.partition(" ")[0] in REFUSED else error


def unknown(operation: bytes) -> str:
    """An id may have any bytes, and an error is text. So all but the plainest are written as in a URL."""
    return _UNKNOWN + quote_from_bytes(operation, safe=":@")


def unknown_id(error: BaseException) -> str | bytes | None:
    """Return the id of the write if an error says that its outcome is unknown. One that is not ASCII comes as bytes.

    After any other error of the client it is known. A call that was cancelled, as by asyncio.timeout, has no id and may have run.
    """
    # A pipeline puts its own words around the error.
    found = re.findall(re.escape(_UNKNOWN) + r"""([^\s'"]+)""", str(error))
    if not found:
        return None
    operation = unquote_to_bytes(found[-1])
    return operation.decode() if operation.isascii() else operation
