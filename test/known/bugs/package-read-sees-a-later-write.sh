#!/bin/bash
# Expected to fail.
# A prefix is at its limit. The Python package pipelines HGET and HDEL of two fields, and its connection breaks between the last two replies.
# The second HGET must not see the HDEL behind it. CONTROL=1 sets no limit.
. "$(dirname "$0")/../lib.sh"
. "$KNOWN/package.sh"
cluster 3
echo "promo: $([ -n "${CONTROL:-}" ] && echo none || echo 64KiB)" >"$W/prefixes"
for i in {1..100}; do echo "SETRANGE promo:$i 4000 x"; done | pipe 1 >/dev/null
ask 1 HSET promo:py a first b second >/dev/null
"$BIN" configure --prefixes "$W/prefixes" --addr $ALL >/dev/null || broken configure; sleep 3
python3 - <<'PY' &
import asyncio, os, re

P = int(os.environ["P"])

async def relay(source, sink, cut):
    while data := await source.read(1 << 16):
        if cut and (reply := re.search(rb"(-OOM .*|second)\r\n", data)):
            sink.write(data[: reply.end()])
            print("(the connection breaks)")
            break
        sink.write(data)
    sink.close()

async def serve(reader, writer):
    replies, commands = await asyncio.open_connection("127.0.0.1", P + 1)
    await asyncio.gather(relay(reader, commands, False), relay(replies, writer, True), return_exceptions=True)

async def main():
    await (await asyncio.start_server(serve, "127.0.0.1", P + 9)).serve_forever()

asyncio.run(main())
PY
PID[proxy]=$!; listening 9 || broken proxy
py <<'PY'
import os, sys
import redis
from regrid_redis import exactly_once

pipeline = exactly_once(redis.Redis("127.0.0.1", int(os.environ["P"]) + 9)).pipeline(transaction=False)
for field in "ab":
    pipeline.hget("promo:py", field).hdel("promo:py", field)
print("redis-py:", got := pipeline.execute(raise_on_error=False))
sys.exit(10 if got[2] is None else 0)
PY
verdict $?
