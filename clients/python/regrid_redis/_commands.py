"""What must be known of a command to send it again safely."""

import hashlib

from ._resp import Command

_WALK_SECONDS = 60.0  # how long the commands that visit every slot may take
_MAX_SCRIPTS = 1024
_BLOCKING_POPS = (b"blpop", b"brpop", b"bzpopmin", b"bzpopmax", b"blmove", b"brpoplpush")


def word(command: Command, position: int) -> bytes:
    return command[position] if position < len(command) else b""


def name_of(command: Command, position: int = 0) -> bytes:
    return word(command, position).lower()


def is_survey(command: Command) -> bool:
    """Tell whether it may take long, and changes nothing."""
    name = name_of(command)
    return name == b"dbsize" or (name == b"regrid" and name_of(command, 1) in (b"status", b"hello", b"claimed"))


def hold_of(command: Command) -> float:
    """Return the seconds for which a healthy node may hold the reply back."""
    return _WALK_SECONDS if name_of(command) in (b"dbsize", b"flushall", b"flushdb", b"regrid") else 0


def sets_up(command: Command) -> bool:
    """Tell whether a command changes the state of its connection."""
    name = name_of(command)
    if name == b"client":
        return name_of(command, 1) in (b"setname", b"setinfo")
    return name in (b"auth", b"reset") or (name == b"hello" and len(command) > 1)


def greets(name: bytes) -> bool:
    """Tell whether a library may send such a command by itself, as it connects."""
    return name in (b"auth", b"client", b"cluster", b"command", b"hello", b"info", b"ping", b"readonly", b"select")


def name_with_source(command: Command) -> bytes:
    """Return what a command that names a script's digest is called once it is spelled out, and b"" for any other."""
    name = name_of(command, 2 if name_of(command) == b"once" else 0)
    return name.replace(b"sha", b"") if name in (b"evalsha", b"evalsha_ro") else b""


def is_subscription(command: Command) -> bool:
    return name_of(command) in (b"subscribe", b"ssubscribe", b"psubscribe", b"unsubscribe", b"sunsubscribe", b"punsubscribe")


def is_blocking_pop(command: Command) -> bool:
    once = 2 if name_of(command) == b"once" else 0
    return len(command) > once + 2 and name_of(command, once) in _BLOCKING_POPS


def stands_alone(command: Command) -> bool:
    """Tell whether a command needs a batch of its own, since later ones depend on it or it takes long."""
    takes_long = hold_of(command) > 0 or name_of(command) == b"reg.wait" or is_blocking_pop(command)
    return takes_long or sets_up(command) or is_subscription(command) or name_of(command) == b"watch"


class Scripts:
    """Remembers scripts, since the node that takes over from another may never have seen them."""

    def __init__(self) -> None:
        self._sources: dict[bytes, bytes] = {}

    def spell_out(self, command: Command) -> Command:
        """Turn EVALSHA into EVAL if possible. The two count as one command under an id."""
        once = 2 if name_of(command) == b"once" else 0
        return [*command[:once], *self._with_source(command[once:])]

    def _with_source(self, command: Command) -> Command:
        name = name_of(command)
        if name in (b"eval", b"eval_ro"):
            self._remember(word(command, 1))
        elif name == b"script" and name_of(command, 1) == b"load":
            self._remember(word(command, 2))
        source = self._sources.get(name_of(command, 1)) if name.startswith(b"evalsha") else None
        return [name.replace(b"sha", b""), source, *command[2:]] if source else command

    def vouch(self, digests: Command, reply: bytes) -> bytes:
        """Correct the reply to SCRIPT EXISTS. A script whose source is not held here may be missing at the next node."""
        head, *answers = reply.splitlines(keepends=True)
        if len(answers) != len(digests):
            return reply
        return head + b"".join(
            answer if digest.lower() in self._sources else b":0\r\n" for digest, answer in zip(digests, answers, strict=True)
        )

    def _remember(self, source: bytes) -> None:
        if len(self._sources) >= _MAX_SCRIPTS:
            self._sources.clear()
        self._sources[hashlib.sha1(source, usedforsecurity=False).hexdigest().encode()] = source
