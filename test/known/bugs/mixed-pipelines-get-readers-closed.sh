#!/bin/bash
# A race.
# Stock ioredis clients, each behind a link of about 15 MB/s, send one pipeline each of INCR, SET and GET, and read all the while. The node has 256 MiB.
# No connection may be closed, and no INCR may count twice. CONTROL=1 reads 100 bytes.
. "$(dirname "$0")/../lib.sh"
node_modules; FLAGS="--max-memory ${MEM:-256MiB}"; cluster 1
cat >"$W/main.mjs" <<'JS'
import Redis from "ioredis";
import net from "node:net";

const { P, K = 8, N = 6000, READ = 20000, CONTROL } = process.env, value = "v".repeat(1500);
net.createServer((client) => {
  const node = net.connect(+P + 1, "127.0.0.1");
  client.on("error", () => {}).pipe(node);
  node.on("error", () => {}).on("close", () => client.destroy()).on("data", (data) => {
    client.write(data);
    node.pause();
    setTimeout(() => node.resume(), data.length / 15000);
  });
}).listen(+P + 70);
const direct = new Redis(+P + 1, "127.0.0.1");
await direct.set("document", "d".repeat(CONTROL === "1" ? 100 : +READ));
let closed = 0;
const results = await Promise.all([...Array(+K).keys()].map(async (k) => {
  const client = new Redis(+P + 70, "127.0.0.1").on("error", () => {}).on("close", () => closed++), calls = [];
  let confirmed = 0;
  await client.ping();
  for (let i = 0; i < N; i++) calls.push(client.incr(`n${k}`).then(() => confirmed++), client.set(`s${k}`, value), client.getBuffer("document").then(() => {}));
  await Promise.allSettled(calls);
  return [confirmed, +(await direct.get(`n${k}`))];
}));
console.log(closed, "connections were closed; INCRs confirmed/counted:", results.map((pair) => pair.join("/")).join(" "));
process.exit(closed ? 10 : 0);
JS
timeout 90 node "$W/main.mjs"; status=$?; echo "$(grep -c 'closing a client' "$W/n1.log") evictions"; verdict $status
