// Tests libraries that keep a sorted set. ../run.sh starts the clusters and runs it.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import AsyncLimiter from "async-ratelimiter";
import IORedis from "ioredis";
import { createClient } from "redis";
import { Semaphore } from "redis-semaphore";
import * as forIORedis from "regrid-redis/ioredis";
import * as forNodeRedis from "regrid-redis/node-redis";
import { RedisRateLimiter } from "rolling-rate-limiter";

const address = { host: "127.0.0.1", port: Number(process.env.OPEN_PORT) };
const patient = { timeout: 60_000 };
const long = 600_000;

async function rollingWindow(client) {
  const limiter = new RedisRateLimiter({ client, namespace: randomUUID(), interval: long, maxInInterval: 2 });
  assert.deepEqual([await limiter.limit("ann"), await limiter.limit("ann"), await limiter.limit("ann")], [false, false, true]);
  await limiter.clear("ann");
  assert.equal(await limiter.wouldLimit("ann"), false);
}

async function asyncLimiter(db) {
  const limiter = new AsyncLimiter({ db, id: randomUUID(), max: 2, duration: long });
  for (const remaining of [2, 1, 0, 0]) assert.equal((await limiter.get()).remaining, remaining);
}

async function semaphore(client) {
  const key = randomUUID();
  const [a, b, c] = [1, 2, 3].map(() => new Semaphore(client, key, 2, { lockTimeout: long, acquireAttemptsLimit: 1 }));
  assert.deepEqual([await a.tryAcquire(), await b.tryAcquire(), await c.tryAcquire()], [true, true, false]);
  await a.release();
  assert.equal(await c.tryAcquire(), true);
  await Promise.all([b.release(), c.release()]);
  assert.equal(await client.exists(`semaphore:${key}`), 0);
}

for (const [library, check] of Object.entries({ "rolling-rate-limiter": rollingWindow, "async-ratelimiter": asyncLimiter, "redis-semaphore": semaphore })) {
  test(`${library} on ioredis, stock and wrapped`, async (t) => {
    const cluster = new IORedis.Cluster([address], forIORedis.exactlyOnce({}, patient));
    const clients = [new IORedis(address), new IORedis(forIORedis.exactlyOnce(address, patient)), cluster];
    t.after(() => clients.forEach((client) => client.disconnect()));
    for (const client of clients) await check(client);
  });
}

test("rolling-rate-limiter on node-redis, stock and wrapped", async (t) => {
  for (const options of [{ socket: address }, forNodeRedis.exactlyOnce({ socket: address }, patient)]) {
    const client = await createClient(options).connect();
    t.after(() => client.destroy());
    await rollingWindow(client);
  }
});

test("a wait for a collection gives its version and type", async (t) => {
  const [client, key] = [new IORedis(forIORedis.exactlyOnce(address, patient)), randomUUID()];
  t.after(() => client.disconnect());
  const [{ version, value }] = await Promise.all([forIORedis.registers(client).wait(key, 0, long), client.rpush(key, "transfer")]);
  assert.deepEqual([version > 0, value], [true, "list"]);
});
