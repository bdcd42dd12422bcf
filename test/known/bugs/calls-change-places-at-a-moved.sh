#!/bin/bash
# A race.
# Stock ioredis cluster clients push rising numbers on lists, without waiting for replies, while nodes join. Each list must be in order, and no call may fail.
# Needs npm. CONTROL=1 has no node join.
. "$(dirname "$0")/../lib.sh"
node_modules
cat >"$W/push.mjs" <<'JS'
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "ioredis";
let swapped = 0, failed = 0;
await Promise.all(Array.from({ length: 24 }, async (_, c) => {
  const client = new Cluster([{ host: "127.0.0.1", port: Number(process.env.P) + 1 }]), calls = [];
  await client.ping();
  for (let n = 0, end = Date.now() + 25000; Date.now() < end; n++) {
    calls.push(client.rpush(`list${c}`, n).catch(() => failed++));
    await sleep(Math.random() < 0.3 ? 30 + 10 * Math.random() : 1);
  }
  await Promise.all(calls);
  swapped += (await client.lrange(`list${c}`, 0, -1)).filter((n, i, all) => Number(n) < Number(all[i - 1])).length;
}));
console.log(`${swapped} calls were overtaken, and ${failed} failed`);
process.exit(swapped + failed ? 10 : 0);
JS
cluster 3
timeout 60 node "$W/push.mjs" & PID[clients]=$!
((${CONTROL:-0})) || for i in 4 5 6; do sleep 4; start n$i $i; done
wait "${PID[clients]}"; status=$?; unset 'PID[clients]'; verdict $status
