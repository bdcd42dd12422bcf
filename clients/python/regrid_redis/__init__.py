"""Exactly-once writes and fast failover on regrid, for redis-py. For asyncio, see regrid_redis.asyncio."""

from ._blocking import exactly_once
from ._registers import Lease, Register, Registers, Sum, Verdict

__all__ = ["Lease", "Register", "Registers", "Sum", "Verdict", "exactly_once"]
