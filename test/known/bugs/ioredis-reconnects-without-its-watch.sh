#!/bin/bash
# Expected to fail.
# A stock ioredis's connection ends after WATCH. It connects again, and its EXEC overwrites a rival's write. Needs npm. CONTROL=1 keeps the connection.
. "$(dirname "$0")/../lib.sh"
node_modules; cluster 3
cat >"$W/main.mjs" <<'JS'
import { once } from "node:events";
import { Redis } from "ioredis";
const [client, rival] = [1, 1].map((i) => new Redis(Number(process.env.P) + i, "127.0.0.1"));
const id = await client.client("ID");
await client.watch("k");
await rival.set("k", "the rival's");
if (!process.env.CONTROL) await Promise.all([once(client, "ready"), rival.client("KILL", "ID", id)]);
await client.multi().set("k", "stale").exec();
process.exit((await rival.get("k")) === "stale" ? 10 : 0);
JS
timeout 60 node "$W/main.mjs"; verdict $?
