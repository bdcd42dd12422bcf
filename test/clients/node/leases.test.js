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

test("writes depend on a lease, under a key prefix too", async (t) => {
  const options = { host: "127.0.0.1", port: Number(process.env.OPEN_PORT), keyPrefix: `{${randomUUID()}}` };
  const client = new IORedis(exactlyOnce(options, { timeout: 60_000 }));
  t.after(() => client.disconnect());
  const r = registers(client);
  const ifLease = await r.acquire("lease", "me", 600_000);
  const verdicts = [await r.set("a", "1", { bound: ifLease }), await r.add("b", 2, { ifLease })];
  await assert.rejects(r.delete("b", { ifLease: await r.acquire("lease", "late", 600_000) }), TypeError);
  await ifLease.release();
  verdicts.push(await r.set("b", "9", { ifLease }), await r.patch("b", 0, "9", { ifLease }), await r.delete("b", { ifLease }));
  assert.deepEqual(verdicts.map(({ applied }) => applied), [true, true, false, false, false]);
  assert.deepEqual(await client.mget("a", "b"), [null, "2"]);
});
