#!/bin/bash
# Expected to fail.
# A balancer forgets the connection of a package's DBSIZE, and then that of its repeat. The count must come within 15 s. CONTROL=1 forgets only the first.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/package.sh"
cluster 3
py <<'PY'
import asyncio, os
import redis.asyncio
from regrid_redis.asyncio import exactly_once

losses = 1 if os.environ.get("CONTROL") else 2

async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    global losses
    while data := await source.read(1 << 16):
        if b"DBSIZE" in data and losses:
            losses -= 1
            await asyncio.sleep(150)
        sink.write(data)

async def balance(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    replies, commands = await asyncio.open_connection("127.0.0.1", int(os.environ["P"]) + 1)
    await asyncio.gather(carry(reader, commands), carry(replies, writer))

async def main() -> None:
    balancer = await asyncio.start_server(balance, "127.0.0.1", 0)
    client = exactly_once(redis.asyncio.Redis(host="127.0.0.1", port=balancer.sockets[0].getsockname()[1]), discover=False)
    done, _ = await asyncio.wait([asyncio.ensure_future(client.dbsize())], timeout=15)
    print("after at most 15 s:", [count.result() for count in done])
    os._exit(2 if losses else 0 if done else 10)

asyncio.run(main())
PY
verdict $?
