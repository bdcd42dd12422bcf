"""What stands behind one of the client's connections, in place of a node.

It answers every command and does not break while one is under way, so redis-py never has cause to send one again.
"""

import time
from collections.abc import Callable

import redis

from ._call import Call
from ._deliverer import Deliverer
from ._errors import code_of
from ._greeting import Credentials, Greeting
from ._link import Link, Wire, patience_for
from ._mirrors import Mirrors
from ._nodes import Address, Nodes
from ._pop import Pop
from ._resp import error_of
from ._session import Session
from ._streams import Streams
from ._subscriber import Subscriber
from ._trouble import Trouble
from ._watch import Watch

# How long a subscriber listens before it looks for commands, which another thread or task may have added.
# Commands come in bursts, so it listens for no longer than the last one is ago.
LOOK_SECONDS, _LISTEN_SECONDS = 0.001, 0.05
_CONNECT_SECONDS = 5.0


class Channel:
    def __init__(
        self,
        home: Address,
        nodes: Nodes,
        watch: Watch,
        known: tuple[Mirrors, Streams],
        provider: Credentials | None,
        new_wire: Callable[[], Wire],
    ) -> None:
        self.greeting = greeting = Greeting(provider)
        self._known = known
        self._nodes = nodes = nodes.at(home)
        self._session = Session(home, nodes, greeting, watch)
        self._link, self._listening_link = (Link(home, nodes, greeting, new_wire) for _ in range(2))
        self._deliverer = Deliverer(self._link, nodes.timeout)
        self._subscriber = Subscriber(self._listening_link, greeting, nodes.timeout, *known)
        self.listens = False  # whether it has ever subscribed, after which replies come unasked
        self._ran, self._ran_at = 0, 0.0  # the number of the subscriber's commands, and when the last one ended
        self._waiting_since = 0.0  # since when commands have waited with no batch being answered in time

        self.reader: object = None  # the thread or task that is to read the replies
        self._owed = 0
        self._torn = False  # whether it holds input that has not been counted, as when a sender is interrupted
        self._let_go = False

    async def connect(self, seconds: float | None) -> None:
        """Give each known node two tries, and fail as the last one did. The second is patient, since the network may be slow."""
        deadline = self._link.deadline = time.monotonic() + (seconds or _CONNECT_SECONDS)
        known = len(self._nodes.all)
        for attempt in range(2 * known):
            left = max(deadline - time.monotonic(), 0.001)
            patience = min(patience_for(0), left) if attempt < known else left / (2 * known - attempt)
            try:
                return await self._link.ready(patience, check=False)
            except Trouble:
                self._link.leave()
                if attempt == 2 * known - 1 or time.monotonic() >= deadline:
                    raise
            except BaseException:
                self._link.abandon()
                self.close()
                raise

    @property
    def over(self) -> bool:
        """Whether the client should connect anew, which may also give it a newer password."""
        return self._session.over or self._link.closed or self._link.login_refused or self._listening_link.login_refused

    @property
    def has_commands(self) -> bool:
        return bool(self._session.commands)

    def joining(self) -> Callable[[], bool]:
        """Return a test of whether the subscriptions so far have yet to reach a node, or to get their error."""
        last = len(self._session.commands) + self._ran  # in this order, another thread's work can only make it too large
        return lambda: (
            ((self.has_commands and self._ran < last) or self._subscriber.is_joining) and not (self.over or self._session.closing)
        )

    @property
    def holds_too_much(self) -> bool:
        return self._subscriber.is_full

    @property
    def owes(self) -> bool:
        """Whether the client has yet to read the reply to a command that may have run."""
        return (self._owed > 0 or self._torn) and not self.listens

    def accept(self, data: bytes, reader: object) -> None:
        idle, self._torn = self._owed == 0, True
        # This counts before it looks, and may_close marks before it looks, so one of the two sees the other.
        self._owed += self._session.add(data)
        self.reader, self._waiting_since, self._torn = reader, time.monotonic(), self._session.in_a_command
        if self._session.closing and (idle or self._let_go):
            raise ConnectionError("the connection was closed")

    async def next_replies(self, seconds: float = _LISTEN_SECONDS, wanted: Callable[[], bool] = lambda: True) -> bytes:
        """Return the replies to the next batch of commands. If there is none, listen for up to so long, and return any news if wanted."""
        if not self.has_commands:
            calm = max(time.monotonic() - self._ran_at, LOOK_SECONDS)
            return await self._subscriber.listen(min(seconds, calm, _LISTEN_SECONDS), wanted)
        if command := self._session.next_for_subscriber(self._subscriber.active):
            self.listens = True
            self._link.drop()
            replies = await self._subscriber.run(command, self._waiting_since)
            self._ran, self._ran_at = self._ran + 1, time.monotonic()
            self._session.commands.popleft()  # only now, since a subscriber goes on after a signal's handler has raised
            return replies
        failure = await self._learn() if self._nodes.catalog.lacks(head := self._session.commands[0]) else ""
        if not failure and (name := self._session.unknown_right(head)):
            failure = await self._try_right(name)
        batch = self._session.next_batch(failure)
        if isinstance(batch[0], Pop) and not batch[0].reply:
            batch[0] = await batch[0].take(self._deliverer, self._waiting_since)
            if batch[0].served:
                self._waiting_since = time.monotonic()
        elif await self._deliverer.deliver(batch, self._waiting_since):
            self._waiting_since = time.monotonic()
        self._session.note_failures(batch)
        return b"".join(call.reply for call in batch)

    async def _learn(self) -> str:
        """Ask for the catalog, and return any error."""
        question = Call([b"COMMAND"])
        await self._deliverer.deliver([question], self._waiting_since)
        if not (error := error_of(question.reply)):
            self._nodes.catalog.learn(question.reply, self._link.release)
        return error

    async def _try_right(self, name: bytes) -> str:
        """Run an empty script, and return the error if no node has answered."""
        question = Call([name, b"", b"0"], self._nodes.catalog)
        await self._deliverer.deliver([question], self._waiting_since)
        if not question.served:
            return error_of(question.reply)
        self._session.may_run[name] = code_of(error_of(question.reply)) != "NOPERM"
        return ""

    def delivered(self) -> None:
        """The caller has read all the news that was returned."""
        for part in self._known:
            part.delivered()

    def held_news(self) -> bytes:
        return self._subscriber.held_news()

    def hand_out(self) -> None:
        """Have the pool connect anew if the last caller left replies unread. Under RESP3 it would give them to the next."""
        if self._owed or self._torn:
            self.abandon()
            raise redis.ConnectionError("the last caller left replies unread")

    def abandon(self) -> None:
        """Let anyone close it, since nobody will read its replies."""
        self._session.closing = self._let_go = True

    def may_close(self, closer: object) -> bool:
        """Tell whether the connection may close now. A reader that lost its replies would send its commands again."""
        self._session.closing = True
        self._let_go = self._let_go or self._owed == 0 or self.listens or closer == self.reader
        return self._let_go

    def note_read(self) -> bool:
        """Count a reply that the client has read, and tell whether a close has waited for it."""
        self._owed = max(self._owed - 1, 0)
        return self._session.closing and self._owed == 0

    def close(self) -> None:
        if self.owes:
            self._link.abandon()
        self._link.close()
        self._listening_link.close()
