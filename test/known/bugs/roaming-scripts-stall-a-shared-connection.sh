#!/bin/bash
# Expected to fail.
# The nodes are 2 ms apart each way. 700 callers of one agent each run a script that uses an undeclared key of one hash tag.
# Such scripts run one after another, and other callers' INCRs must not wait for over 1.5 s behind them. CONTROL=1 uses the declared key.
. "$(dirname "$0")/../lib.sh"
python3 - >"$W/relay.log" 2>&1 <<'PY' & PID[relay]=$!
import asyncio, os

async def carry(source, sink):
    loop = asyncio.get_running_loop()
    while data := await source.read(1 << 20):
        loop.call_later(0.002, sink.write, data)
    loop.call_later(0.003, sink.close)

async def relay(reader, writer):
    far = await asyncio.open_connection("127.0.0.1", writer.get_extra_info("sockname")[1] - 50)
    await asyncio.gather(carry(reader, far[1]), carry(far[0], writer), return_exceptions=True)

async def main():
    for node in 1, 2, 3:
        await asyncio.start_server(relay, "127.0.0.1", int(os.environ["P"]) + 70 + node)
    await asyncio.sleep(300)

asyncio.run(main())
PY
listening 73 || broken "$(tail -1 "$W/relay.log")"
JOIN=$(list $((P + 70)) 1 2 3); ALL=$(list $P 1 2 3)
for i in 1 2 3; do FLAGS="--peer-advertise 127.0.0.1:$((P + 70 + i))" start n$i $i; done
found $ALL; healthy $ALL || broken "$(tail -1 "$W/status")"; agent
py <<'PY'
from program import *
script = "return redis.call('INCR', KEYS[1]%s)" % ("" if CONTROL else " .. ':calls'")
callers, others = ([agent(30) for _ in range(n)] for n in (700, 20))
for n, other in enumerate(others):
    must(other, "INCR", f"unrelated{n}")

def wait():
    for n, caller in enumerate(callers):
        caller.send("EVAL", script, 1, f"{{app}}:{n}")
    began = time.monotonic()
    for n, other in enumerate(others):
        other.send("INCR", f"unrelated{n}")
    replies = tally(other.read() for other in others)
    took = time.monotonic() - began
    print(f"other callers' INCRs took up to {took:.2f} s:", replies, "the scripts:", tally(caller.read() for caller in callers))
    return took

verdict(any(wait() > 1.5 for _ in range(3)))
PY
verdict $?
