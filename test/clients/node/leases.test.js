// Tests what ../suite cannot see of the package's leases. ../run.sh runs it.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import IORedis from "ioredis";
import { exactlyOnce, registers } from "regrid-redis/ioredis";

test("a lease runs out while the machine is suspended", async (t) => {
  const client = new IORedis(exactlyOnce({ host: "127.0.0.1", port: Number(process.env.OPEN_PORT) }, { timeout: 60_000 }));
  t.after(() => client.disconnect());
  const stopped = performance.now();
  const lease = await registers(client).acquire(randomUUID(), "me", 200);
  const clock = t.mock.method(performance, "now", () => stopped);
  await sleep(250);
  assert.equal(lease.remaining(), 0);
  clock.mock.restore();
});
