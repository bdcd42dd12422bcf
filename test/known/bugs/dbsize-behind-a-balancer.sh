#!/bin/bash
# Expected to fail.
# A package's connection goes through a balancer to a node that freezes, and new ones go to another. DBSIZE should be answered within 15 s.
# CONTROL=1 sends EXISTS instead.
. "$(dirname "$0")/../lib.sh"
tools node; cluster 3
cd "$KNOWN/../.." || broken cd
P=$P FROZEN=${PID[n1]} timeout 100 node --input-type=module - <<'JS'
import { once } from "node:events";
import net from "node:net";
import { Grid } from "./clients/javascript/src/grid.js";
import { GridSocket } from "./clients/javascript/src/socket.js";
const [P, host] = [Number(process.env.P), "127.0.0.1"];
let healthy = P + 1;
net.createServer((client) => {
  const node = net.connect(healthy, host).on("error", () => {});
  client.on("error", () => {}).pipe(node).pipe(client);
}).listen(P + 60, host);
const grid = new Grid({ discover: false, timeout: 30_000 }, false);
const socket = new GridSocket(host, P + 60, grid, (host, port) => net.connect(port, host), {});
await once(socket, "connect");
const ask = (command) => (socket.write(command), once(socket, "data"));
const exists = "*2\r\n$6\r\nEXISTS\r\n$1\r\nk\r\n";
await ask(exists);
process.kill(Number(process.env.FROZEN), "SIGSTOP");
healthy = P + 2;
setTimeout(() => (console.log("no answer in 15 s"), process.exit(10)), 15_000);
console.log(String(await ask(process.env.CONTROL ? exists : "*1\r\n$6\r\nDBSIZE\r\n")));
process.exit(0);
JS
verdict $?
