#!/bin/bash
# A race.
# Forty new subscribers of a package know their node by a name, and it freezes. Each should hear of changes again within 3.5 s.
# CONTROL=1 gives them the address that the cluster lists.
. "$(dirname "$0")/../lib.sh"
tools node; cluster 3
cd "$KNOWN/../.." || broken cd
P=$P FROZEN=${PID[n1]} timeout 100 node --input-type=module - <<'JS'
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { exactlyOnce } from "./clients/javascript/src/ioredis.js";
const P = Number(process.env.P);
async function connect(host, port) {
  const { Connector } = exactlyOnce({});
  const socket = await new Connector({ host, port }).connect(() => {});
  await once(socket, "connect");
  return socket;
}
const [writer, heard] = [await connect("127.0.0.1", P + 3), []];
for (let n = 0; n < 40; n++) {
  const socket = await connect(process.env.CONTROL ? "127.0.0.1" : "localhost", P + 1);
  socket.on("data", () => (heard[n] = performance.now())).write("*2\r\n$9\r\nSUBSCRIBE\r\n$1\r\nk\r\n");
}
let longest = 0;
for (let round = 0; round < 150; round++) {
  if (round === 20) process.kill(Number(process.env.FROZEN), "SIGSTOP");
  writer.write("*2\r\n$4\r\nINCR\r\n$1\r\nk\r\n");
  await Promise.all([once(writer, "data"), sleep(50)]);
  longest = Math.max(longest, performance.now() - Math.min(...heard));
}
console.log(`the longest silence was ${Math.round(longest)} ms`);
process.exit(longest > 3500 ? 10 : 0);
JS
verdict $?
