#!/bin/bash
# Expected to fail: a race.
# A subscriber of the JavaScript package subscribes while it is cut off, misses messages, and unsubscribes before a node has the subscription.
# It must be told that it has missed some. CONTROL=1 stays subscribed until the link is back.
. "$(dirname "$0")/../lib.sh"
node_modules; cp -r "$KNOWN/../../clients/javascript" "$W"; cluster 3; configure --channels rides:; sleep 1
cat >"$W/main.mjs" <<'JS'
import net from "node:net"; import { setTimeout as sleep } from "node:timers/promises";
import { Redis } from "ioredis"; import { exactlyOnce } from "./javascript/src/ioredis.js";
const P = Number(process.env.P), host = "127.0.0.1", publisher = new Redis({ host, port: P + 2 }), open = new Set(); let cut = false;
net.createServer((a) => { if (cut) return a.destroy(); const b = net.connect(P + 1, host); for (const s of [a, b]) open.add(s.on("error", () => {})); a.pipe(b).pipe(a); }).listen(P + 70, host);
const client = new Redis(exactlyOnce({ host, port: P + 70 }, { timeout: 2000, discover: false })), errors = []; let heard = 0;
client.on("error", (error) => errors.push(error.message)).on("message", () => heard++);
await client.ping(); cut = true; for (const s of open) s.destroy();
await client.subscribe("rides:1");
for (let n = 0; n < 5; n++) await publisher.publish("rides:1", n);
cut = false;
if (process.env.CONTROL) await sleep(3000);
await client.unsubscribe("rides:1"); await sleep(3000);
const told = errors.some((error) => error.includes("missed"));
console.log(`heard ${heard} of 5, told of missed messages: ${told}`);
process.exit(heard < 5 && !told ? 10 : 0);
JS
timeout 60 node "$W/main.mjs"; verdict $?
