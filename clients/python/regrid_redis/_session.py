"""Turns one connection's commands into calls that any node can run, and keeps the state that a node would."""

import secrets
from collections.abc import Callable

from ._call import Call, is_refusal
from ._commands import Kind, Scripts, name_of
from ._resp import Command, Splitter, error_of, words_of

# A batch is written whole before its replies are read, so it must fit in the socket's buffers.
_MAX_BATCH, _MAX_BATCH_BYTES = 1024, 64 << 10


class Session:
    def __init__(self, scripts: Scripts) -> None:
        self.greeting: dict[bytes, Command] = {}  # the commands that set a new connection up like this one
        self.over = False  # whether the connection should close once it owes no reply
        self._scripts = scripts
        self._input = Splitter()
        self._head = b""
        self._transaction: list[Command] | None = None
        self._guards: Command = []  # the keys and stamps of WATCH
        self._watch_refused = False
        self._lane_prefix = secrets.token_urlsafe(9).encode()

    def add(self, data: bytes) -> None:
        self._input.held += data
        self._head = self._head or self._input.next()

    def take_subscription(self) -> bytes:
        """Take all the input, if it starts a subscription, whose replies come unasked."""
        if not self._head or name_of(words_of(self._head)) not in (b"subscribe", b"ssubscribe", b"psubscribe"):
            return b""
        data, self._head, self._input = self._head + self._input.held, b"", Splitter()
        return data

    def next_batch(self) -> list[Call]:
        """Return the calls to send together. The last batch must be settled, since this one uses its lanes again."""
        batch: list[Call] = []
        size = 0
        while self._head and len(batch) < _MAX_BATCH:
            size += len(self._head)
            if batch and (size > _MAX_BATCH_BYTES or batch[-1].ends_batch):
                break
            batch.append(self._translate(self._scripts.spell_out(words_of(self._head))))
            self._head = self._input.next()
        self._identify(batch)
        return batch

    def _identify(self, batch: list[Call]) -> None:
        """A read gets an id too if a write of its key follows, which it would otherwise see when sent again."""
        written, lane = set(), 0
        for call in reversed(batch):
            if call.kind is Kind.WRITE:
                written.add(call.key)
            if call.kind is not Kind.REPEATABLE and call.key in written and not call.id:
                call.identify(b"%b%d" % (self._lane_prefix, lane))
                lane += 1

    def _translate(self, command: Command) -> Call:
        name = name_of(command)
        if name == b"quit":
            self.over = True
            return Call.answered(b"+OK")
        if name == b"reset":
            self._end_transaction()
            return self._set_up(command, self.greeting.clear)
        if self._transaction is not None:
            return self._queue(command, self._transaction)
        if name == b"multi":
            self._transaction = []
            return Call.answered(b"+OK")
        if name == b"unwatch":
            self._end_transaction()
            return Call.answered(b"+OK")
        if name == b"watch":
            return self._watch(command)
        if name == b"auth" or (name == b"hello" and len(command) > 1):
            return self._set_up(command, lambda: self.greeting.update({name: command}))
        if name == b"client" and name_of(command, 1) in (b"setname", b"setinfo"):
            return self._set_up(command, lambda: self.greeting.update({b" ".join(command[1:-1]): command}))
        return Call(command)

    def _set_up(self, command: Command, remember: Callable[[], None]) -> Call:
        def finish(reply: bytes) -> bytes:
            if not error_of(reply):
                remember()
            self.over = self.over or is_refusal(reply)
            return reply

        call = Call(command)
        call.ends_batch, call.finish = True, finish
        return call

    def _watch(self, command: Command) -> Call:
        """A stamp, unlike a WATCH, outlives the connection."""

        def finish(reply: bytes) -> bytes:
            if error_of(reply):
                self._watch_refused = True
                return reply
            self._guards += [command[1], reply[1:-2]]
            return b"+OK\r\n"

        call = Call([b"REG.STAMP", *command[1:]])
        call.ends_batch, call.finish = True, finish
        return call

    def _queue(self, command: Command, steps: list[Command]) -> Call:
        name = name_of(command, 2 if name_of(command) == b"once" else 0)
        if name == b"multi":
            return Call.answered(b"-ERR MULTI calls can not be nested")
        if name not in (b"exec", b"discard"):
            steps.append(command)
            return Call.answered(b"+QUEUED")
        guards, refused = self._guards, self._watch_refused
        self._end_transaction()
        if name == b"discard":
            return Call.answered(b"+OK")
        if refused:
            return Call.answered(b"-EXECABORT Transaction discarded because its WATCH was refused.")
        return Call(command + guards, steps)

    def _end_transaction(self) -> None:
        self._transaction, self._guards, self._watch_refused = None, [], False
