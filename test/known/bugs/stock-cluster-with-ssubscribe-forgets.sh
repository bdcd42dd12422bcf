#!/bin/bash
# A race.
. "$(dirname "$0")/../lib.sh"
node_modules; cp -r "$KNOWN/../../clients/javascript" "$W"; cluster 3; export OTHERS="${PID[n2]} ${PID[n3]}"
cat >"$W/main.mjs" <<'JS'
import Redis, { Cluster } from "ioredis";
import { setTimeout as sleep } from "node:timers/promises";
import { exactlyOnce } from "./javascript/src/ioredis.js";
process.on("unhandledRejection",e=>console.log("UNHANDLED",e.message));
const address = { host: "127.0.0.1", port: +process.env.P + 1 };
const signal = (name) => process.env.OTHERS.split(" ").forEach((pid) => process.kill(+pid, name));
const writer = new Redis(exactlyOnce(address)), fs = [];
await writer.set("{p}:k", "old");
for (const stock of [1]) for (const fams of [["p","s"]]) for (let i=0;i<4;i++) {
  const cluster = new Cluster([address], stock ? {} : exactlyOnce()), last = {};
  for (const event of ["error", "node error"]) cluster.on(event, () => {});
  for (const f of fams) await cluster.on(`${f}message`, (...w) => last[f]=w.at(-1))[`${f}subscribe`](f=="p"?"{p}:*":"{p}:k");
  fs.push({ stock, fams, cluster, last });
}
await sleep(500); console.log("before the fault",fs.at(-1).last);
if (process.env.CONTROL !== "1") signal("SIGSTOP");
await sleep(1500);
for (const { cluster } of fs) cluster.disconnect(true);
await sleep(2500); signal("SIGCONT"); await sleep(3000);
await writer.set("{p}:k", "new"); await sleep(8000);
const t={}; for (const { stock,fams,last } of fs) (t[(stock?"stock ":"package ")+fams.map(f=>f+"sub")]??=[]).push(fams.map(f=>+!!last[f]?.endsWith(" new")).join(""));
console.log(t); process.exit(fs.every(f=>f.last.p.endsWith(" new"))?0:10);
JS
timeout 90 node --no-warnings "$W/main.mjs"; verdict $?
