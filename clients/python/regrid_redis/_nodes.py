"""What all the connections of one client know about the cluster."""

import math
import random
import re
import time
from collections.abc import Callable, Coroutine, Iterable, Mapping
from typing import Any

from ._catalog import Catalog
from ._commands import Scripts
from ._tls import SharedContext

Address = tuple[str, int]
Remap = Callable[[Address], Address]
Visit = Callable[[], Coroutine[Any, Any, None]]  # a scout's

_AVOID_SECONDS = 5  # how long a node that failed is left alone
_VISIT_SECONDS = 0.5  # the least time between two scouts to one address
# The list of nodes must be read before all of them have moved. A longer one costs more, and takes longer to go out of date.
_LIST_SECONDS_PER_NODE, _MOST_LIST_SECONDS = 0.25, 60


def timeout_of(given: float | None, client_options: Mapping[str, Any]) -> float:
    return given if given is not None else client_options.get("socket_timeout") or 5.0


def _parse(address: str) -> Address:
    match = re.fullmatch(r"\[?(.+?)]?:(\d{1,5})", address)
    if match is None:
        raise ValueError(f"a node's address must be host:port, not {address!r}")
    return match[1], int(match[2])


class Nodes:
    """Threads share it without a lock, which a fork could leave held. A race costs an attempt at most."""

    def __init__(self, timeout: float, seeds: Iterable[str], discover: bool, pool: Any = None) -> None:
        if not timeout > 0:
            raise ValueError(f"timeout must be a positive number of seconds, not {timeout!r}")
        self.timeout = timeout
        self.scripts, self.catalog = Scripts(), Catalog()
        self.tls = SharedContext()
        self.routed = False  # whether the client is a cluster client
        self.entry: Address | None = None  # the one node that such a client is shown
        self.needs_no_login = False  # whether the cluster has given its id without one. A node that then asks may be another's.
        self.dial_time = 0.0  # how long the last dial took
        self.seeds = {_parse(seed) for seed in seeds}
        self._discover = discover
        self._own = pool and (pool.connection_kwargs.get("host", "localhost"), int(pool.connection_kwargs.get("port", 6379)))
        self._others: dict[Address, Nodes] = {}
        self._remap: Remap | None = None
        self._listed: set[Address] = set()
        self._listed_at = -math.inf
        self._reached: set[Address] = set()
        self._avoid_until: dict[Address, float] = {}
        self._listed_as: dict[Address, Address] = {}  # what the node at an address last called itself
        self._doubts: dict[Address, Visit] = {}
        self._visit_after: dict[Address, float] = {}
        self._silence: dict[Address, float] = {}
        self._cluster = b""

    def at(self, address: Address) -> "Nodes":
        """Return what is known of the cluster at an address. A copy of a pool's settings may name another than the original."""
        if self.routed or address == self._own:
            return self
        return self._others.setdefault(address, Nodes(self.timeout, (), self._discover))

    def route(self, manager: Any) -> None:
        """Take over from a cluster client's manager of nodes. The node that it will be shown has its address mapped already."""
        self.routed, self._remap, manager.address_remap = True, manager.address_remap, None
        startup = list(manager.startup_nodes.items())
        manager.startup_nodes = dict(random.sample(startup, len(startup)))  # so that a fleet of clients spreads out
        self.seeds |= {(node.host, int(node.port)) for _, node in startup}

    @property
    def all(self) -> set[Address]:
        return self.seeds | self._listed

    def choose(self, home: Address, current: Address | None) -> Address:
        """Prefer home, the node that the client asked for. Once it has failed, it is the last resort until it has answered."""
        if home not in self._avoid_until:
            return home
        now = time.monotonic()
        if current and current != home and self._until(current) <= now:
            return current
        return self.another(home) or current or min(self.all, key=self._until)

    def another(self, home: Address) -> Address | None:
        """Return an address but home that has not failed lately. Those that have failed take turns."""
        now = time.monotonic()
        good = [address for address in self.all if address != home and self._until(address) <= now]
        random.shuffle(good)
        return min(good, key=self._until, default=None)

    def _until(self, address: Address) -> float:
        return self._avoid_until.get(address, -math.inf)

    def failed(self, address: Address) -> None:
        self._avoid_until[address] = until = time.monotonic() + _AVOID_SECONDS
        self._avoid_until[self._listed_as.get(address, address)] = until

    def is_due(self, home: Address) -> bool:
        """Tell one caller that a failed home should have another try."""
        due = self._avoid_until.get(home, math.inf) <= time.monotonic()
        if due:
            self.failed(home)
        return due

    def doubt(self, address: Address, visit: Visit) -> None:
        self._doubts.setdefault(address, visit)

    def take_visits(self) -> list[Visit]:
        visits, now = [], time.monotonic()
        for address in list(self._doubts):
            if self._visit_after.get(address, now) <= now and (visit := self._doubts.pop(address, None)):
                self._visit_after[address] = now + _VISIT_SECONDS
                visits.append(visit)
        return visits

    def add_silence(self, address: Address, seconds: float) -> float:
        """Count the wait of a scout that was cut short, and let the next go at once. Return the sum since the last answer."""
        self._visit_after.pop(address, None)
        self._silence[address] = total = self._silence.get(address, 0) + seconds
        return total

    def answered(self, address: Address) -> None:
        self._silence.pop(address, None)
        self._avoid_until.pop(address, None)
        self._reached.add(address)

    def is_reachable(self, address: Address) -> bool:
        """The cluster's own addresses may lie behind a balancer, until one has answered."""
        return address in self.seeds or address in self._reached

    def may_be_balancer(self, address: Address) -> bool:
        return address not in self._listed

    def is_ours(self, cluster: bytes) -> bool:
        """Tell whether an id is that of the cluster that was reached first."""
        self._cluster = self._cluster or cluster
        return cluster == self._cluster

    @property
    def stale(self) -> bool:
        lasts = min(len(self._listed) * _LIST_SECONDS_PER_NODE or math.inf, _MOST_LIST_SECONDS)
        return self._discover and time.monotonic() - self._listed_at > lasts

    def expect_list(self) -> None:
        """Note that one connection is asking, so that no other need."""
        self._listed_at = time.monotonic()

    def learn(self, reply: bytes, source: Address) -> None:
        """Take the reply to CLUSTER NODES, which may be an error."""
        listed = set()
        for text, myself in re.findall(r" (\S+:\d+)@\S* (myself)?", reply.decode()):
            listed.add(address := self._remap(_parse(text)) if self._remap else _parse(text))
            if myself:
                self._listed_as[source] = address
        self._listed = listed or self._listed
        self._listed_at = time.monotonic()
