#!/bin/bash
# Expected to fail.
# The way to each node carries 400 KB a second, so a value of 1 MB takes 2.5 s of the default 5. A package should write it, as stock clients do.
# CONTROL=1 writes 10 KB instead.
. "$(dirname "$0")/../lib.sh"
tools node; cluster 3
cd "$KNOWN/../.." || broken cd
P=$P timeout 100 node --input-type=module - <<'JS'
import { once } from "node:events";
import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { exactlyOnce } from "./clients/javascript/src/ioredis.js";
const [P, host] = [Number(process.env.P), "127.0.0.1"];
for (const n of [1, 2, 3]) {
  net.createServer((client) => {
    const node = net.connect(P + n, host).on("error", () => {});
    node.pipe(client.on("error", () => {}));
    client.on("data", async (bytes) => {
      client.pause();
      await sleep(bytes.length / 400);
      node.write(bytes);
      client.resume();
    });
  }).listen(P + 60 + n, host);
}
const { Connector } = exactlyOnce({}, { discover: false, nodes: [`${host}:${P + 62}`, `${host}:${P + 63}`] });
const socket = await new Connector({ host, port: P + 61 }).connect(() => {});
await once(socket, "connect");
const value = "x".repeat(process.env.CONTROL ? 1e4 : 1e6);
socket.write(`*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$${value.length}\r\n${value}\r\n`);
const reply = String(await once(socket, "data"));
console.log(reply);
process.exit(reply.startsWith("+OK") ? 0 : 10);
JS
verdict $?
