#!/bin/bash
# Expected to fail.
# Behind the agent, ioredis has received the refusal of a read that nobody awaits. A delete of that key then runs.
# CONTROL=1 stalls the program for as long instead, so that its library has read nothing.
. "$(dirname "$0")/../lib.sh"
node_modules; cluster 1
"$BIN" agent --addr $ALL --listen 127.0.0.1:$((P + 9)) >"$W/agent.log" 2>&1 & PID[agent]=$!
listening 9 || broken "$(tail -1 "$W/agent.log")"
cat >"$W/main.mjs" <<'JS'
import { setTimeout as sleep } from "node:timers/promises";
import Redis from "ioredis";

const redis = new Redis(Number(process.env.P) + 9, "127.0.0.1");
await redis.set("item", "unread");
const read = redis.call("EVALSHA_RO", "0".repeat(40), 1, "item").catch(String);
if (process.env.CONTROL) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1000);
else await sleep(1000);
const deletion = redis.del("item").catch(String);
console.log(await read, "|", await deletion);
process.exit((await redis.exists("item")) ? 0 : 10);
JS
timeout 60 node "$W/main.mjs"; verdict $?
