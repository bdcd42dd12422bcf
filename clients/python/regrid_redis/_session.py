"""Turns one connection's commands into calls that any node can run, and keeps the state that a node would."""

import re
from collections import deque

from ._call import Call, Wait
from ._catalog import Kind
from ._commands import greets, is_blocking_pop, is_subscription, name_of, name_with_source, sets_up, stands_alone
from ._errors import REFUSED, code_of, withholds
from ._greeting import Greeting
from ._nodes import Address, Nodes
from ._order import UNREAD, Unread
from ._pop import pop_of
from ._resp import Command, Splitter, bulk, error_of, words_of
from ._watch import Watch

# A batch is written whole before its replies are read, so it must fit in the socket's buffers.
_MAX_BATCH, _MAX_BATCH_BYTES = 1024, 64 << 10
# What these get within a transaction, but for a bare DISCARD.
_MISPLACED = {
    b"multi": b"-ERR MULTI calls can not be nested",
    b"discard": b"-ERR wrong number of arguments for 'discard' command",
}


def _may_doom(call: Call) -> bool:
    """Tell whether it has been refused or may yet be, which aborts the transaction of a WATCH before it. A library answers NOSCRIPT."""
    return not greets(call.name) and (not call.reply or (withholds(call.reply) and code_of(error_of(call.reply)) != "NOSCRIPT"))


class Session:
    """One thread may add input while another takes it, as with a PubSub that runs in a thread."""

    def __init__(self, home: Address, nodes: Nodes, greeting: Greeting, watch: Watch) -> None:
        self.over = False  # whether the connection should close once it owes no reply
        self.closing = False  # whether the client has asked to close it
        self.commands: deque[Command] = deque()
        self._home, self._nodes, self._greeting, self._watch = home, nodes, greeting, watch
        self.may_run: dict[bytes, bool] = {}  # whether the user has the right to EVAL, and to EVAL_RO
        self._input = Splitter()
        self._unread = Unread()  # what earlier batches of the present pipeline have given up
        self._transaction: list[Command] | None = None
        self._doomed = False  # whether a command within it has been refused

    def add(self, data: bytes) -> int:
        """Return the number of commands that are now whole."""
        self._input.held += data
        commands = [words_of(value) for value in iter(self._input.next, b"")]
        self.commands.extend(commands)
        return len(commands)

    @property
    def in_a_command(self) -> bool:
        return bool(self._input.held)

    def next_for_subscriber(self, subscribed: bool) -> Command | None:
        head = self.commands[0]
        wanted = is_subscription(head) or (subscribed and name_of(head) == b"ping")
        return head if wanted and self._transaction is None else None

    def next_batch(self, failure: str) -> list[Call]:
        """Return the calls to send together. The last batch must be settled, since this one uses its lanes again.

        They get any failure that the request for the catalog has had.
        """
        batch: list[Call] = []
        size = 0
        while self.commands and len(batch) < _MAX_BATCH:
            size += sum(map(len, self.commands[0]))
            alone = stands_alone(self.commands[0])
            if batch and (size > _MAX_BATCH_BYTES or alone or (not failure and self._lacks(self.commands[0]))):
                break
            if self._watch.guards and self._ends_transaction(self.commands[0]) and any(map(_may_doom, batch)):
                break
            if self.may_run.get(name_with_source(command := self.commands.popleft()), True):
                command = self._nodes.scripts.spell_out(command)
            batch.append(self._translate(command))
            if alone:
                break
        self._identify(batch)
        for call in batch:
            if not call.reply and (failure or self._unread.stops(call)):
                call.give_up(failure or UNREAD)
            self._unread.note(call)
        return batch

    def note_failures(self, batch: list[Call]) -> None:
        """Take a settled batch. The rest of its pipeline must not destroy what it has failed to tell, nor a transaction rely on it."""
        if self._watch.guards and any(map(_may_doom, batch)):
            self._watch.refused = True
        for call in batch:
            self._unread.note(call)
        if not self.commands:
            self._unread = Unread()

    def unknown_right(self, command: Command) -> bytes:
        """Return the command to try before this one is spelled out, if any."""
        return b"" if (name := name_with_source(command)) in self.may_run else name

    def _lacks(self, command: Command) -> bool:
        return self._nodes.catalog.lacks(command) or bool(self.unknown_right(command))

    def _identify(self, batch: list[Call]) -> None:
        """Give out the lanes."""
        written: set[bytes] = set()
        lane = 0
        for call in reversed(batch):
            if call.kind is Kind.WRITE:
                written.update(call.keys)
            if call.id or (call.kind is not Kind.WRITE and call.key not in written):
                continue
            if call.kind is Kind.WRITE:
                call.identify(lane)
            elif call.kind is Kind.READ and len(call.keys) == 1 and call.is_step:
                call.spare_lane = lane
            lane += 1

    def _translate(self, command: Command) -> Call:
        name = name_of(command)
        if name == b"quit":
            self.over = True
            return Call.answered(b"+OK")
        if name == b"reset":
            self._end_transaction()
        if self._transaction is not None:
            return self._queue(command, self._transaction)
        if name == b"multi" and len(command) == 1:
            self._transaction = []
            return Call.answered(b"+OK")
        if name == b"unwatch" and len(command) == 1:
            self._end_transaction()
            return Call.answered(b"+OK")
        if name == b"watch":
            return self._stamp(command)
        if self._nodes.routed and name == b"cluster" and name_of(command, 1) == b"slots":
            return self._routes()
        if name == b"reg.wait" and len(command) >= 4 and all(word.isdigit() and len(word) < 19 for word in command[2:4]):
            return Wait(command, lambda: self.closing)
        if is_blocking_pop(command):
            return pop_of(command, self._nodes.catalog, lambda: self.closing)
        if name == b"script" and name_of(command, 1) == b"exists":
            call = Call(command, self._nodes.catalog)
            call.finish = lambda reply: self._nodes.scripts.vouch(command[2:], reply)
            return call
        return self._set_up(command) if sets_up(command) else Call(command, self._nodes.catalog)

    def _set_up(self, command: Command) -> Call:
        undo = self._greeting.note(command)
        self.may_run.clear()

        def finish(reply: bytes) -> bytes:
            if error_of(reply):
                undo()
            self.over = self.over or code_of(error_of(reply)) in REFUSED
            return reply

        call = Call(command)
        call.sets_up, call.finish = True, finish
        return call

    def _routes(self) -> Call:
        """Show a cluster client one node, with every slot.

        It then has no choice of connection by which to reorder a key's commands, to part a WATCH from its EXEC,
        or to report on only a part of a pipeline.
        """

        def render() -> bytes:
            host, port = self._nodes.entry = self._nodes.entry or self._home
            return b"*1\r\n*3\r\n:0\r\n:16383\r\n*3\r\n%b:%d\r\n%b" % (bulk(host.encode()), port, bulk(b"0" * 40))

        call = Call([b"CLUSTER", b"ID"])
        call.reply = render() if self._nodes.entry else b""
        call.finish = lambda reply: reply if error_of(reply) else render()
        return call

    def _stamp(self, command: Command) -> Call:
        """A stamp, unlike a WATCH, outlives the connection."""
        keys = list(dict.fromkeys(command[1:]))

        def finish(reply: bytes) -> bytes:
            if error_of(reply):
                self._watch.refused = True
                return reply
            self._watch.guards += [word for guard in zip(keys, re.findall(rb":(\d+)", reply), strict=True) for word in guard]
            return b"+OK\r\n"

        call = Call([b"REG.STAMP", *keys], self._nodes.catalog)
        call.finish = finish
        return call

    def _ends_transaction(self, command: Command) -> bool:
        return self._transaction is not None and name_of(command, 2 if name_of(command) == b"once" else 0) == b"exec"

    def _queue(self, command: Command, steps: list[Command]) -> Call:
        name = name_of(command, 2 if name_of(command) == b"once" else 0)
        if name == b"discard" and len(command) == 1:
            self._end_transaction()
            return Call.answered(b"+OK")
        if name in _MISPLACED:
            self._doomed = True
            return Call.answered(_MISPLACED[name])
        if name != b"exec":
            steps.append(command)
            return Call.answered(b"+QUEUED")
        guards, refused = self._watch.guards, self._watch.refused or self._doomed
        self._end_transaction()
        call = Call(command + guards, self._nodes.catalog, steps)
        if refused:
            return call.refuse("EXECABORT Transaction discarded because of previous errors.")
        if self._greeting.resp3:
            call.aborted = b"_\r\n"
        return call

    def _end_transaction(self) -> None:
        self._transaction, self._doomed = None, False
        self._watch.clear()
