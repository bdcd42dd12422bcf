#!/bin/bash
# Expected to fail.
# A node restarts beside a stock ioredis cluster client that does not name its library. It gets no MOVED, so EXEC runs without its WATCH, and overwrites
# a rival's write. Needs npm. CONTROL=1 has no restart.
. "$(dirname "$0")/../lib.sh"
node_modules
cluster 3
cat >"$W/main.mjs" <<'JS'
import { Cluster, Redis } from "ioredis";
import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const [P, W] = [Number(process.env.P), process.env.W];
const options = { retryDelayOnFailover: 0, slotsRefreshInterval: 30_000, redisOptions: { autoResendUnfulfilledCommands: false, disableClientInfo: true } };
const clients = Array.from({ length: 12 }, () => new Cluster([{ host: "127.0.0.1", port: P + 1 }], options).on("error", () => {}));
const rival = new Redis(P + 1, "127.0.0.1");

async function round(name) {
  const counts = { aborted: 0, overwrote: 0, failed: 0 };
  await Promise.all(clients.map(async (client, n) => {
    for (let i = 0; i < 50; i++) {
      const key = `${name}:${n}:${i}`;
      try {
        await client.watch(key);
        await client.get(key);
        await rival.set(key, "the rival's");
        const replies = await client.multi().set(key, "stale").exec();
        counts[replies && (await rival.get(key)) === "stale" ? "overwrote" : "aborted"]++;
      } catch {
        counts.failed++;
      }
    }
  }));
  console.log(name, counts);
  return counts.overwrote;
}
const before = await round("before");
fs.writeFileSync(`${W}/idle`, "");
while (!fs.existsSync(`${W}/back`)) await sleep(50);
process.exit(before + (await round("after")) ? 10 : 0);
JS
timeout 150 node "$W/main.mjs" & PID[js]=$!
until [ -e "$W/idle" ]; do running js || broken "the program ended"; sleep 0.05; done
if [ -z "${CONTROL:-}" ]; then stop n2; start n2 2; healthy $ALL || broken "not healthy"; fi
sleep 2; touch "$W/back"; wait "${PID[js]}"; code=$?; unset 'PID[js]'; verdict $code
