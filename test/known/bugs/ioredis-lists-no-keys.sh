#!/bin/bash
# Expected to fail.
# A stock ioredis Cluster scans all its primaries for 100 keys, and again after one has restarted. It should get 100, or an error.
# CONTROL=1 gives it a slotsRefreshInterval.
. "$(dirname "$0")/../lib.sh"
tools node; cd "$KNOWN/../../clients/javascript" || broken cd
[ -d node_modules/ioredis ] || broken "no ioredis, which test/clients/lint.sh installs"
cluster 3
timeout 100 node --input-type=module - <<'JS' &
import { existsSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "ioredis";
const [P, W] = [Number(process.env.P), process.env.W];
const client = new Cluster([{ host: "127.0.0.1", port: P + 2 }], process.env.CONTROL ? { slotsRefreshInterval: 500 } : {});
const list = async () => (await Promise.all(client.nodes("master").map((node) => node.scanStream({ count: 1000 }).toArray()))).flat(2);
for (let i = 0; i < 100; i++) await client.set(`key:${i}`, 1);
if ((await list()).length !== 100) process.exit(2);
writeFileSync(`${W}/restart`, String(client.slots[0][0].split(":")[1] - P));
while (!existsSync(`${W}/back`)) await sleep(100);
await sleep(2000);
const { length } = await list();
console.log(length, "keys of 100");
process.exit(length === 100 ? 0 : 10);
JS
PID[client]=$!
until [ -s "$W/restart" ]; do running client || broken "the client ended early"; sleep 0.1; done
i=$(<"$W/restart"); stop "n$i"; start "n$i" "$i"; healthy "$ALL" || broken "$(tail -1 "$W/status")"
touch "$W/back"; wait "${PID[client]}"
verdict $?
