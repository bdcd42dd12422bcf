"""Redeem a promo code, with redis-py. Each redemption counts once, even if a node fails meanwhile."""

import sys

import redis
from regrid_redis import Registers, exactly_once

CODE = "example:promo:PYTHON"
SUPPLY = 3


def main() -> None:
    address = sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1:7400"
    client = exactly_once(redis.Redis.from_url(f"redis://{address}"))
    client.delete(CODE)  # left by an earlier run
    registers = Registers(client)
    for rider in range(1, 5):
        redemption = registers.add(CODE, 1, maximum=SUPPLY)
        print(f"rider {rider}: {'redeemed' if redemption.applied else 'sold out'}, count {redemption.number}")


if __name__ == "__main__":
    main()
