#!/bin/bash
# Expected to fail.
# With the cluster ports off, a node restarts. A stock ioredis cluster client then sends each command of its slots to any other node, so EXEC runs without
# its WATCH, and overwrites a rival's write. Needs npm. CONTROL=1 leaves the ports on.
. "$(dirname "$0")/../lib.sh"
node_modules; cluster 3
((${CONTROL:-0})) || "$BIN" configure --cluster-ports off --addr $ALL >/dev/null || broken configure
cat >"$W/watch.mjs" <<'JS'
import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster, Redis } from "ioredis";
const first = { host: "127.0.0.1", port: Number(process.env.P) + 1 }, rival = new Redis(first);
const options = { retryDelayOnFailover: 0, redisOptions: { autoResendUnfulfilledCommands: false } };
const clients = Array.from({ length: 12 }, () => new Cluster([first], options).on("error", () => {}));
async function round(name) {
  const counts = { aborted: 0, overwrote: 0, failed: 0 };
  await Promise.all(clients.map(async (client, n) => {
    for (let i = 0; i < 50; i++) {
      const key = `${name}:${n}:${i}`;
      try {
        await client.watch(key);
        await rival.set(key, "the rival's");
        await client.multi().set(key, "stale").exec();
        counts[(await rival.get(key)) === "stale" ? "overwrote" : "aborted"]++;
      } catch {
        counts.failed++;
      }
    }
  }));
  console.log(name, counts);
  return counts.overwrote;
}
await round("before");
fs.writeFileSync(`${process.env.W}/idle`, "");
while (!fs.existsSync(`${process.env.W}/back`)) await sleep(50);
process.exit((await round("after")) ? 10 : 0);
JS
sleep 1; timeout 150 node "$W/watch.mjs" & PID[clients]=$!
until [ -e "$W/idle" ]; do running clients || broken "the program ended"; sleep 0.05; done
stop n2; start n2 2; healthy $ALL || broken "$(tail -1 "$W/status")"
sleep 2; touch "$W/back"
wait "${PID[clients]}"; status=$?; unset 'PID[clients]'; verdict $status
