"""The same as regrid_redis, for the clients of redis.asyncio."""

from ._errors import unknown_id
from ._leases import LeaseLost
from ._nonblocking import exactly_once
from ._registers import AsyncLease as Lease
from ._registers import AsyncRegisters as Registers

__all__ = ["Lease", "LeaseLost", "Registers", "exactly_once", "unknown_id"]
