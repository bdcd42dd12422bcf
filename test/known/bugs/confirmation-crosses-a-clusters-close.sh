#!/bin/bash
# Expected to fail.
# A stock ioredis Cluster gives a subscriber's connection up while its confirmation is on the wire, and loses the next connection before that is confirmed.
# It then subscribes to nothing. A relay sets the order. CONTROL=1 lets the second confirmation through too.
. "$(dirname "$0")/../lib.sh"
node_modules; cluster 1
cat >"$W/main.mjs" <<'JS'
import Redis, { Cluster } from "ioredis";
import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

const [host, port, held] = ["127.0.0.1", +process.env.P + 1, []];
let holds = false;
const relay = net.createServer({ allowHalfOpen: true }, (client) => {
  const node = net.connect(port, host).on("error", () => {});
  let turn;
  client.on("error", () => {}).on("data", (bytes) => {
    if (holds && bytes.includes("\r\nsubscribe\r\n")) turn = new Promise((release) => held.push({ client, release }));
    node.write(bytes);
  });
  node.on("data", (bytes) => (turn = Promise.resolve(turn).then(() => client.write(bytes))));
});
await new Promise((resolve) => relay.listen(port + 50, host, resolve));
const cluster = new Cluster([{ host, port: port + 50 }], { natMap: () => ({ host, port: port + 50 }) }).on("error", () => {});
let last;
await cluster.on("message", (_, state) => (last = state)).subscribe("k");
holds = true;
for (const count of [1, 2]) {
  cluster.subscriber.selectSubscriber(); // as when its node leaves the list
  while (held.length < count) await sleep(10);
}
holds = false;
for (const { release } of held.slice(0, process.env.CONTROL ? 2 : 1)) release();
await sleep(500);
held[1].client.destroy();
await sleep(3000); // The connections that it has given up still bring messages for 2 s.
await new Redis({ host, port }).set("k", "new");
await sleep(5000);
console.log("the last state that it heard:", last);
process.exit(last.endsWith(" new") ? 0 : 10);
JS
timeout 60 node "$W/main.mjs"; verdict $?
