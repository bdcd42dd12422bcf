#!/bin/bash
# Expected to fail: a race.
# On one stock connection, 3,000 requests a second each do HINCRBY and HSET of one hash. GETs of other keys must not wait for 0.4 s.
# Each pair takes a commit of its own. CONTROL=1 does the HSET on another hash.
. "$(dirname "$0")/../lib.sh"
node_modules; cluster 3
cat >"$W/main.mjs" <<'JS'
import Redis from "ioredis";
const [control, rate] = process.argv.slice(2).map(Number), c = new Redis(+process.env.P + 1), all = [], took = [];
await c.set("warm", 1);
let n = 0, errors = 0; const began = performance.now(), fail = () => errors++;
while (performance.now() - began < 2000) {
  for (; n < (performance.now() - began) * rate / 1000; n++) all.push(c.hincrby("stats", "hits", 1).catch(fail), c.hset(control ? "seen" : "stats", "last", n).catch(fail));
  const t = performance.now(); all.push(c.get("other" + n).then(() => took.push(performance.now() - t), fail));
  await new Promise(r => setTimeout(r, 2));
}
await Promise.all(all); took.sort((a, b) => a - b);
console.log(`${n} pairs, ${errors} errors; GETs of other keys took ${took[took.length >> 1] | 0} ms typically, and ${took.at(-1) | 0} at most`);
process.exit(took[took.length >> 1] > 400 ? 10 : 0);
JS
timeout 60 node "$W/main.mjs" "${CONTROL:-0}" 3000; verdict $?
