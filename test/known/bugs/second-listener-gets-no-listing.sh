#!/bin/bash
# Expected to fail.
# A node-redis client follows a prefix, closes, connects and subscribes again. The new listener must get its key. CONTROL=1 unsubscribes first.
. "$(dirname "$0")/../lib.sh"
node_modules; cluster 3
[ "$(await 5 1 SET p:k v)" = +OK ] || broken SET
cat >"$W/main.mjs" <<'JS'
import { setTimeout as sleep } from "node:timers/promises";
import { createClient } from "redis";

const client = createClient({ socket: { host: "127.0.0.1", port: Number(process.env.P) + 1 } });
const heard = [0, 0];
for (const turn of [0, 1]) {
  await client.connect();
  await sleep(1000);
  await client.pSubscribe("p:*", () => heard[turn]++);
  await sleep(2000);
  if (process.env.CONTROL) await client.pUnsubscribe("p:*");
  await client.close();
}
console.log("messages by listener:", heard);
process.exit(heard[0] === 0 ? 2 : heard[1] === 0 ? 10 : 0);
JS
timeout 60 node "$W/main.mjs"; verdict $?
