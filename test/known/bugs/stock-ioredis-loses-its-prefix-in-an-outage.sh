#!/bin/bash
# Expected to fail.
# A stock ioredis and a stock ioredis Cluster follow a prefix, with all defaults. The majority is killed for 12 s. A later change must come. CONTROL=1 kills only one node.
. "$(dirname "$0")/../lib.sh"
node_modules; cluster 3
cat >"$W/main.mjs" <<'JS'
import Redis, { Cluster } from "ioredis";
import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const address = { host: "127.0.0.1", port: +process.env.P + 1 };
const followers = [new Redis(address), new Cluster([address])].map((client) => ({ client, heard: [] }));
for (const { client, heard } of followers) {
  for (const event of ["error", "node error"]) client.on(event, (error) => heard.push(error.message.slice(0, 60)));
  await client.on("pmessage", (...words) => heard.push(words.at(-1))).psubscribe("{p}:*");
}
fs.writeFileSync(`${process.env.W}/following`, "");
while (fs.existsSync(`${process.env.W}/following`)) await sleep(100);
await sleep(10000);
for (const { client, heard } of followers) console.log(client.isCluster ? "Cluster" : "Redis", client.status, "has heard", heard);
process.exit(followers.every(({ heard }) => heard.at(-1).endsWith(" new")) ? 0 : 10);
JS
[ "$(await 10 1 SET '{p}:k' old)" = +OK ] || broken SET
node "$W/main.mjs" & PID[app]=$!
until [ -e "$W/following" ]; do running app || broken ioredis; sleep 0.1; done
victims="2 3"; ((${CONTROL:-0})) && victims=2
for i in $victims; do stop n$i KILL; done
sleep 12
for i in $victims; do start n$i $i; done
healthy $ALL && [ "$(await 10 1 SET '{p}:k' new)" = +OK ] || broken "no recovery"
rm "$W/following"; wait "${PID[app]}"; verdict $?
