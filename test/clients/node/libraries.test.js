// Tests libraries that name several keys in a command, or select a database in a script. ../run.sh starts the clusters and runs it.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import KeyvRedis from "@keyv/redis";
import { Redlock } from "@sesamecare-oss/redlock";
import { RedisStore } from "connect-redis";
import IORedis from "ioredis";
import Keyv from "keyv";
import { createClient, createCluster } from "redis";
import OldRedlock from "redlock";
import * as forIORedis from "regrid-redis/ioredis";
import * as forNodeRedis from "regrid-redis/node-redis";

const address = { host: "127.0.0.1", port: Number(process.env.OPEN_PORT) };
const url = `redis://${address.host}:${address.port}`;
const patient = { timeout: 60_000 };
const names = Array.from({ length: 300 }, (_, i) => `n${i}`);

for (const [mode, connect] of Object.entries({
  stock: () => new IORedis(address),
  wrapped: () => new IORedis(forIORedis.exactlyOnce(address, patient)),
  "wrapped cluster": () => new IORedis.Cluster([address], forIORedis.exactlyOnce({}, patient)),
})) {
  test(`redlock on ${mode} ioredis`, async (t) => {
    const [client, key] = [connect(), randomUUID()];
    t.after(() => client.disconnect());
    const redlock = new Redlock([client], { retryCount: 0 });
    const lock = await redlock.acquire([key], 600_000);
    await assert.rejects(redlock.acquire([key], 600_000), { name: "ExecutionError" });
    await (await lock.extend(900_000)).release();
    assert.equal(await redlock.using([key], 600_000, () => client.exists(key, "absent")), 1);
    assert.deepEqual(await client.mget(key, "absent"), [null, null]);
  });

  test(`both redlocks take several resources or none on ${mode} ioredis`, async (t) => {
    const client = connect();
    t.after(() => client.disconnect());
    for (const redlock of [new Redlock([client], { retryCount: 0 }), new OldRedlock([client], { retryCount: 0 })]) {
      const tag = randomUUID();
      const [a, b, c] = ["a", "b", "c"].map((name) => `{${tag}}${name}`);
      const lock = await redlock.acquire([a, b], 600_000);
      await assert.rejects(async () => redlock.acquire([c, b], 600_000));
      assert.equal(await client.exists(a, b, c), 2);
      await redlock.release(await lock.extend(900_000));
      assert.equal(await client.exists(a, b, c), 0);
    }
  });
}

test("keyv reads and clears many keys", async (t) => {
  const [own, other] = [1, 2].map(() => new Keyv(new KeyvRedis(url), { namespace: randomUUID(), throwOnErrors: true }));
  t.after(() => Promise.all([own.disconnect(), other.disconnect()]));
  for (const name of names) await own.set(name, { name });
  await other.set("n0", "kept");
  assert.deepEqual(await own.getMany([...names, "absent"]), [...names.map((name) => ({ name })), undefined]);
  await own.clear();
  assert.deepEqual(await own.getMany(names), names.map(() => undefined));
  assert.equal(await other.get("n0"), "kept");
});

const manual = readFileSync(new URL("../../../docs/clients.md", import.meta.url), "utf8");
const Store = new Function("KeyvRedis", `return ${/^class Store extends KeyvRedis .*?^}/ms.exec(manual)[0]}`)(KeyvRedis);

test("keyv's clear fails in an outage, as the manual sets it up", async (t) => {
  const store = new Store(url, { throwOnErrors: true });
  const keyv = new Keyv(store, { namespace: randomUUID(), throwOnErrors: true });
  t.after(() => keyv.disconnect());
  await keyv.clear();
  t.mock.method(await store.getClient(), "scan", () => Promise.reject(new Error("ERR CLUSTERDOWN no node answered")));
  await assert.rejects(keyv.clear(), /CLUSTERDOWN/);
});

test("keyv writes many keys of any slots, as the manual sets it up", async (t) => {
  const store = new Store(url, { throwOnErrors: true });
  const keyv = new Keyv(store, { namespace: randomUUID(), throwOnErrors: true });
  t.after(() => keyv.disconnect());
  await keyv.setMany(names.map((key) => ({ key, value: key, ttl: 600_000 })));
  await keyv.deleteMany(names.slice(2));
  assert.deepEqual(await keyv.getMany(names.slice(0, 3)), ["n0", "n1", undefined]);
  assert.deepEqual(await keyv.hasMany(names.slice(0, 3)), [true, true, false]);
});

test("keyv writes many keys under a hash tag", async (t) => {
  const keyv = new Keyv(new KeyvRedis(url), { namespace: `{${randomUUID()}}`, throwOnErrors: true });
  t.after(() => keyv.disconnect());
  await keyv.setMany(names.map((key) => ({ key, value: key, ttl: 600_000 })));
  await keyv.deleteMany(names.slice(2));
  assert.deepEqual(await keyv.getMany(names.slice(0, 3)), ["n0", "n1", undefined]);
});

for (const [mode, create] of Object.entries({
  stock: () => createClient({ url }),
  wrapped: () => createClient(forNodeRedis.exactlyOnce({ url }, patient)),
  "wrapped cluster": () => createCluster(forNodeRedis.exactlyOnce({ rootNodes: [{ url }] }, patient)),
})) {
  test(`connect-redis lists and clears sessions on ${mode} node-redis`, async (t) => {
    const client = await create().connect();
    t.after(() => client.destroy());
    const store = new RedisStore({ client, prefix: `${randomUUID()}:`, scanCount: 1000 });
    await Promise.all(names.map((name) => store.set(name, { cookie: {}, name })));
    assert.deepEqual((await store.all()).map((session) => session.name).sort(), names.toSorted());
    await store.clear();
    assert.equal(await store.length(), 0);
  });
}
