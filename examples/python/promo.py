"""Redeem a promo code at most once, with redis-py.

redis-py sends a command again after a broken connection. A plain INCR could
then count twice; under ONCE, the repeat only gets the first reply.
"""

import secrets
import sys
import time

import redis

CODE = "example:promo:PYTHON"
SUPPLY = 3
RETRY_SECONDS = 30  # well inside the cluster's retry window


def new_id() -> str:
    """Return a UUIDv7, as uuid.uuid7() does from Python 3.14."""
    millis = time.time_ns() // 1_000_000
    return f"{millis:012x}7{secrets.randbits(12):03x}{2 << 62 | secrets.randbits(62):016x}"


def is_passing(error: redis.RedisError) -> bool:
    """Tell whether sending the same command again may get an answer."""
    errors = redis.exceptions
    passing = (errors.ConnectionError, errors.TimeoutError, errors.ClusterDownError, errors.TryAgainError)
    return isinstance(error, passing) or str(error).startswith("UNKNOWN")


def once(grid: redis.Redis, operation_id: str, *command: str | int) -> list[int]:
    """Run a write until it has an answer. If time runs out, it may have applied."""
    deadline = time.monotonic() + RETRY_SECONDS
    while True:
        try:
            return grid.execute_command("ONCE", operation_id, *command)
        except redis.RedisError as error:
            if not is_passing(error) or time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def main() -> None:
    grid = redis.Redis.from_url(f"redis://{sys.argv[1] if len(sys.argv) > 1 else '127.0.0.1:7400'}", socket_timeout=2)
    once(grid, new_id(), "REG.DEL", CODE)  # left by an earlier run
    for rider in range(1, 5):
        redemption = new_id()
        for attempt in ("first try", "repeat"):
            applied, _version, count = once(grid, redemption, "REG.ADD", CODE, 1, "MAX", SUPPLY)
            print(f"rider {rider}, {attempt}: {'redeemed' if applied else 'sold out'}, count {count}")


if __name__ == "__main__":
    main()
