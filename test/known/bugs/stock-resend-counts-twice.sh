#!/bin/bash
# Expected to fail.
# A stock ioredis loses its connection with the reply to an INCR, and sends that again. It must count once. CONTROL=1 gives it an id.
. "$(dirname "$0")/../lib.sh"
node_modules; cluster 1
[ "$(await 5 1 SET rides 0)" = +OK ] || broken SET
cat >"$W/main.mjs" <<'JS'
import { once } from "node:events";
import { connect, createServer } from "node:net";
import Redis from "ioredis";

const node = Number(process.env.P) + 1;
let losing = false;
const link = createServer((client) => {
  const upstream = client.pipe(connect(node, "127.0.0.1"));
  upstream.on("data", (reply) => {
    if (losing) client.destroy();
    else client.write(reply);
    losing = false;
  });
}).listen(node + 8, "127.0.0.1");
await once(link, "listening");

const redis = new Redis(node + 8, "127.0.0.1");
await redis.ping();
losing = true;
await redis.call(...(process.env.CONTROL ? ["ONCE", `me:${Date.now() * 1000}`] : []), "INCR", "rides");
const count = await redis.get("rides");
console.log("one INCR has counted", count);
process.exit(count === "1" ? 0 : 10);
JS
timeout 60 node "$W/main.mjs"; verdict $?
