// Tests which errors abort a transaction. ../run.sh runs it.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { createClient } from "redis";
import { exactlyOnce } from "regrid-redis/node-redis";

/** Sends the lines together, and gives the last reply and then the key's value. */
async function outcome(t, ...lines) {
  const socket = { host: "127.0.0.1", port: Number(process.env.OPEN_PORT) };
  const [client, key] = [await createClient(exactlyOnce({ socket }, { timeout: 60_000 })).connect(), randomUUID()];
  t.after(() => client.destroy());
  const replies = await Promise.all(lines.map((line) => client.sendCommand(line.replaceAll("key", key).split(" ")).catch(() => "error")));
  return [replies.at(-1), await client.get(key)];
}

for (const odd of ["DISCARD now", "MULTI", "WATCH key"]) {
  test(`${odd} within a transaction aborts it`, async (t) => assert.deepEqual(await outcome(t, "MULTI", "INCR key", odd, "INCR key", "EXEC"), ["error", null]));
}

for (const odd of ["SUNION {key}a {elsewhere}b", "UNWATCH now"]) {
  test(`${odd} behind a WATCH aborts its transaction`, async (t) => assert.deepEqual(await outcome(t, "WATCH key", odd, "MULTI", "INCR key", "EXEC"), ["error", null]));
}

for (const odd of ["LSET {key}absent 0 a", "CLIENT NOVELTY"]) {
  test(`${odd} behind a WATCH does not`, async (t) => assert.deepEqual(await outcome(t, "WATCH key", odd, "MULTI", "INCR key", "EXEC"), [[1], "1"]));
}
