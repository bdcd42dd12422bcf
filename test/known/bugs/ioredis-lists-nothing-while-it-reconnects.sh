#!/bin/bash
# Expected to fail: a race.
# Nodes restart in turn, while a stock ioredis Cluster adds up DBSIZE at its primaries. It must get 300, or an error. Needs npm. CONTROL=1 has no restart.
. "$(dirname "$0")/../lib.sh"
node_modules; cluster 3
cat >"$W/main.mjs" <<'JS'
import { Cluster } from "ioredis";
import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
const [P, W] = [Number(process.env.P), process.env.W], sums = {};
const client = new Cluster([1, 2, 3].map((i) => ({ host: "127.0.0.1", port: P + i }))).on("error", () => {});
for (let i = 0; i < 300; i++) await client.set(`k${i}`, 1);
fs.writeFileSync(`${W}/ready`, "");
while (!fs.existsSync(`${W}/end`)) {
  const sum = await Promise.all(client.nodes("master").map((node) => node.dbsize())).then((all) => all.reduce((a, b) => a + b, 0), () => "error");
  sums[sum] = (sums[sum] ?? 0) + 1;
  await sleep(5);
}
console.log("how often each sum came:", sums);
process.exit(Object.keys(sums).some((sum) => sum !== "300" && sum !== "error") ? 10 : 0);
JS
node "$W/main.mjs" & client=$!; PID[js]=$client
until [ -e "$W/ready" ]; do kill -0 $client || broken "no client"; sleep 0.1; done
for i in 1 2 3; do sleep 1; ((${CONTROL:-0})) || { stop n$i; start n$i $i; }; healthy $ALL || broken "not healthy"; done
touch "$W/end"; wait $client; code=$?; unset 'PID[js]'; verdict $code
