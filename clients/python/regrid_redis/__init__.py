"""Exactly-once writes and fast failover on regrid, for redis-py. For asyncio, see regrid_redis.asyncio."""

from . import _version  # noqa: F401 - first, since the other modules import parts that another version may lack
from ._blocking import exactly_once
from ._errors import unknown_id
from ._leases import LeaseLost
from ._registers import Lease, Outcome, Register, Registers, Sum, Verdict

__all__ = ["Lease", "LeaseLost", "Outcome", "Register", "Registers", "Sum", "Verdict", "exactly_once", "unknown_id"]
