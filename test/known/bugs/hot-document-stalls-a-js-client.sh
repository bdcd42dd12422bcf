#!/bin/bash
# Expected to fail: a race.
# An ioredis client with a commandTimeout of 1 s serves independent requests: RATE a second read one value of SIZE bytes, and as many replace it. Ten a second use other keys.
# The cluster is healthy, so none may fail. CONTROL=1 has a value of 1,000 bytes. MGET=1 reads a tiny value beside another key of its tag instead.
. "$(dirname "$0")/../lib.sh"
node_modules; cp -r "$KNOWN/../../clients/javascript" "$W"; cluster 3
cat >"$W/main.mjs" <<'JS'
import Redis from "ioredis";
const { exactlyOnce } = await import(process.argv[2]);
import { setTimeout as sleep } from "node:timers/promises";
const { RATE = 2000, SIZE = 4000, CONTROL, MGET } = process.env, rate = +RATE, value = "x".repeat(MGET ? 5 : CONTROL ? 1000 : +SIZE);
const client = new Redis(exactlyOnce({ host: "127.0.0.1", port: +process.env.P + 1, commandTimeout: 1000 }));
await client.set("{t}hot", value);
const calls = [], seen = {};
const note = (name, call, began = performance.now(), s = (seen[name] ??= { ok: 0, failed: 0, worst: 0 })) =>
  calls.push(call.then(() => s.ok++, (e) => (s.failed++, s.error = e.message)).then(() => (s.worst = Math.max(s.worst, Math.round(performance.now() - began)))));
for (let n = 0, began = performance.now(); n < 6 * rate; await sleep(1)) {
  for (; n < ((performance.now() - began) * rate) / 1000; n++) {
    note("read", MGET ? client.mget("{t}hot", "{t}cold") : client.get("{t}hot"));
    note("write", client.set("{t}hot", value));
    if (n % (rate / 10) === 0) note("other", client.get(`other:${n}`));
  }
}
await Promise.all(calls);
console.log(JSON.stringify(seen));
process.exit(Object.values(seen).some((s) => s.failed || s.worst > 2000) ? 10 : 0);
JS
timeout 150 node "$W/main.mjs" "$W/javascript/src/ioredis.js"; verdict $?
