"""One command or transaction, through all its attempts."""

import functools
import time
from collections.abc import Callable

from . import _sidestep
from ._catalog import Catalog, Description, Kind, Script
from ._commands import hold_of, is_survey, name_of, word
from ._errors import BARRED, FAILED, MISDATED, REFUSED, UNKNOWN_FLUSH, code_of, fence_of, masked, unknown
from ._ids import lasting_id
from ._resp import Command, error_of, error_reply

_LATE = "TRYAGAIN the command did not reach its register in time, and did not take effect"
_CLOSING = "TRYAGAIN the connection is closing"  # as a node says

_NO_ANSWER = tuple(code for code in BARRED if code != "IDREUSED")
_NO_ANSWER_FOR_ALL = (*_NO_ANSWER, *FAILED)  # Another node may have run it for some keys.
_NO_CATALOG = Catalog()


def _outcome_of(replies: list[bytes]) -> bytes:
    """Return the first error, or else the last reply."""
    return next(filter(error_of, replies), replies[-1])


class Call:
    def __init__(self, command: Command, catalog: Catalog = _NO_CATALOG, steps: list[Command] | None = None) -> None:
        """With steps it is a transaction, and the command is EXEC with any guards."""
        has_id = name_of(command) == b"once"
        self.id = word(command, 1) if has_id else b""
        self._command = command[2:] if has_id else command
        self._steps = steps
        self.name = name_of(self._command)
        self.is_survey = is_survey(self._command)
        self.given = bool(self.id)  # whether its id is the caller's own
        self.spare_lane: int | None = None  # for a read that may need an id, since a write of its key follows
        self.follows: Call | None = None  # the saved read or exposed write of its round trip without which it must not run
        self.exposed = False  # whether it is a write that tells what its keys hold, with an unlike write of one open behind it
        self.lenient = False  # set by mark_lenient
        self.stranded = False  # whether it is in doubt and may not be sent yet, so that it can only be resolved
        self.scripts: list[Script] = [
            (name_of(step).removesuffix(b"_ro"), word(step, 1))
            for step in steps or [self._command]
            if name_of(step).startswith(b"eval")
        ]
        self.roams = False  # whether it must keep its place, since a script of it may use other calls' keys
        self.hold = hold_of(command)
        self._catalog, self._release = catalog, catalog.release
        self.kind, self.keys, self._written, self.is_step, self.telling = self._describe()
        # No one register is known to speak for such a write, so it cannot be resolved. It is only repeated.
        self.keywise = self.kind is Kind.KEYWISE or (not self.keys and (self.given or self.kind is Kind.WRITE))
        if self.keywise or has_id:
            self.kind = Kind.WRITE
        self.key = self.keys[0] if self.keys else b""  # to which its id belongs

        self.reply = b""  # what the client gets, once that is settled
        self.finish: Callable[[bytes], bytes] = lambda reply: reply  # sees the reply before the client does
        self.is_unwanted: Callable[[], bool] = lambda: False  # for one that blocks, whether its connection is to close
        self.sets_up = False  # whether it may come before the login
        self.served = False  # whether the register has run it
        self.doubt = False  # whether an attempt with its present id may have run, or may yet
        self.stopped = ""  # if set, it may only be resolved, and gets this error unless it ran
        self.trouble = _LATE  # why the last attempt failed
        self.fence = 0  # what its id had to be later than, if that is why
        self.misdated = False  # whether it needs an id from the cluster's clock
        self.aborted = b"*-1\r\n"  # the reply to a transaction whose guard has failed
        self._lane: int | None = None
        self._doubt_before = self._resolving = self._redated = self._right_tried = self._moved = False

    def _describe(self) -> Description:
        if self._steps is None:
            return self._catalog.describe(self._command)
        return self._catalog.describe_transaction(self._steps, self._command[1:])

    @property
    def may_roam(self) -> bool:
        """Whether it has a script of which no node has said that it keeps to its keys."""
        return any(self._catalog.roamers.get(script, True) for script in self.scripts)

    @property
    def told(self) -> Command:
        """The keys whose data it may give out or move. If they are not known, any argument may be one."""
        if not self.keys and (self.kind is Kind.WRITE or self.name == b"reg.wait"):
            return [word for step in self._steps or [self._command] for word in step[1:]]
        return self.keys if self.kind is Kind.READ or self.telling else []

    def refuse(self, error: str) -> "Call":
        """Settle it with an error of the package's own, which is judged as a node's would be."""
        self.reply = error_reply(error)
        return self

    @property
    def outdated(self) -> bool:
        """Whether a newer release has been met, which may know of more keys in it. The first never changes."""
        return self._release != self._catalog.release

    def update_keys(self) -> None:
        if self.outdated:
            self._release = self._catalog.release
            self.keys = self.keys and self._describe().keys

    @classmethod
    def answered(cls, line: bytes) -> "Call":
        """Make a call that needs no node."""
        call = cls([b"ping"])
        call.reply = line + b"\r\n"
        return call

    @property
    def size(self) -> int:
        """The bytes of its words."""
        return sum(len(word) for step in self._steps or [self._command] for word in step)

    @property
    def ordered(self) -> bool:
        """Whether it runs under an id, and so has a fixed place among its key's commands."""
        return bool(self.id) or self._lane is not None

    @property
    def waiting(self) -> bool:
        """Whether it is open though all is well."""
        return not self.reply and not self.trouble

    @property
    def refused(self) -> bool:
        """Whether an attempt to run it has just been turned away."""
        return not self.reply and not self.doubt and not self._resolving

    @property
    def movable(self) -> bool:
        """Whether it has another form to try if its user may only read the first key."""
        if self.kind is not Kind.WRITE or self._lane is None or not self.keys:
            return False
        return self._written[0] != self.key if self._written else self._steps is not None

    @property
    def must_try_right(self) -> bool:
        """Whether to ask if the user may write the first key. An id that is in doubt could not move."""
        return not self._right_tried and self.movable and bool(self._written)

    def note_right(self, reply: bytes) -> None:
        self._right_tried = True
        if code_of(error_of(reply)) == "NOPERM":
            self._move()

    def _move(self) -> None:
        """Take the id to the first key that it writes. If it writes none, read the guards' stamps instead, with no id."""
        self.id, self.doubt, self._moved, self.finish = b"", False, True, _sidestep.of_steps
        if self._steps is None:
            self._steps, self._command, self.finish = [self._command], [b"EXEC"], _sidestep.of_command
        if self._written:
            self.key = self._written[0]
            self._steps.insert(0, [b"REG.FLOOR", self.key])
        else:
            self._steps.insert(0, [b"REG.STAMP", *self._command[1::2]])
            self.finish = functools.partial(_sidestep.of_guarded_reads, self._command[2::2], self.aborted)
            self._command, self.kind, self._lane = [b"EXEC"], Kind.READ, None

    def identify(self, lane: int) -> None:
        """Give the call a lane for its ids."""
        self._lane = lane

    @property
    def saves_read(self) -> bool:
        """Whether it is a read that has taken an id. That goes as a transaction, whose reply is saved."""
        return self.kind is Kind.READ and self._lane is not None

    def save_reply(self, wanted: bool) -> None:
        """Give a read its spare lane, or take that away. One that is in doubt keeps its id."""
        if self.spare_lane is not None and not self.doubt:
            self.id, self._lane = b"", self.spare_lane if wanted else None

    def attempt(self, resolving: bool, name: bytes, micros: int) -> list[Command]:
        """Return the commands of one more attempt. A new id has that name and time."""
        if self._lane is not None and not self.id:
            self.id = lasting_id(name, self._lane, micros) if self.keywise else b"%b.%d@%d" % (name, self._lane, micros)
        self._resolving, self._doubt_before, self.doubt = resolving, self.doubt, bool(self.id) or self.kind is Kind.FLUSH
        if resolving:
            return [[b"REG.RESOLVE", self.key, self.id]]
        opening = [] if self._steps is None else [[b"MULTI"], *self._steps]
        if self.saves_read and not opening:
            return [[b"MULTI"], self._command, [b"ONCE", self._chained_id(), b"EXEC"]]
        return [*opening, [b"ONCE", self._chained_id(), *self._command] if self.id else self._command]

    def _chained_id(self) -> bytes:
        """An error breaks the chain, so that keep_order judges it, unless the owner is known to do so."""
        if not self.follows:
            return self.id
        link = b">>" if self.follows.lenient and self.follows.kind is Kind.WRITE else b">"
        return self.id + link + self.follows.id.partition(b"@")[0]

    def _judge_saved_read(self, reply: bytes) -> None:
        """An error of the transaction may be for its form or its receipt alone, so the read then goes as it is."""
        error = error_of(reply)
        if not error:
            self._serve(reply.removeprefix(b"*1\r\n") if self._steps is None else reply)
        elif self._doubt_before and not (self._resolving and code_of(error) in FAILED):
            self.give_up(error)  # It may have run, and so may the write behind it.
        else:
            self.id, self.trouble, self.doubt, self._lane, self.spare_lane = b"", _LATE, False, None, None

    def judge(self, replies: list[bytes]) -> None:
        """Take the replies to an attempt's commands."""
        reply = _outcome_of(replies)
        error = error_of(reply)
        code = code_of(error)
        if code != "UNKNOWN" and not (self.kind is Kind.FLUSH and code in REFUSED):
            self.doubt = self._doubt_before
        if code == "UNKNOWN" or code in REFUSED:
            self.trouble = error
            if not self.doubt and self._lane is not None:
                self.id = b""  # which would age, until a fence refused it
        elif self.saves_read and (not error or code in BARRED or code in FAILED):
            self._judge_saved_read(reply)
        elif not error and self.given and code_of(self.stopped) in FAILED:  # which may be the reply to another command
            self.give_up(self.stopped)
        elif not error or not self.id:
            self._serve(reply)
        elif code == "NOTAPPLIED":
            self._renew(error)
        else:
            self._judge_failure(reply, error, code)

    def _renew(self, error: str) -> None:
        """The id is closed: no attempt with it has run, or will."""
        self.doubt = False
        if self.stopped or self._lane is None:
            self.give_up(self.stopped or error)
        else:
            self.id, self.trouble, self.fence = b"", _LATE, fence_of(error)

    def _judge_failure(self, reply: bytes, error: str, code: str) -> None:
        if code == "NOPERM" and self.movable and not (self.doubt and self._written):
            self.trouble = error
            self._move()
        elif (self._resolving and code in BARRED) or (self.keywise and (self.doubt or self.given)):
            self.give_up(error)
        elif self.given and code in BARRED:  # Resolving would close the id, or give another command's reply.
            self.doubt = self.doubt and code != "IDREUSED"
            self.give_up(error)
        elif self._resolving or (code in FAILED and not self.doubt and not self.given):
            self._serve(reply)
        elif self.doubt or code not in BARRED:
            # Only the register can tell an error that it has saved from one of this attempt alone.
            self.doubt = True
            self.stopped = self.trouble = error
            if self.keywise:
                self.give_up(error)
        elif code in MISDATED and self._lane is not None and not self._redated:
            self.id, self.trouble, self.misdated, self._redated = b"", error, True, True
        else:
            self.give_up(error)

    def _serve(self, reply: bytes) -> None:
        self.reply, self.served, self.doubt = self.finish(reply), True, False

    def stop(self, error: str) -> None:
        """Leave only the question whether an earlier attempt ran."""
        if self.doubt:
            self.stopped = self.stopped or error
        else:
            self.give_up(error)

    def heed_close(self) -> None:
        """Make no further attempt for a caller that has stopped waiting."""
        if self.is_unwanted():
            (self.give_up if self.given else self.stop)(_CLOSING)

    def reopen(self) -> None:
        """Forget the reply of a read."""
        self.reply, self.served, self.trouble = b"", False, "TRYAGAIN an earlier command on the key was held up"

    def give_up(self, error: str) -> None:
        # The caller may have sent an id of its own before, and a refusal says nothing of that.
        repeat = self.given and code_of(error) in REFUSED
        if self.doubt and self.kind is Kind.FLUSH:
            error = UNKNOWN_FLUSH
        elif self.given and self.kind is Kind.WRITE and code_of(error) in (_NO_ANSWER_FOR_ALL if self.keywise else _NO_ANSWER):
            error = f"{unknown(self.id)} (this try got {error})"
        elif (self.doubt and self.ordered) or (repeat and self.kind is Kind.WRITE):
            # A write behind a saved read may have left the value only in that read's receipt.
            # No fence refuses an id in this spelling.
            error = unknown(self.id if self._lane is None else self.id.replace(b"@", b":"))
            error += " at the first key that it writes" if self._moved else ""
        elif name_of(self._command) == b"reg.resolve":
            error = unknown(word(self._command, 2))
        elif code_of(error) == "UNKNOWN" and self.kind is Kind.READ:
            error = "CLUSTERDOWN the read got no answer"
        self.reply = self.finish(error_reply(masked(error)))


class Wait(Call):
    """A REG.WAIT, in steps that are short enough to tell a frozen node from a key that does not change."""

    _STEP_MILLIS = 750

    def __init__(self, command: Command, is_unwanted: Callable[[], bool]) -> None:
        super().__init__(command)
        self.is_unwanted = is_unwanted
        self.hold = self._STEP_MILLIS / 1000
        self._until = time.monotonic() + int(command[3]) / 1000
        self._unchanged = b"*2\r\n:%d\r\n" % int(command[2])

    def heed_close(self) -> None:
        """It takes nothing, so it gets one answer from a node."""
        if self.waiting:
            super().heed_close()

    def attempt(self, resolving: bool, name: bytes, micros: int) -> list[Command]:
        millis = min(max(int((self._until - time.monotonic()) * 1000) + 1, 0), self._STEP_MILLIS)
        return [[*self._command[:3], b"%d" % millis, *self._command[4:]]]

    def judge(self, replies: list[bytes]) -> None:
        if replies[0].startswith(self._unchanged) and time.monotonic() < self._until:
            self.trouble = ""
        else:
            super().judge(replies)
