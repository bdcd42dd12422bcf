"""One command or transaction, through all its attempts."""

import re
from collections.abc import Callable

from ._commands import Kind, hold_of, key_of, kind_of, name_of, word
from ._resp import Command, error_of, error_reply

# At these bare words redis-py would send its pipeline again, and that would get new ids.
_REFUSED = ("TRYAGAIN ", "CLUSTERDOWN ")
# This attempt did not run, and nothing is said of earlier ones.
_BARRED = ("NOSCRIPT ", "NOAUTH ", "NOPERM ", "OOM ", "DAMAGED ", "IDEXPIRED ", "ERR the operation id is dated ")
# No attempt with this id has run or will, so the call needs a later one.
_FENCED = re.compile(r"NOTAPPLIED .* later than (\d+)")

_LATE = "TRYAGAIN the command reached its register too late, and did not take effect"
_OVERTAKEN = "TRYAGAIN a later command on the key went first, so this one did not take effect"


def is_refusal(reply: bytes) -> bool:
    return error_of(reply).removeprefix("ERR ").startswith(_REFUSED)


class Call:
    def __init__(self, command: Command, steps: list[Command] | None = None) -> None:
        """With steps it is a transaction, and the command is EXEC with any guards."""
        has_id = name_of(command) == b"once"
        self.id = word(command, 1) if has_id else b""
        self._command = command[2:] if has_id else command
        self._steps = steps
        self.hold = hold_of(command)
        self.key = key_of(steps[0] if steps else command)
        self.kind = kind_of(command)
        if steps is not None:
            writes = len(command) > 1 or any(kind_of(step) is Kind.WRITE for step in steps)
            self.kind = Kind.WRITE if writes else Kind.READ

        self.reply = b""  # what the client gets, once that is settled
        self.served = False  # whether the reply is the command's own
        self.trouble = ""  # why the last attempt failed
        self.fence = 0  # what its id had to be later than, if that is why
        self.ends_batch = False  # whether the commands behind this one depend on its reply
        self.finish: Callable[[bytes], bytes] = lambda reply: reply  # sees the reply before the client does
        self._lane = b""
        self._unanswered = 0  # the attempts that may have run
        self._resolving = False

    @classmethod
    def answered(cls, line: bytes) -> "Call":
        """Make a call that needs no node."""
        call = cls([b"ping"])
        call.reply = line + b"\r\n"
        return call

    def identify(self, lane: bytes) -> None:
        """Give the call a lane for its ids. A read takes one by becoming a transaction."""
        self._lane = lane
        if self.kind is Kind.READ and self._steps is None:
            self._steps, self._command = [self._command], [b"EXEC"]
            self.finish = lambda reply: reply.removeprefix(b"*1\r\n")

    def attempt(self, micros: int) -> list[Command]:
        """Return the commands of one more attempt. A new id is dated micros."""
        self._unanswered += 1
        self.fence = 0
        if self._lane and not self.id:
            self.id = b"%b@%d" % (self._lane, micros)
        if self._resolving:
            return [[b"REG.RESOLVE", self.key, self.id]]
        last = [b"ONCE", self.id, *self._command] if self.id else self._command
        return [last] if self._steps is None else [[b"MULTI"], *self._steps, last]

    def judge(self, replies: list[bytes]) -> None:
        """Take the replies to those commands."""
        refused_step = next(filter(error_of, replies[:-1]), None)
        reply = refused_step or replies[-1]
        error = error_of(reply)
        if (refused_step or not self.id) and is_refusal(reply):
            error = error.removeprefix("ERR ")
        if not error.startswith("UNKNOWN "):
            self._unanswered -= 1
        fenced = _FENCED.fullmatch(error)
        if error.startswith(("UNKNOWN ", *_REFUSED)):
            self.trouble = error
        elif self._resolving and error.startswith("NOTAPPLIED "):
            self._unanswered = 0
            if not self.trouble.startswith(_BARRED):
                self.trouble = _OVERTAKEN
            self.give_up()
        elif self._lane and fenced:
            self.id, self._unanswered, self.trouble, self.fence = b"", 0, _LATE, int(fenced[1])
        elif self._in_doubt and error.startswith(_BARRED):
            self.trouble = error
            if self._resolving:
                self.give_up()
            self._resolving = True
        else:
            self.reply, self.served = self.finish(reply), True

    def stop_running(self) -> None:
        """Leave only the question whether an earlier attempt ran."""
        if self._in_doubt:
            self._resolving = True
        else:
            self.give_up()

    def reopen(self) -> None:
        """Forget the reply of a read."""
        self.reply, self.served, self.trouble = b"", False, "TRYAGAIN an earlier command on the key was held up"

    def give_up(self) -> None:
        error = "ERR " + self.trouble if self.trouble.startswith(_REFUSED) else self.trouble
        if self._in_doubt:
            error = f"UNKNOWN the write may or may not have taken effect; its last attempt got: {self.trouble}"
        self.reply = self.finish(error_reply(error))

    @property
    def _in_doubt(self) -> bool:
        return self.kind is Kind.WRITE and self._unanswered > 0


def keep_order(batch: list[Call]) -> None:
    """Stop a call that must be sent again from running after a later write of its key, and ask a later read again."""
    keyed = [call for call in batch if call.kind is not Kind.REPEATABLE]
    fixed, waiting = set(), set()
    for call in reversed(keyed):
        if call.served and call.id:
            fixed.add(call.key)
        elif not call.reply and call.key in fixed:
            call.stop_running()
    for call in keyed:
        if not call.reply:
            waiting.add(call.key)
        elif call.served and not call.id and not call.ends_batch and call.key in waiting:
            call.reopen()
