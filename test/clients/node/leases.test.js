// Tests what ../suite cannot see of the package's leases. ../run.sh runs it.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import IORedis from "ioredis";
import { createClient, createCluster } from "redis";
import { exactlyOnce, registers } from "regrid-redis/ioredis";
import * as forNodeRedis from "regrid-redis/node-redis";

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

test("a lease is renewed while another command holds its client up", async (t) => {
  const address = { host: "127.0.0.1", port: Number(process.env.OPEN_PORT) };
  const settings = { timeout: 60_000 };
  const io = [new IORedis(exactlyOnce(address, settings)), new IORedis.Cluster([address], exactlyOnce({}, settings)), new IORedis(exactlyOnce(address, settings))];
  const plain = await createClient(forNodeRedis.exactlyOnce({ socket: address }, settings)).connect();
  const cluster = await createCluster(forNodeRedis.exactlyOnce({ rootNodes: [{ socket: address }] }, settings)).connect();
  t.after(() => [...io.map((client) => client.disconnect()), plain.destroy(), cluster.destroy()]);
  const clients = [
    [registers(io[0]), (words) => io[0].call(...words)],
    [registers(io[1]), (words) => io[1].call(...words)],
    [forNodeRedis.registers(plain), (words) => plain.sendCommand(words)],
    [forNodeRedis.registers(cluster), (words) => cluster.sendCommand(words[1], false, words)],
  ];
  const hold = async ([r, send]) => {
    const key = `{${randomUUID()}}`;
    await r.withLease(key, "me", 12_000, async (lease) => {
      const wait = send(["REG.WAIT", `${key}other`, "0", "50000"]);
      for (let before = Infinity; lease.remaining() <= before + 1000 && !lease.signal.aborted; await sleep(20)) before = Math.min(before, lease.remaining());
      await io[2].set(`${key}other`, "1");
      await wait;
    });
  };
  await Promise.all(clients.map(hold));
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
