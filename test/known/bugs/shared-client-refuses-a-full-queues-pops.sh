#!/bin/bash
# Expected to fail.
# A prefix is full. In one turn of the event loop, one caller of an ioredis with the package pushes by a script, which gets OOM, and another pops.
# The pop would make room, and must run. CONTROL=1 gives it a client of its own.
. "$(dirname "$0")/../lib.sh"
node_modules; cp -r "$KNOWN/../../clients/javascript" "$W"; cluster 1; limit jobs: 64KiB; sleep 2
py <<'PY' || broken "the prefix does not fill"
from program import *
wire = node(1)
assert any(time.sleep(0.05) or b"OOM" in wire("RPUSH", "jobs:q", "x" * 10000) for _ in range(200))
PY
cat >"$W/main.mjs" <<'JS'
import Redis from "ioredis";
const { exactlyOnce } = await import(process.argv[2]);
const connect = () => new Redis(exactlyOnce({ host: "127.0.0.1", port: +process.env.P + 1 }));
const producer = connect(), consumer = process.env.CONTROL ? connect() : producer;
await Promise.all([producer.ping(), consumer.ping()]);
const push = producer.eval("return redis.call('RPUSH', KEYS[1], ARGV[1])", 1, "jobs:q", "x".repeat(10000));
const [pushed, popped] = await Promise.allSettled([push, consumer.lpop("jobs:q")]);
console.log("the push:", pushed.reason?.message, "| the pop:", popped.reason?.message);
process.exit(popped.reason ? 10 : 0);
JS
timeout 60 node "$W/main.mjs" "$W/javascript/src/ioredis.js"; verdict $?
