"""Gets one connection's calls answered, by whichever node can."""

import re
import time

from ._call import Call
from ._catalog import Kind
from ._errors import code_of
from ._ids import Ids
from ._link import Link, RefusedGreeting, patience_for, pause_after
from ._order import due, keep_order, mark_lenient, plan
from ._resp import encode, error_of
from ._roaming import ask_about, crossing, mark_roaming
from ._trouble import Silence, Trouble

_LARGE_UPLOAD = 64 << 10  # more bytes may take a sound link more time to carry than a node is given
# The hold of a survey's first try, which each silence doubles.
# Only a repeat tells a long count from a dead socket, or from a frozen node behind a balancer.
_FIRST_COUNT_SECONDS = 2.0
_CHAINS_RELEASE = 8  # the first that knows chained ids
# After a chain has broken, _REST_ROUNDS round trips have none. The number of links then doubles with each, up to _ALL_ROUNDS.
# So a pipeline at a limit is not sent whole again and again, and one that met a passing fault soon has its pace back.
_REST_ROUNDS, _ALL_ROUNDS = 8, 32
_FAR_ID = b"right:9000000000000000"  # too far ahead for any register to keep a receipt of it


class Deliverer:
    def __init__(self, link: Link, timeout: float) -> None:
        self._link, self._timeout = link, timeout
        self._ids = Ids()
        self._named_for = 0  # the opening of the link for which the lanes were named
        self._passes = self._silences = 0  # how often the present batch has met a fence, and silence
        self._unsure: list[Call] = []  # those of the present batch that may roam
        self._unbroken = _ALL_ROUNDS  # the round trips since a chain of the present batch last broke

    async def deliver(self, batch: list[Call], since: float) -> bool:
        """Settle every call, and tell whether that was within the timeout since that moment."""
        allowed = self._timeout + max((call.hold for call in batch), default=0)
        deadline = since + allowed
        attempt = self._passes = self._silences = 0
        self._unsure = mark_roaming(crossing(batch), self._link.catalog.roamers)
        self._unbroken = _ALL_ROUNDS
        while calls := [call for call in batch if not call.reply]:
            if all(call.waiting for call in calls):
                attempt, self._silences, deadline = 0, 0, time.monotonic() + allowed
            if attempt > 0:
                await self._link.wire.sleep(max(min(pause_after(attempt - 1), deadline - time.monotonic()), 0))
            left = deadline - time.monotonic()
            if left <= 0 or self._link.closed:
                break
            self._link.deadline = deadline
            sent = due(batch, self._links())
            self._unbroken = unbroken = min(self._unbroken + 1, _ALL_ROUNDS)
            await self._attempt(sent, min(patience_for(self._silences), left), allowed)
            if not self._unbroken and mark_lenient(batch):
                self._unbroken = unbroken
            deadline = self._link.deadline
            attempt += 1
            keep_order(batch)
            if all(call.reply for call in sent):
                attempt, deadline = 0, time.monotonic() + allowed
        for call in calls:
            call.give_up(call.trouble)
        if any(call.doubt for call in batch):
            self._ids.rename()  # a lane's next id would erase the only record of the outcome
        if batch and batch[0].sets_up and not error_of(batch[0].reply) and self._link.stale:
            await self._survey()
        return not calls

    def _links(self) -> int:
        """Return how many calls of the next round trip may be named by others."""
        if self._unbroken < _REST_ROUNDS or 0 < self._link.release < _CHAINS_RELEASE:
            return 0
        return 1 << (self._unbroken - _REST_ROUNDS)

    async def _survey(self) -> None:
        """Learn of the other nodes, since this one may die before the first command."""
        try:
            await self._link.ready(patience_for(0))
            self._link.worked()
        except Trouble as error:
            self._link.broke(error)

    async def _attempt(self, calls: list[Call], patience: float, renewal: float) -> None:
        try:
            sent = await self._exchange(calls, patience, renewal)
        except Trouble as error:
            if isinstance(error, RefusedGreeting) and calls[0].sets_up:  # which is part of the greeting already
                self._link.drop()
                calls[0].give_up(str(error))
                return
            self._silences += isinstance(error, Silence)
            trouble = self._link.broke(error)
            for call in calls:
                call.trouble = trouble
            return
        if any(not call.reply and code_of(call.trouble) in ("CLUSTERDOWN", "UNKNOWN") for call in sent):
            self._link.leave()
        else:
            self._link.worked()

    async def _exchange(self, calls: list[Call], patience: float, renewal: float) -> list[Call]:
        link = self._link
        if calls[0].kind in (Kind.READ, Kind.WRITE):
            link.key = calls[0].key
        if calls[0].kind is Kind.FLUSH:
            link.mistrust()  # it has one try, so the node must answer first
        await link.ready(patience, check=not calls[0].sets_up)
        if calls[0].keys:
            await link.update_catalog(patience)
        if any(call.outdated for call in calls):
            return []  # they may be due in another order
        if self._unsure and calls[0].keys:
            any_roams, self._unsure = await ask_about(self._unsure, link.catalog.roamers, link, patience), []
            if any_roams:
                return []
        if link.release < _CHAINS_RELEASE and any(call.follows for call in calls):
            self._unbroken = 0
            return []
        if self._named_for != link.openings:
            # Copies of a process that are restored from one snapshot must connect anew, and must not share lanes.
            self._named_for = link.openings
            self._ids.rename()
        for call in calls:
            if call.must_try_right:
                call.note_right(*await link.ask([[b"REG.RESOLVE", call.key, _FAR_ID]], patience))
        await self._correct_clock(calls, patience)
        micros = self._ids.date(self._passes)
        calls[0].heed_close()  # one that blocks is alone
        if calls[0].reply:
            return []
        attempts = [(call, call.attempt(resolving, self._ids.name, micros)) for call, resolving in plan(calls)]
        upload = [command for _, commands in attempts for command in commands]
        if self._silences and len(encode(upload)) > _LARGE_UPLOAD:
            # This node has just answered, and starting again elsewhere would be as slow.
            patience = max(patience, link.deadline - time.monotonic())
        await link.send(upload, patience)
        for call, commands in attempts:
            hold = min(call.hold, _FIRST_COUNT_SECONDS * 2**self._silences) if call.is_survey else call.hold
            call.judge([await link.receive(patience, hold) for _ in commands])
            if call.follows and call.refused:
                self._unbroken = 0
            if renewal := renewal if call.served else 0:  # the time starts anew with each reply to a call ahead
                link.deadline = time.monotonic() + renewal
        return [call for call, _ in attempts]

    async def _correct_clock(self, calls: list[Call], patience: float) -> None:
        if misdated := next((call for call in calls if call.misdated), None):
            # This gives the time that ids are judged by. Most nodes agree on that, unlike on TIME.
            (reply,) = await self._link.ask([[b"REG.FLOOR", misdated.key, b"IDS"]], patience)
            if not (millis := re.fullmatch(rb"\*4\r\n.*:(\d+)\r\n", reply, re.DOTALL)):
                raise Trouble(f"the node did not give the time: {reply!r}")
            self._ids.set_clock(int(millis[1]) * 1000)
        if fence := max(call.fence for call in calls):
            self._ids.move_past(fence)
            self._passes += 1
        for call in calls:
            call.fence, call.misdated = 0, False
