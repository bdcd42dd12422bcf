#!/bin/bash
# A race.
# Stock ioredis cluster clients send WATCH and transactions, one call at a time, while two nodes join. None may fail. Needs npm. CONTROL=1 has no join.
. "$(dirname "$0")/../lib.sh"
node_modules
cluster 3
cat >"$W/main.mjs" <<'JS'
import { Cluster } from "ioredis";
import fs from "node:fs";
const [P, W] = [Number(process.env.P), process.env.W];
const options = { retryDelayOnFailover: 0, slotsRefreshInterval: 5000, redisOptions: { autoResendUnfulfilledCommands: false, socketTimeout: 3000 } };
const counts = {}, began = Date.now();
await Promise.all(Array.from({ length: 24 }, async (_, n) => {
  const client = new Cluster([{ host: "127.0.0.1", port: P + 1 }], options).on("error", () => {});
  for (let i = 0; !fs.existsSync(`${W}/end`); i++) {
    let outcome = "ok";
    try {
      if (n % 2) await client.watch(`${n}:${i}`);
      const replies = await client.multi().incr(`${n}:${i}`).exec();
      if (replies && replies[0][1] !== 1) outcome = "ran twice";
    } catch (error) {
      outcome = `${Math.floor((Date.now() - began) / 1000)} s: ${error.message.slice(0, 60)}`;
    }
    counts[outcome] = (counts[outcome] ?? 0) + 1;
  }
}));
console.log(counts);
process.exit(Object.keys(counts).some((outcome) => /previous errors|redirections|twice/.test(outcome)) ? 10 : 0);
JS
timeout 150 node "$W/main.mjs" & PID[js]=$!
for i in 4 5; do sleep 3; [ -n "${CONTROL:-}" ] || start n$i $i; sleep 2; healthy $ALL || broken "not healthy"; done
touch "$W/end"; wait "${PID[js]}"; code=$?; unset 'PID[js]'; verdict $code
