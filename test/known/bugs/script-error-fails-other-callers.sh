#!/bin/bash
# Expected to fail: a race.
# 20 callers share one ioredis, with the package or the agent. Their script rejects 1 rider in 23 with its own error. No other may get TRYAGAIN.
# CONTROL=1 has the script return its rejection as a value.
. "$(dirname "$0")/../lib.sh"
node_modules; cp -r "$KNOWN/../../clients/javascript" "$W"; cluster 3; agent
cat >"$W/main.mjs" <<'JS'
import { Redis } from "ioredis"; import { exactlyOnce } from "./javascript/src/ioredis.js";
const host = "127.0.0.1", no = process.env.CONTROL ? "-1" : "redis.error_reply('INELIGIBLE')"; let wrong = 0;
const script = `if ARGV[1] % 23 == 7 then return ${no} end return redis.call('INCR', KEYS[1])`;
for (const [kind, options] of [["package", exactlyOnce({ host, port: Number(process.env.P) + 1 })], ["agent", { host, port: Number(process.env.P) + 60 }]]) {
  const client = new Redis(options), count = {}; let rider = 0; const end = Date.now() + 4000;
  await Promise.all(Array.from({ length: 20 }, async () => {
    while (Date.now() < end) { const got = await client.eval(script, 1, `promo:${kind}`, ++rider).then(() => "answered", (error) => error.message.slice(0, 12)); count[got] = (count[got] ?? 0) + 1; }
  }));

  console.log(kind, JSON.stringify(count)); wrong += count["ERR TRYAGAIN"] ?? 0;
}
process.exit(wrong ? 10 : 0);
JS
timeout 60 node "$W/main.mjs"; verdict $?
