#!/bin/bash
# Expected to fail.
# A stock ioredis Cluster has one address, whose node stops. It must go on at another node. Needs npm. CONTROL=1 gives it all three.
. "$(dirname "$0")/../lib.sh"
node_modules; cluster 3
cat >"$W/main.mjs" <<'JS'
import { Cluster } from "ioredis";
import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
const [P, W] = [Number(process.env.P), process.env.W], seeds = process.env.CONTROL ? [1, 2, 3] : [1];
const client = new Cluster(seeds.map((i) => ({ host: "127.0.0.1", port: P + i }))).on("error", () => {});
await client.set("k", 1);
fs.writeFileSync(`${W}/ready`, "");
while (!fs.existsSync(`${W}/stopped`)) await sleep(50);
setTimeout(() => process.exit(10), 20_000);
while ((await client.get("k").catch(() => null)) !== "1") await sleep(100);
process.exit(0);
JS
node "$W/main.mjs" & client=$!; PID[js]=$client
until [ -e "$W/ready" ]; do kill -0 $client || broken "no client"; sleep 0.1; done
stop n1; touch "$W/stopped"; wait $client; code=$?; unset 'PID[js]'; verdict $code
