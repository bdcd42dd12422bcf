"""Keeps one connection's subscriptions on a node that can read their keys, so that silence means no change."""

import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from typing import NamedTuple

from ._commands import name_of
from ._errors import code_of, masked
from ._greeting import Greeting
from ._link import Link, pause_after
from ._mirrors import Mirrors
from ._resp import Command, bulk, error_of, error_reply, words_of
from ._streams import Streams
from ._trouble import Silence, Trouble

# After so long without a message the node must read a key. One that is cut off cannot, though it answers PING, confirms and refuses.
_PROBE_AFTER = 0.75
_PATIENCE = 1.0
_LEAST_PATIENCE = 0.5  # for a node that is tried at the end of the timeout
_MOST_PATIENCE = 4.0  # for a node that is silent while no other answers, during which a caller that blocks is kept
_KEYS_PER_COMMAND = 1000
# Messages pile up in the socket while the caller is away. After so long away in all, they are read until there is a gap.
_SKIP_AFTER, _GAP = 0.01, 0.001
_MAX_HELD = 1 << 20  # bytes of channels' messages. Beyond that they are left to the node, which has a limit of its own.
_NODES_ASKED = 3  # for room for more keys
_LASTING = ("ERR", "NOPERM")  # the refusals that every node would give
_NO_ROOM = "TRYAGAIN"  # the refusal that another node may not give
_CONFIRMATIONS = (b">3\r\n$9\r\nsubscribe\r\n", b">3\r\n$10\r\nssubscribe\r\n")
_LISTING = b">1\r\n$7\r\nlisting\r\n"  # comes each second from a node that is reading a prefix
_MESSAGES = (b">3\r\n$7\r\nmessage\r\n", b">3\r\n$8\r\nsmessage\r\n")


class _Owed(NamedTuple):
    """A subscription that no node has confirmed yet."""

    family: bytes
    key: bytes
    is_new: bool
    confirmation: bytes


class Subscriber:
    """Its link speaks RESP3, where a subscriber may read. The client's confirmations are made here, once a node has given its own."""

    def __init__(self, link: Link, greeting: Greeting, timeout: float, mirrors: Mirrors, streams: Streams) -> None:
        self._link, self._greeting, self._timeout = link, greeting, timeout
        self._keys: dict[bytes, dict[bytes, None]] = {b"": {}, b"s": {}, b"p": {}}  # by the prefix of their commands
        self._unseen: dict[bytes, None] = {}  # the keys whose state the present node has yet to give, oldest first
        # By family and key: the newest message with its version, and the version that the caller has.
        self._news: dict[tuple[bytes, bytes], tuple[bytes, bytes]] = {}
        self._told: dict[tuple[bytes, bytes], bytes] = {}
        self._mirrors, self._streams = mirrors, streams
        self._owed: list[_Owed] = []
        self._verdicts: list[bytes] = []  # the confirmations and refusals that go before the news
        self._due = 0.0  # when to probe, or to connect again
        self._failures = 0
        self._running = False
        self._opening = 0  # that of the link which has the subscriptions
        self._served_at = 0.0  # when silence last meant no change, or the caller was told otherwise
        self._warned = False  # whether it was the latter
        self._heard_out = 0.0  # for how long the last silence was put up with
        self._left_at = time.monotonic()  # when the caller last listened
        self._behind = 0.0  # for how long it has been away since the socket was last emptied

    @property
    def active(self) -> bool:
        return any(self._keys.values())

    @property
    def is_full(self) -> bool:
        """Whether nobody should listen until the news has been taken."""
        return self._streams.size > _MAX_HELD

    @property
    def is_joining(self) -> bool:
        """Whether no node has a subscription yet, and the caller has not been told so."""
        return bool(self._owed) and not self._warned

    @property
    def _connected(self) -> bool:
        return self._link.address is not None and self._link.openings == self._opening

    @property
    def _has_news(self) -> bool:
        return bool(self._verdicts or self._news) or self._mirrors.have_news or self._streams.have_news

    @property
    def _time_left(self) -> float:
        return self._served_at + self._timeout - time.monotonic()

    @property
    def _patience(self) -> float:
        return min(_PATIENCE, max(self._time_left, _LEAST_PATIENCE)) if self._failures else _PATIENCE

    async def run(self, command: Command, arrived: float) -> bytes:
        """Return the replies to a command that subscribes or unsubscribes, or to a PING."""
        self._running = True
        try:
            return await self._run(command, arrived)
        finally:
            self._running = False

    async def _run(self, command: Command, arrived: float) -> bytes:
        name = name_of(command)
        if name == b"ping":
            return await self._ping(command[1:])
        if name.endswith(b"unsubscribe"):
            return await self._unsubscribe(name, command[1:], arrived)
        if not self.active:
            self._served_at = self._left_at = time.monotonic()
        family = name.removesuffix(b"subscribe")
        held = self._keys[family]
        if earlier := self._take_news():
            self._verdicts.append(earlier)  # where it outlasts a signal's handler that raises
        if refusal := await self._subscribe(family, command[1:]):
            return self._take_news() + error_reply(masked(refusal))
        for key in command[1:]:
            is_new, held[key] = key not in held, None
            self._told.pop((family, key), None)
            if family == b"p":
                self._mirrors.tell_again(key)
            self._owed.append(_Owed(family, key, is_new, self._confirmation(name, key, family)))
        if self._connected:
            self._confirm(family)
        return self._take_news()

    def _confirm(self, family: bytes, key: bytes | None = None) -> None:
        """A node has taken that key, or all of the family's."""
        owed, self._owed = self._owed, []
        for entry in owed:
            if entry.family == family and key in (None, entry.key):
                self._verdicts.append(entry.confirmation)
            else:
                self._owed.append(entry)

    def _forget(self, family: bytes, key: bytes) -> None:
        self._keys[family].pop(key, None)
        self._unseen.pop(key, None)
        self._told.pop((family, key), None)
        self._streams.forget(family, key)
        self._owed = [entry for entry in self._owed if entry[:2] != (family, key)]
        if not self.active:
            self._link.drop()
            self._failures = 0

    async def _ping(self, arguments: Command) -> bytes:
        """Its reply marks the end of every listing, so a node that has all the subscriptions must answer first."""
        report = await self._insist(lambda: self._probe() if self._connected else self._connect())
        return self._take_news() + (report or self._pong(arguments))

    async def _insist(self, work: Callable[[], Awaitable[None]]) -> bytes:
        """Try one node after another, and return the caller's error if the time is up."""
        while True:
            try:
                await work()
                return b""
            except Trouble as error:
                if report := self._fail_or_report(error):
                    return report
            await self._link.wire.sleep(max(self._due - time.monotonic(), 0))

    async def _unsubscribe(self, name: bytes, keys: Command, arrived: float) -> bytes:
        family = name.removesuffix(b"unsubscribe")
        held = self._keys[family]

        async def leave() -> None:
            if not self._connected:
                await self._connect()
            await self._request(name, keys)

        # Only a node can tell that a channel has no more messages from before the end.
        if channels := [key for key in keys or held if self._streams.is_channel(family, key)]:
            timed_out = self._warned and not self._connected and self._served_at > arrived  # while it waited behind another
            for key in channels if timed_out or await self._insist(leave) else []:
                self._streams.miss(family, key)
        elif held and self._connected:
            try:
                await leave()
            except Trouble as error:
                self._fail(error)
        news, confirmations = self._take_news(), []
        for key in keys or list(held):
            self._forget(family, key)
            confirmations.append(self._confirmation(name, key, family))
        confirmations = confirmations or [self._confirmation(name, None, family)]
        return news + b"".join(confirmations) + self._take_news()

    def _confirmation(self, name: bytes, key: bytes | None, family: bytes) -> bytes:
        count = len(self._keys[b"s"]) if family == b"s" else len(self._keys[b""]) + len(self._keys[b"p"])
        start, null = (b">", b"_\r\n") if self._greeting.resp3 else (b"*", b"$-1\r\n")
        return b"%b3\r\n%b%b:%d\r\n" % (start, bulk(name), null if key is None else bulk(key), count)

    def _pong(self, arguments: Command) -> bytes:
        if self._greeting.resp3:
            return bulk(arguments[0]) if arguments else b"+PONG\r\n"
        return b"*2\r\n" + bulk(b"pong") + bulk(b"".join(arguments))

    def held_news(self) -> bytes:
        """Return what listen has kept back. While a command runs, the news must follow its confirmations."""
        return b"" if self._running else self._take_news()

    def _take_news(self) -> bytes:
        """Leave out what the caller has already, or has not subscribed to."""
        news, self._news, pushes = self._news, {}, []
        for (family, key), (version, push) in news.items():
            if key in self._keys[family] and self._told.get((family, key)) != version:
                self._told[family, key] = version
                pushes.append(push)
        pushes += self._mirrors.take(self._keys[b"p"]) + self._streams.take(lambda family, key: key in self._keys[family])
        verdicts, self._verdicts = b"".join(self._verdicts), []
        start = b">" if self._greeting.resp3 else b"*"
        return verdicts + b"".join(start + push[1:] if push.startswith(b">") else push for push in pushes)

    async def listen(self, seconds: float, wanted: Callable[[], bool]) -> bytes:
        """Return the messages that come in that time, or an error if no node has served for the whole timeout.

        Nothing is done while the caller is away. So one that comes seldom is kept until a node serves, and has the whole timeout for that.
        """
        away = time.monotonic() - self._left_at
        self._behind += away
        if (seldom := away > _PROBE_AFTER) and self._failures:
            self._served_at = min(self._served_at + away, time.monotonic())
        error = await self._step(seconds)
        while seldom and self.active and self._failures and not (error or self._has_news or self._link.closed):
            if self._connected and self._time_left <= 0:
                break
            error = await self._step(seconds)
        self._left_at = time.monotonic()
        return error or (self._take_news() if wanted() else b"")

    async def _step(self, seconds: float) -> bytes:
        if not self.active or (not self._link.address and time.monotonic() < self._due):
            await self._link.wire.sleep(seconds)
            return b""
        try:
            if not self._connected:
                await self._connect()
            else:
                await self._hear(seconds)
        except Trouble as error:
            return self._fail_or_report(error)
        return b""

    def _fail_or_report(self, error: Trouble) -> bytes:
        """Return the caller's error, if its time is up."""
        trouble = self._fail(error)
        if (self._failures == 1 or self._time_left > 0) and not self._link.closed:
            return b""
        self._served_at, self._told, self._warned = time.monotonic(), {}, True
        for pattern in self._keys[b"p"]:
            self._mirrors.tell_again(pattern)
        return error_reply(masked(trouble))

    async def _hear(self, seconds: float) -> None:
        if self._link.stale:
            with self._hearing_out():
                await self._link.refresh_list(self._patience)
        with suppress(Silence):
            self._note(await self._link.receive(seconds))
            if self._behind > _SKIP_AFTER:
                until, self._behind = time.monotonic() + min(self._behind, _PATIENCE), 0
                while time.monotonic() < until and not self.is_full:
                    self._note(await self._link.receive(_GAP))
        if time.monotonic() >= self._due:
            await self._probe()

    def _note(self, push: bytes) -> None:
        if push.startswith(_CONFIRMATIONS):  # what came before is older than the state that must follow ours
            name, key = words_of(push[: push.rindex(b":")])
            self._news.pop((name.removesuffix(b"subscribe"), key), None)
        elif push.startswith(_MESSAGES):
            name, key, state = words_of(push)
            if not self._streams.note(family := name.removesuffix(b"message"), key, state):
                stamp, present, _ = state[:32].partition(b" ")
                self._news[family, key] = stamp if present else b"0", push
            self._see(key)
        elif self._mirrors.note(push) and not self._unseen:
            self._succeed()

    def _see(self, key: bytes) -> None:
        self._unseen.pop(key, None)
        if not self._unseen:  # other keys must not put the probe off
            self._succeed()

    def _succeed(self) -> None:
        """A node may read some keys and not others. It then closes the connection, and must not count as having served."""
        self._due = time.monotonic() + _PROBE_AFTER
        if not self._unseen:
            self._link.worked()
            self._failures, self._served_at, self._warned = 0, time.monotonic(), False

    def _fail(self, error: Trouble) -> str:
        if self._failures == 0:  # a caller that has not listened for a while has lost no time
            self._served_at = max(self._served_at, time.monotonic() - _PROBE_AFTER - max(_PATIENCE, self._heard_out))
        self._due = time.monotonic() + min(pause_after(self._failures), self._time_left)
        self._failures += 1
        self._news.clear()  # they may be old by the time they are told, and the next node gives every state
        self._mirrors.lose()
        return self._link.broke(error)

    async def _subscribe(self, family: bytes, keys: Command) -> str:
        """Return a refusal, and then have none of the keys. If no node serves them, the next will be asked.

        So it will if a node has no room, unless that could crowd out other keys: then a few are asked at once.
        """
        refusal, new = "", [key for key in keys if key not in self._keys[family]]
        for asked in range(1, _NODES_ASKED + 1):
            try:
                while not self._connected:  # a link is dropped with its last subscription
                    await self._connect()
                self._unseen.update(dict.fromkeys(new))
                refusal = await self._request(family + b"subscribe", keys)
            except Trouble as error:
                self._fail(error)
                return ""
            if code_of(refusal) != _NO_ROOM or asked == _NODES_ASKED:
                break
            self._fail(Silence(refusal))
            if not self.active:
                return ""
        if refusal:
            for key in new:
                self._unseen.pop(key, None)
            if len(keys) > _KEYS_PER_COMMAND:  # the node may have taken some
                self._link.drop()
                self._due = 0
        return refusal

    async def _connect(self) -> None:
        with self._hearing_out():
            await self._link.ready(self._patience)
        self._opening = self._link.openings
        # Their replies go with the next command's.
        await self._link.send([[b"HELLO", b"3"], *self._streams.resumptions()], self._patience)
        self._due = time.monotonic() + (0 if self._failures else _PROBE_AFTER)
        self._unseen = {key: None for held in self._keys.values() for key in held}
        for family, held in self._keys.items():
            if held and (refusal := await self._request(family + b"subscribe", list(held))):
                await self._sift(family, refusal)
            self._confirm(family)

    async def _sift(self, family: bytes, refusal: str) -> None:
        """End only the subscriptions that are refused for good, and new ones that would crowd the others out of every node."""
        if code_of(refusal) not in _LASTING and not (
            code_of(refusal) == _NO_ROOM and self._owed and self._failures >= _NODES_ASKED
        ):
            raise Silence(refusal)  # as with silence, the node is to blame
        for key in list(self._keys[family]):
            if not (refusal := await self._ask([family + b"subscribe", key])):
                self._confirm(family, key)
            elif code_of(refusal) in _LASTING or (code_of(refusal) == _NO_ROOM and self._crowds(family, key)):
                self._forget(family, key)
                self._verdicts.append(error_reply(f"{masked(refusal)} (not subscribed: {key.decode(errors='replace')})"))
            else:
                raise Silence(refusal)

    def _crowds(self, family: bytes, key: bytes) -> bool:
        new = [entry[:2] for entry in self._owed if entry.is_new]
        return (family, key) in new and len(new) < sum(map(len, self._keys.values()))

    async def _probe(self) -> None:
        key = next(key for held in (self._unseen, *self._keys.values()) for key in held)
        refusal = await self._ask([b"EXISTS", key])
        if code_of(refusal) in ("TRYAGAIN", "NOPERM"):
            refusal = await self._subscribe_again(key)
        if refusal:
            raise Silence(refusal)
        self._succeed()

    async def _subscribe_again(self, key: bytes) -> str:
        """Have the node give a key's state, or return why not. Unlike EXISTS, this needs no other right, but has the value sent."""
        if key not in self._keys[b""] and key not in self._keys[b"s"]:
            return ""  # for a prefix that would be every value, so the node is left to close by itself
        self._unseen[key] = None
        refusal = await self._ask([b"subscribe" if key in self._keys[b""] else b"ssubscribe", key])
        until = time.monotonic() + self._patience
        while not refusal and key in self._unseen:
            if time.monotonic() > until:
                return "the node gave no state of a key"
            owed = len(self._unseen)
            self._note(await self._receive())
            if len(self._unseen) < owed:
                until = time.monotonic() + self._patience
        return refusal

    async def _request(self, name: bytes, keys: Command) -> str:
        """Send a command on any number of keys, and return the first refusal."""
        for at in range(0, max(len(keys), 1), _KEYS_PER_COMMAND):
            if refusal := await self._ask([name, *keys[at : at + _KEYS_PER_COMMAND]]):
                return refusal
        return ""

    async def _ask(self, command: Command) -> str:
        """Return the command's error, if any. The PING marks the end of its replies.

        An outage is no refusal but the node's failure: it says CLUSTERDOWN, or closes the connection after its error.
        """
        await self._link.send([command, [b"PING"]], self._patience)
        # A node is silent while it reads a whole prefix.
        refusal, patience = "", _MOST_PATIENCE if command[0] == b"psubscribe" else 0
        due = time.monotonic() + patience
        while True:
            try:
                reply = await self._receive(patience)
            except Trouble as error:
                if refusal:
                    raise Silence(refusal) from error
                raise
            if reply == b"+PONG\r\n":
                break
            if reply == _LISTING and time.monotonic() >= due and self.active and self._time_left <= 0 and not self._warned:
                raise Silence("the prefix is still being read")  # the next try is heard out, once the caller knows
            refusal = refusal or error_of(reply)
            if code_of(refusal) == "CLUSTERDOWN":
                raise Silence(refusal)
            if code_of(refusal) == "NOAUTH":  # which the PING gets too
                self._link.drop()
                break
            self._note(reply)
        if not refusal:
            for pattern in self._mirrors.end_listings():
                self._see(pattern)
        return refusal

    async def _receive(self, patience: float = 0) -> bytes:
        with self._hearing_out():
            return await self._link.receive(patience or self._patience)

    @contextmanager
    def _hearing_out(self) -> Iterator[None]:
        """Have the link leave a silent node only for one that answers, while there is time."""
        began = time.monotonic()
        self._link.hear_until = began + min(self._time_left - _LEAST_PATIENCE, _MOST_PATIENCE)
        try:
            yield
        except Trouble:
            raise
        except BaseException:  # from a signal's handler, which has left the link half set up
            self._link.drop()
            raise
        finally:
            self._heard_out, self._link.hear_until = min(time.monotonic(), self._link.hear_until) - began, 0
